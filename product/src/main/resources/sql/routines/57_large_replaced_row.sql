-- A row's JSON can exceed the size limit that the row itself meets, so it replicates in parts. See rowship.replaced_row_log.
CREATE OR REPLACE FUNCTION rowship.split_replaced_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- A character takes at most 4 bytes, also with the escape that a JSON string adds.
  part_length CONSTANT int := ${max_image_bytes} / 8;
  json_text text;
BEGIN
  IF NEW.row_index < -1 OR rowship.is_publishable(NEW.row_values) THEN
    RETURN NEW;
  END IF;
  json_text := NEW.row_values;
  FOR part_index IN 0 .. (length(json_text) - 1) / part_length LOOP
    INSERT INTO rowship.replaced_row (conflict_id, resolver_origin, row_index, table_id,
      result_epoch, result_version, result_edited_at, resolved_at, resolved_by, keep, row_values)
    VALUES (NEW.conflict_id, NEW.resolver_origin, rowship.get_part_index(NEW.row_index, part_index), NEW.table_id,
      0, 0, NEW.result_edited_at, NEW.resolved_at, NEW.resolved_by, 'winner', to_jsonb(substr(json_text, part_index * part_length + 1, part_length)));
  END LOOP;
  NEW.row_values := NULL;
  RETURN NEW;
END $$;
REVOKE ALL ON FUNCTION rowship.split_replaced_row FROM PUBLIC;

-- It fires after check_replaced_row.
CREATE OR REPLACE TRIGGER chunk_replaced_row BEFORE INSERT ON rowship.replaced_row
  FOR EACH ROW WHEN (pg_column_size(NEW.row_values) > 1000000) EXECUTE FUNCTION rowship.split_replaced_row();
