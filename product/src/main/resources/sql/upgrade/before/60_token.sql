ALTER TABLE rowship.token_resumption ADD is_caught_up boolean NOT NULL DEFAULT true;
ALTER TABLE rowship.token_request ADD hold_id int, ADD holder_id int;

-- The new token calls need this function of each table before that table can be locked and upgraded.
DO $$
DECLARE
  id int;
BEGIN
  FOR id IN SELECT table_id FROM rowship.replicated_table WHERE token LOOP
    EXECUTE format('CREATE FUNCTION rowship.list_token_keys_%1$s(jsonb) RETURNS SETOF bytea LANGUAGE sql STABLE
      AS ''SELECT key_image FROM jsonb_array_elements($1) key, rowship.find_token_%1$s(key)'';
      REVOKE ALL ON FUNCTION rowship.list_token_keys_%1$s FROM PUBLIC', id);
  END LOOP;
END $$;
