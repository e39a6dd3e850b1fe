-- The triggers of one replicated table. CaptureTriggers substitutes the variables.

-- Stamps the row. It runs last among the BEFORE triggers, so it sees the final key.
CREATE OR REPLACE FUNCTION rowship.stamp_${suffix}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp ${key_settings} AS $rowship$
#variable_conflict use_variable
DECLARE
  tombstone rowship.tombstone;
BEGIN
  IF TG_OP = 'UPDATE' AND ${is_same_key} THEN
    NEW._version := OLD._version + 1;
    NEW._token_holder := OLD._token_holder;
    NEW._token_epoch := OLD._token_epoch;
  ELSE
    IF NOT (SELECT s.has_rows FROM rowship.local_state s) THEN
      RAISE object_not_in_prerequisite_state USING
        MESSAGE = format('cannot write to %s: this office does not have its first copy of the rows', TG_RELID::regclass),
        HINT = 'Run "rowship status" to see the progress of the copy.';
    END IF;
    ${position_guard}
    tombstone := rowship.find_tombstone(${table_id}, ${new_key});
    ${token_insert_stamp}
    NEW._version := coalesce(tombstone.version, 0) + 1;
    NEW._token_holder := coalesce(tombstone.token_holder, 0);
    NEW._token_epoch := coalesce(tombstone.token_epoch, 0);
  END IF;
  -- The transaction ID comes first: gap closing finds a counter's owner only through it.
  NEW._counter := CASE WHEN pg_current_xact_id() IS NOT NULL THEN nextval('rowship.change_counter') END;
  NEW._origin_counter := NEW._counter;
  NEW._origin := rowship.get_origin();
  NEW._source := ${office_id};
  NEW._edited_at := clock_timestamp();
  RETURN NEW;
END $rowship$;

-- Appends the change to the outbox. A key update is a delete and an insert.
CREATE OR REPLACE FUNCTION rowship.capture_${suffix}() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp ${value_settings} AS $rowship$
#variable_conflict use_variable
DECLARE
  base rowship.tombstone;
  key_image bytea;
  values_image bytea;
BEGIN
  ${token_write_guard}
  IF TG_OP = 'UPDATE' AND ${is_same_key} THEN
    key_image := ${new_key};
    base.origin := OLD._origin;
    base.counter := OLD._origin_counter;
    base.version := OLD._version;
    base.token_holder := OLD._token_holder;
    base.token_epoch := OLD._token_epoch;
  ELSE
    IF TG_OP <> 'INSERT' THEN
      PERFORM rowship.capture_delete(${table_id}, ${shape_id}, ${old_key}, TG_RELID,
        OLD._origin, OLD._origin_counter, OLD._version, OLD._token_holder, OLD._token_epoch);
      IF TG_OP = 'DELETE' THEN
        RETURN NULL;
      END IF;
    END IF;
    -- The row insert has waited for any delete of this key, so only now is its tombstone certain.
    key_image := ${new_key};
    IF length(key_image) > ${max_key_bytes} THEN
      RAISE program_limit_exceeded USING MESSAGE = format('a key of %s has %s bytes; Rowship replicates at most %s',
        TG_RELID::regclass, length(key_image), ${max_key_bytes});
    END IF;
    INSERT INTO rowship.tombstone AS t (table_id, key, placeholder_counter)
    VALUES (${table_id}, key_image, NEW._origin_counter)
    ON CONFLICT ON CONSTRAINT tombstone_pkey DO UPDATE SET placeholder_counter = excluded.placeholder_counter
    RETURNING t.* INTO base;
    -- From here on, base has the token that the new row must carry.
    ${token_insert_guard}
    IF NEW._version <> base.version + 1 OR NEW._token_epoch <> base.token_epoch OR NEW._token_holder <> base.token_holder THEN
      NEW._version := base.version + 1;
      NEW._token_holder := base.token_holder;
      NEW._token_epoch := base.token_epoch;
      PERFORM rowship.restamp_row(TG_RELID, ${key_condition}, NEW);
    END IF;
  END IF;
  IF NEW._version <> base.version + 1 OR NEW._origin <> rowship.get_origin() OR NEW._counter <> NEW._origin_counter
    OR NEW._token_epoch <> base.token_epoch OR NEW._token_holder <> base.token_holder THEN
    RAISE triggered_action_exception USING
      MESSAGE = format('a trigger on %s changed or skipped the stamp of a row', TG_RELID::regclass);
  END IF;
  values_image := ${new_values};
  IF length(values_image) > ${max_image_bytes} THEN
    RAISE program_limit_exceeded USING MESSAGE = format('a row of %s has %s bytes; Rowship replicates at most %s',
      TG_RELID::regclass, length(values_image), ${max_image_bytes});
  END IF;
  ${append_to_outbox}
  RETURN NULL;
END $rowship$;

REVOKE ALL ON FUNCTION rowship.stamp_${suffix}, rowship.capture_${suffix} FROM PUBLIC;

-- Triggers fire in the byte order of their names.
CREATE OR REPLACE TRIGGER "~rowship_stamp" BEFORE INSERT OR UPDATE ON ${table}
  FOR EACH ROW EXECUTE FUNCTION rowship.stamp_${suffix}();
CREATE OR REPLACE TRIGGER "!rowship_capture" AFTER INSERT OR UPDATE OR DELETE ON ${table}
  FOR EACH ROW EXECUTE FUNCTION rowship.capture_${suffix}();
