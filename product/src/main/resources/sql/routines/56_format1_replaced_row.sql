CREATE OR REPLACE FUNCTION rowship.defer_replaced_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF rowship.get_outdated_offices(2) = '{}' THEN
    RETURN NEW;
  END IF;
  INSERT INTO rowship.format1_replaced_row
  VALUES (NEW.conflict_id, NEW.resolver_origin, NEW.row_index, NEW.table_id, NEW.origin, NEW.counter, NEW.edited_at,
    NEW.result_epoch, NEW.result_version, NEW.result_edited_at, NEW.resolved_at, NEW.resolved_by, NEW.keep, NEW.row_values);
  RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION rowship.defer_replaced_row FROM PUBLIC;

-- Merging is refused while any office has format 1.
CREATE OR REPLACE TRIGGER defer_replaced_row BEFORE INSERT ON rowship.replaced_row
  FOR EACH ROW WHEN (NEW.keep <> 'merged') EXECUTE FUNCTION rowship.defer_replaced_row();
