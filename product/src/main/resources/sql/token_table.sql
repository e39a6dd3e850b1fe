-- The token functions of one table with "token: true". TokenSql substitutes the variables.

-- Evaluates the table's token_condition on an inserted row.
CREATE OR REPLACE FUNCTION rowship.is_protected_${suffix}(record) RETURNS boolean
LANGUAGE plpgsql SET standard_conforming_strings = on AS $rowship$
#variable_conflict use_column
BEGIN
  -- The stamp trigger restores its search path on return.
  IF rowship.has_condition_code(${relation}) THEN
    PERFORM rowship.check_session_objects(NULL), set_config('search_path', rowship.get_planned_path(), true);
  END IF;
  RETURN (SELECT (
${condition}
  ) IS TRUE FROM (SELECT ${row_columns} FROM (SELECT ($1::${table}).*) t) t);
END $rowship$;

-- Returns the token of a key such as {"id": 7}. Holder 0 means that the row is not protected.
CREATE OR REPLACE FUNCTION rowship.find_token_${suffix}(jsonb)
RETURNS TABLE (key_image bytea, holder int, epoch bigint, is_usable boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp ${key_settings} AS $rowship$
#variable_conflict use_column
BEGIN
  IF rowship.has_domain_key(${relation}) THEN
    PERFORM rowship.check_session_objects(${relation}), set_config('search_path', rowship.get_planned_path(), true);
  END IF;
  RETURN QUERY SELECT ${key_image}, s.holder, s.epoch, s.is_usable
  FROM jsonb_to_record($1) k (${key_declarations}), LATERAL (${token_query}) s;
END $rowship$;

-- Returns the images of a JSON array of keys, or for null those of all rows and tombstones that have a token.
CREATE OR REPLACE FUNCTION rowship.list_token_keys_${suffix}(jsonb) RETURNS SETOF bytea
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp ${key_settings} AS $rowship$
#variable_conflict use_column
BEGIN
  IF rowship.has_domain_key(${relation}) THEN
    PERFORM rowship.check_session_objects(${relation}), set_config('search_path', rowship.get_planned_path(), true);
  END IF;
  IF $1 IS NULL THEN
    RETURN QUERY SELECT key FROM (${holder_query}) h WHERE holder <> 0;
  ELSE
    RETURN QUERY SELECT rowship.check_token_key(${key_image}, ROW(k.*) IS NOT NULL, ${relation})
    FROM jsonb_to_recordset($1) k (${key_declarations});
  END IF;
END $rowship$;

-- Records a locked row that is about to lose its key. No transaction ID of the running transaction has a positive age.
CREATE OR REPLACE FUNCTION rowship.record_removal_${suffix}(OLD record, writer_id xid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp ${key_settings} AS $rowship$
BEGIN
  IF OLD._token_holder = rowship.get_office_id() THEN
    INSERT INTO rowship.removed_token VALUES (rowship.get_origin(), txid_current(),
      CASE WHEN age(writer_id) > 0 OR OLD._origin <> rowship.get_origin() THEN 0 ELSE OLD._origin_counter END,
      ${suffix}, sha256(${old_compact_key}));
  END IF;
END $rowship$;

-- See rowship.lacks_hold_tokens.
CREATE OR REPLACE FUNCTION rowship.lacks_tokens_${suffix}() RETURNS boolean LANGUAGE plpgsql STABLE ${key_settings} AS $rowship$
BEGIN
  RETURN EXISTS (SELECT FROM (${holder_query}) h WHERE h.holder NOT IN (0, rowship.get_office_id())
    AND coalesce(rowship.find_home_office(${image_home_key}) = rowship.get_office_id(), true));
END $rowship$;

INSERT INTO rowship.table_token_lock VALUES (${suffix}) ON CONFLICT DO NOTHING;

-- Only its lock is used, which unlike an advisory lock needs a privilege.
DO $rowship$ BEGIN
  IF pg_catalog.to_regclass('rowship.table_token_queue_${suffix}') IS NULL THEN
    CREATE VIEW rowship.table_token_queue_${suffix} AS SELECT;
  END IF;
END $rowship$;

REVOKE ALL ON FUNCTION rowship.is_protected_${suffix}, rowship.find_token_${suffix}, rowship.list_token_keys_${suffix},
  rowship.record_removal_${suffix}, rowship.lacks_tokens_${suffix} FROM PUBLIC;
