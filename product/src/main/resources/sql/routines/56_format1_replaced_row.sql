-- Returns whether capture accepts the row. The margin covers its other columns.
CREATE OR REPLACE FUNCTION rowship.is_publishable(row_values jsonb) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(octet_length(row_values::text), 0) <= ${max_image_bytes} - 1024;
EXCEPTION WHEN program_limit_exceeded THEN
  RETURN false;
END $$;

-- PostgreSQL evaluates the check option of rowship.new_replaced_row only for a row that no trigger skips. So this
-- trigger, which precedes the one for large rows, evaluates it with the caller's privileges.
CREATE OR REPLACE FUNCTION rowship.check_replaced_row() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  IF NEW.resolver_origin IS DISTINCT FROM rowship.get_origin() OR (NEW.row_index IN (0, rowship.get_text_index(0))) IS NOT TRUE OR NOT EXISTS (
      SELECT FROM rowship.readable_conflict c WHERE c.conflict_id = NEW.conflict_id AND has_table_privilege(c.relation, 'UPDATE')) THEN
    RAISE with_check_option_violation USING
      MESSAGE = 'new row violates check option for view "new_replaced_row"',
      HINT = format('Logging the replaced row of conflict %s needs SELECT and UPDATE on its table.', NEW.conflict_id);
  END IF;
  RETURN NEW;
END $$;
REVOKE ALL ON FUNCTION rowship.check_replaced_row FROM PUBLIC;

CREATE OR REPLACE TRIGGER check_replaced_row BEFORE INSERT ON rowship.replaced_row
  FOR EACH ROW WHEN (NEW.keep <> 'merged' AND NOT has_table_privilege('rowship.replaced_row'::regclass, 'INSERT'))
  EXECUTE FUNCTION rowship.check_replaced_row();
