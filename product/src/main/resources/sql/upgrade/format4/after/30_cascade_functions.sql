DROP FUNCTION IF EXISTS rowship.format_cascade_objects, rowship.get_cascade_name;
