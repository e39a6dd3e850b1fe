-- Without it: COPY TO in an older transaction finds no rows after a table rewrite, and COPY FROM can fail after a first copy

-- Makes rows visible to every MVCC snapshot. No rollback undoes that, so the caller's transaction must have created the table's file.
-- It loads PostgreSQL's module pg_surgery without the extension, which would be part of each dump. The caller selects the rows,
-- because planning that query can run the functions of the table's owner.
CREATE OR REPLACE FUNCTION rowship.freeze_rows(relation regclass, row_ids tid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $rowship$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND pg_has_role(session_user, relowner, 'MEMBER')) THEN
    RAISE insufficient_privilege USING MESSAGE = format('%s is not a table of role %I', relation, session_user);
  ELSIF cardinality(row_ids) > 0 THEN
    CREATE FUNCTION pg_temp.rowship_freeze(regclass, tid[]) RETURNS void LANGUAGE c STRICT AS '$libdir/pg_surgery', 'heap_force_freeze';
    EXECUTE 'SELECT pg_temp.rowship_freeze($1, $2)' USING relation, row_ids;
    DROP FUNCTION pg_temp.rowship_freeze(regclass, tid[]);
  END IF;
END $rowship$;
REVOKE ALL ON FUNCTION rowship.freeze_rows(regclass, tid[]) FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.freeze_rows(regclass, tid[]) TO ${agent};
