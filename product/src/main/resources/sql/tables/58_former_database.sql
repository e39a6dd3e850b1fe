-- True in a database that the office's agent has left for another one. WriteRefusal redefines it, which invalidates the
-- plans of the capture triggers, so they pay nothing for the check. It is no routine, because an upgrade must keep its value.
CREATE FUNCTION rowship.is_former_database() RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT false';
REVOKE ALL ON FUNCTION rowship.is_former_database FROM PUBLIC;
