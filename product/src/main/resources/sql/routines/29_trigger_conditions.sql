-- Keeps Rowship's own writes from the replica triggers of a table. See rowship.skips_trigger.
CREATE OR REPLACE FUNCTION rowship.set_trigger_conditions(relation regclass, is_replicated boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET DateStyle = ISO SET extra_float_digits = 1
SET standard_conforming_strings = on SET jit = off AS $$
BEGIN
  ${set_trigger_conditions}
END $$;

CREATE OR REPLACE FUNCTION rowship.find_mixed_triggers(tables regclass[]) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  relation regclass;
BEGIN
  FOR relation IN SELECT DISTINCT coalesce(pg_partition_root(tgrelid), tgrelid) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
    WHERE tgenabled IN ('A', 'R') AND pronamespace <> 'rowship'::regnamespace AND coalesce(pg_partition_root(tgrelid), tgrelid) = ANY (tables)
  LOOP
    RETURN QUERY ${mixed_triggers};
  END LOOP;
END $$;

REVOKE ALL ON FUNCTION rowship.set_trigger_conditions FROM PUBLIC;
