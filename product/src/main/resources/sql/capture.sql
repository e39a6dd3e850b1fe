-- The triggers of one replicated table. CaptureTriggers substitutes the variables.
-- plpgsql initializes each expression again in each transaction, so each operator on the executed
-- path costs about 2,000 instructions. See journal/write-cost.md.
-- OLD is null in an insert and NEW in a delete, so only an update can have the same key.

-- Stamps the row. It runs last among the BEFORE triggers, so it sees the final key.
-- The transaction ID must precede the counter: gap closing finds a counter's owner only through it.
CREATE OR REPLACE FUNCTION rowship.stamp_${suffix}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off ${key_settings} AS $rowship$
#variable_conflict use_variable
DECLARE
  tombstone rowship.tombstone_${suffix};
BEGIN
  IF ${is_same_key} THEN
    NEW._version := OLD._version + 1;
    NEW._token_holder := OLD._token_holder;
    NEW._token_epoch := OLD._token_epoch;
    -- The lock on the old row has assigned the transaction ID.
    NEW._counter := nextval('rowship.change_counter');
  ELSE
    IF NOT rowship.has_rows() THEN
      PERFORM rowship.check_first_copy(TG_RELID);
    END IF;
    ${position_guard}
    SELECT * INTO tombstone FROM rowship.tombstone_${suffix} t WHERE t.compact_key = ${new_compact_key};
    NEW._version := coalesce(tombstone.version, 0) + 1;
    NEW._token_holder := coalesce(tombstone.token_holder, 0);
    NEW._token_epoch := coalesce(tombstone.token_epoch, 0);
    ${token_insert_stamp}
    NEW._counter := CASE WHEN pg_current_xact_id() IS NOT NULL THEN nextval('rowship.change_counter') END;
  END IF;
  NEW._origin_counter := NEW._counter;
  NEW._origin := rowship.get_origin();
  NEW._source := ${office_id};
  NEW._edited_at := clock_timestamp();
  RETURN NEW;
END $rowship$;

-- Appends the change to the outbox. A key update is a delete and an insert.
CREATE OR REPLACE FUNCTION rowship.capture_${suffix}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off ${value_settings} AS $rowship$
#variable_conflict use_variable
DECLARE
  base rowship.tombstone_${suffix};
  key_image bytea;
  values_image bytea;
  outbox_index bigint;
BEGIN
  IF ${is_same_key} THEN
    ${token_write_guard}
    key_image := ${new_key};
    values_image := ${new_values};
    IF NEW._version <> OLD._version + 1 OR NEW._token_epoch <> OLD._token_epoch OR NEW._token_holder <> OLD._token_holder
        OR ${is_row_invalid} THEN
      PERFORM rowship.refuse_row(TG_RELID, NULL, values_image);
    END IF;
    ${append_update}
    RETURN NULL;
  END IF;
  IF OLD._version IS NOT NULL THEN
    ${token_write_guard}
    INSERT INTO rowship.tombstone_${suffix} VALUES (rowship.get_origin(), nextval('rowship.change_counter'),
      OLD._version + 1, clock_timestamp(), OLD._token_epoch, OLD._token_holder, ${old_compact_key}) RETURNING * INTO base;
    ${append_delete}
    IF NEW._version IS NULL THEN
      RETURN NULL;
    END IF;
  END IF;
  key_image := ${new_key};
  values_image := ${new_values};
  IF length(key_image) > ${max_key_bytes} OR ${is_row_invalid} THEN
    PERFORM rowship.refuse_row(TG_RELID, key_image, values_image);
  END IF;
  -- The row insert has waited for any delete of this key, so only now is its tombstone certain.
  INSERT INTO rowship.tombstone_${suffix} AS t (compact_key) VALUES (${new_compact_key})
  ON CONFLICT (compact_key) DO UPDATE SET version = 0 WHERE false;
  DELETE FROM rowship.tombstone_${suffix} t WHERE t.compact_key = ${new_compact_key} RETURNING t.* INTO base;
  -- From here on, base has the token that the new row must carry.
  ${token_insert_guard}
  IF NEW._version <> base.version + 1 OR NEW._token_epoch <> base.token_epoch OR NEW._token_holder <> base.token_holder THEN
    NEW._version := base.version + 1;
    NEW._token_holder := base.token_holder;
    NEW._token_epoch := base.token_epoch;
    PERFORM rowship.restamp_row(TG_RELID, ${key_condition}, NEW);
  END IF;
  ${append_insert}
  RETURN NULL;
END $rowship$;

REVOKE ALL ON FUNCTION rowship.stamp_${suffix}, rowship.capture_${suffix} FROM PUBLIC;

-- Triggers fire in the byte order of their names.
CREATE OR REPLACE TRIGGER "~rowship_stamp" BEFORE INSERT OR UPDATE ON ${table}
  FOR EACH ROW EXECUTE FUNCTION rowship.stamp_${suffix}();
CREATE OR REPLACE TRIGGER "!rowship_capture" AFTER INSERT OR UPDATE OR DELETE ON ${table}
  FOR EACH ROW EXECUTE FUNCTION rowship.capture_${suffix}();
