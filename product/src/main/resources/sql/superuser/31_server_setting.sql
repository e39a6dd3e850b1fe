-- Without it: a reload of the server's DateStyle or search_path takes effect only when the agent restarts

-- Returns null unless the server's configuration files have the setting.
CREATE OR REPLACE FUNCTION rowship.get_server_setting(setting_name text) RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT setting FROM pg_file_settings
  WHERE lower(name) = setting_name AND setting_name IN ('datestyle', 'search_path') AND error IS NULL ORDER BY seqno DESC LIMIT 1);
GRANT EXECUTE ON FUNCTION rowship.get_server_setting(text) TO PUBLIC;
