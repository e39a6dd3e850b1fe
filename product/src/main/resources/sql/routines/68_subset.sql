-- At a partial office, refuses the delete of a shared row (new_row is null) or an update of its referenced columns, if a scoped table
-- references its table. The foreign key's check and its cascade would miss the rows that this office does not hold.
CREATE OR REPLACE FUNCTION rowship.check_shared_write(shared_table regclass, old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  reference record;
  is_refused boolean := num_nulls(new_row) = 1;
BEGIN
  -- A changed primary key is captured as a delete. pg_constraint has no index on confrelid, and pg_trigger has one on tgrelid.
  FOR reference IN SELECT DISTINCT t.relation AS scoped_table, k.confrelid, k.confkey FROM rowship.get_table_tree(shared_table) member
    JOIN pg_trigger g ON g.tgrelid = member JOIN pg_constraint k ON k.oid = g.tgconstraint AND k.confrelid = member
    JOIN pg_index i ON i.indexrelid = k.conindid AND (is_refused OR NOT i.indisprimary)
    JOIN rowship.replicated_table t ON t.relation = coalesce(pg_partition_root(k.conrelid), k.conrelid)
    JOIN rowship.table_scope s ON s.scoped_table_id = t.table_id
  LOOP
    IF NOT is_refused THEN
      EXECUTE (SELECT format('SELECT NOT record_image_eq(ROW(%s), ROW(%s))',
          string_agg(format('($1).%I', attname), ', '), string_agg(format('($2).%I', attname), ', '))
        FROM pg_attribute WHERE attrelid = reference.confrelid AND attnum = ANY (reference.confkey)) INTO is_refused USING old_row, new_row;
    END IF;
    IF is_refused THEN
      RAISE SQLSTATE 'RS003' USING HINT = 'Make this change at an office without a subscription.', MESSAGE = format(
        'this office cannot delete a row of %s or change its referenced columns, because it holds only some rows of %s, which references that table',
        shared_table, reference.scoped_table);
    END IF;
  END LOOP;
END $$;

-- Returns the bytes of one column of a key's row image. key_index counts from 0.
CREATE OR REPLACE FUNCTION rowship.get_key_field(image bytea, key_index int) RETURNS bytea LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  field_end int := 4;
  field_length int;
BEGIN
  FOR unused_index IN 0 .. key_index LOOP
    field_length := greatest(0, get_byte(image, field_end + 4) << 24 | (get_byte(image, field_end + 5) << 16)
      | (get_byte(image, field_end + 6) << 8) | get_byte(image, field_end + 7));
    field_end := field_end + 8 + field_length;
  END LOOP;
  RETURN substr(image, field_end - field_length + 1, field_length);
END $$;
