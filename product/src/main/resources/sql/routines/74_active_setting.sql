-- The defaults that the server gives to new sessions. A session cannot read them if its client has replaced them at login,
-- as the JDBC driver does with TimeZone and DateStyle. The configuration files can have edits that are not yet loaded.

-- Returns null if the server has loaded its configuration since the value was recorded.
CREATE OR REPLACE FUNCTION rowship.find_recorded_setting(setting_name text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT value FROM rowship.server_setting
  WHERE name = setting_name AND server_started_at = pg_postmaster_start_time() AND recorded_at >= pg_conf_load_time());

-- setting_name is datestyle, search_path or timezone.
CREATE OR REPLACE FUNCTION rowship.get_active_setting(setting_name text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  active_value text := rowship.find_recorded_setting(setting_name);
  is_agent boolean;
BEGIN
  IF active_value IS NOT NULL THEN
    RETURN active_value;
  ELSIF setting_name = 'timezone' THEN
    IF EXISTS (SELECT FROM pg_proc p JOIN pg_roles r ON r.oid = proowner WHERE p.oid = to_regprocedure('rowship.get_server_time_zone()') AND rolsuper) THEN
      RETURN rowship.get_server_time_zone();
    END IF;
    -- initdb sets both to one zone.
    RETURN current_setting('log_timezone');
  END IF;
  is_agent := pg_has_role(session_user, (SELECT relowner FROM pg_class WHERE oid = 'rowship.local_state'::regclass), 'MEMBER');
  -- The agent's login keeps the field order of DateStyle that the server had at that time.
  IF to_regprocedure('rowship.get_server_setting(text)') IS NOT NULL AND (setting_name = 'datestyle' AND is_agent
      AND (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid())) > pg_conf_load_time()) IS NOT TRUE THEN
    active_value := rowship.get_server_setting(setting_name);
  END IF;
  -- Another client chooses its own reset value.
  RETURN coalesce(active_value, (SELECT CASE WHEN is_agent THEN reset_val ELSE boot_val END FROM pg_settings WHERE lower(name) = setting_name));
END $$;

-- time_zone is the value of a session that began after read_at, or null. See ActiveSettings.
CREATE OR REPLACE FUNCTION rowship.record_active_settings(time_zone text, read_at timestamptz) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO rowship.server_setting
  SELECT name, coalesce(CASE name WHEN 'timezone' THEN time_zone END, rowship.get_active_setting(name)), pg_postmaster_start_time(), read_at
  FROM unnest(ARRAY['datestyle', 'search_path', 'timezone']) name WHERE rowship.find_recorded_setting(name) IS NULL
  ON CONFLICT (name) DO UPDATE SET (value, server_started_at, recorded_at) = (excluded.value, excluded.server_started_at, excluded.recorded_at);
$$;
REVOKE ALL ON FUNCTION rowship.record_active_settings FROM PUBLIC;
