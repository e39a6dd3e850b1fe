DROP FUNCTION IF EXISTS rowship.count_row_accesses, rowship.list_function_sources, rowship.resolve_relation, rowship.derives_local_rows;
