-- Without it: Django's loaddata fails, because setval refuses a value outside this office's range of a sequence

-- Tools reset a key's sequence with setval(name, max(id), true), so that it gives no existing key. An office's range
-- ensures that already, and its bounds refuse the call. This overload, which a name in text selects, ignores such a value.
-- It is in pg_catalog, which each search path has and which dumps and pg_upgrade omit. So the agent creates it again.
-- It runs under its caller's role and search path, so it qualifies each name and uses no object of the agent's role.
DROP FUNCTION IF EXISTS rowship.create_setval_overload();
CREATE FUNCTION rowship.create_setval_overload() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $create$
BEGIN
  CREATE OR REPLACE FUNCTION pg_catalog.setval(text, bigint, boolean) RETURNS bigint LANGUAGE plpgsql STRICT AS $$
  DECLARE
    sequence pg_catalog.regclass := pg_catalog.regclassin(pg_catalog.textout($1));
  BEGIN
    RETURN pg_catalog.setval(sequence, $2, $3);
  EXCEPTION WHEN numeric_value_out_of_range THEN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_sequence s WHERE pg_catalog.oideq(s.seqrelid, sequence)
        AND pg_catalog.int8gt(s.seqmin, 0) AND pg_catalog.int8eq(pg_catalog.int8mod(s.seqmin, pg_catalog.int8shl(1, 51)), 0)) THEN
      RAISE;
    END IF;
    RAISE NOTICE 'setval leaves the sequence % unchanged, because % is outside this office''s range', sequence, $2;
    RETURN $2;
  END $$;
  -- Default privileges may have revoked it.
  IF NOT has_function_privilege('public', 'pg_catalog.setval(text, bigint, boolean)', 'EXECUTE') THEN
    GRANT EXECUTE ON FUNCTION pg_catalog.setval(text, bigint, boolean) TO PUBLIC;
  END IF;
END $create$;
REVOKE ALL ON FUNCTION rowship.create_setval_overload() FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.create_setval_overload() TO ${agent};
SELECT rowship.create_setval_overload();
