-- Reads lastval() into saved_lastval. See routines/24_lastval.sql.
BEGIN
  saved_lastval := pg_catalog.lastval();
  saved_lastval := rowship.convert_lastval(saved_lastval);
EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
END;
