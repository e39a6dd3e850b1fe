-- Without it: a reload of the server's DateStyle or search_path takes effect only when the agent restarts

-- Returns null unless the server's configuration files have the setting.
CREATE OR REPLACE FUNCTION rowship.get_server_setting(setting_name text) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT setting FROM pg_file_settings
    WHERE lower(name) = setting_name AND setting_name IN ('datestyle', 'search_path') AND error IS NULL ORDER BY seqno DESC LIMIT 1);
EXCEPTION WHEN insufficient_privilege THEN
  -- The function's owner is no longer a superuser.
  RETURN NULL;
END $$;
GRANT EXECUTE ON FUNCTION rowship.get_server_setting(text) TO PUBLIC;
