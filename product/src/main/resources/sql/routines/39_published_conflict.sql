-- Returns entry, the JSON of a replicated log entry, in its table's current columns. No migration can rewrite it, since an offline
-- office may still send one in an earlier schema version. StoredSchemaVersions adds the values of new columns to each step.
CREATE OR REPLACE FUNCTION rowship.convert_published_conflict(entry jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  conversion jsonb;
  part text;
BEGIN
  LOOP
    SELECT convert_from(step, 'UTF8') INTO conversion FROM rowship.earlier_shape WHERE shape_id = (entry ->> 'shape_id')::int;
    EXIT WHEN conversion IS NULL OR entry -> 'losing_row' = 'null';
    FOREACH part IN ARRAY '{losing_row,exact_values}'::text[] LOOP
      entry := entry || jsonb_build_object('shape_id', conversion -> 'to_shape_id', part, rowship.rename_keys(
          coalesce(nullif(entry -> part, 'null'), '{}') - ARRAY(SELECT jsonb_array_elements_text(conversion -> 'dropped_columns')),
          conversion -> 'renamed_columns')
        || coalesce(conversion -> ('added_' || part), '{}'));
    END LOOP;
  END LOOP;
  RETURN entry;
END $$;
