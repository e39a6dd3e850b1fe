-- Keeps Rowship's own writes from the replica triggers of a table. See rowship.skips_trigger.
CREATE OR REPLACE FUNCTION rowship.set_trigger_conditions(relation regclass, is_replicated boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET DateStyle = ISO SET extra_float_digits = 1
SET standard_conforming_strings = on SET jit = off AS $$
BEGIN
  ${set_trigger_conditions}
END $$;

REVOKE ALL ON FUNCTION rowship.set_trigger_conditions FROM PUBLIC;
