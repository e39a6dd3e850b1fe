-- Tells the stamp trigger whether a statement may return a row's version before capture has corrected it.

-- call_stack is the trigger's PG_CONTEXT. For the client's own statement, it has only the trigger's frame and that of a COPY.
-- True is kept for the transaction, because the stack of a nested statement contains its whole text.
CREATE OR REPLACE FUNCTION rowship.is_nested_statement(call_stack text) RETURNS boolean LANGUAGE sql
RETURN CASE WHEN left(split_part(call_stack, E'\n', 2), 5) NOT IN ('', 'COPY ')
  THEN set_config('rowship.lookup_mode', 'always', true) IS NOT NULL ELSE false END;

-- Returns whether the client's statement names _version. Its text is searched only once.
CREATE OR REPLACE FUNCTION rowship.names_version_column() RETURNS boolean LANGUAGE sql
RETURN CASE WHEN starts_with(current_setting('rowship.version_statement', true), timestamptz_send(statement_timestamp())::text)
  THEN current_setting('rowship.version_statement')
  ELSE set_config('rowship.version_statement',
    timestamptz_send(statement_timestamp())::text || ((current_query() COLLATE "C" ~* '[[:<:]]_version') IS TRUE)::text, true) END LIKE '%true';

-- Returns whether the client's statement, or one that it has called, returns _version by name or by *. Capture calls it only to correct a row.
CREATE OR REPLACE FUNCTION rowship.returns_version_column() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  call_stack text;
BEGIN
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  RETURN concat_ws(';', current_query(), call_stack) COLLATE "C"
    ~* '[[:<:]]returning[[:>:]]([^;]*[[:<:]]_version[[:>:]]|([^;]*[,.])?[[:space:]]*[*])';
END $$;

-- Returns whether it has been called before during the client's current statement.
CREATE OR REPLACE FUNCTION rowship.record_key_update() RETURNS boolean LANGUAGE sql
RETURN CASE WHEN current_setting('rowship.key_update_statement', true) = timestamptz_send(statement_timestamp())::text THEN true
  ELSE set_config('rowship.key_update_statement', timestamptz_send(statement_timestamp())::text, true) IS NULL END;

-- Returns whether a row with a new key should look for a row of that key whose delete has no visible tombstone yet. marks_name is
-- the table's setting of 32_delete_order.sql. The lookup takes a predicate lock, which makes writers of different keys fail.
-- An updated row needs it anyway if its statement can have freed a key, because a restamp would check its unchanged foreign keys.
CREATE OR REPLACE FUNCTION rowship.needs_freed_key_lookup(is_key_update boolean, marks_name text) RETURNS boolean LANGUAGE sql
RETURN CASE WHEN current_setting('transaction_isolation') = 'serializable'
  THEN (is_key_update OR current_setting(marks_name, true) <> '') AND rowship.names_version_column()
    OR is_key_update AND (rowship.record_key_update() OR current_setting(marks_name, true) <> '')
  ELSE is_key_update OR current_setting(marks_name, true) <> '' OR rowship.names_version_column() END;

-- A filter for the last function that starts faster. query_text is a result of normalize_query, or null.
CREATE OR REPLACE FUNCTION rowship.may_need_freed_key_lookup(query_text text, marks_name text) RETURNS boolean LANGUAGE sql
RETURN coalesce(query_text LIKE '%_version%', true) OR current_setting(marks_name, true) <> '';

REVOKE ALL ON FUNCTION rowship.is_nested_statement, rowship.names_version_column, rowship.returns_version_column, rowship.record_key_update,
  rowship.needs_freed_key_lookup, rowship.may_need_freed_key_lookup FROM PUBLIC;
