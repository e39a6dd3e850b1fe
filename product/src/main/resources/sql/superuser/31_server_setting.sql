-- Without it: applied rows can get another time zone, DateStyle or search_path than the server's, for example from its command line

-- Returns the value on the server's command line, or else that in its configuration files, or else null.
CREATE OR REPLACE FUNCTION rowship.get_server_setting(setting_name text) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  IF setting_name NOT IN ('datestyle', 'search_path', 'timezone') THEN
    RETURN NULL;
  END IF;
  RETURN coalesce(
    -- The file has each argument in double quotes, and does not escape those within an argument.
    (SELECT assignment[2]
      FROM regexp_replace(pg_read_file('postmaster.opts', 0, 1 << 20, true), '"\s*$', '') command_line,
        string_to_table(replace(command_line, '"-c" "', '"-c'), '" "') WITH ORDINALITY a (argument, position),
        regexp_match(CASE argument WHEN '-e' THEN '-cdatestyle=euro' ELSE argument END, '^-[c-]([^=]+)=(.*)') assignment
      WHERE lower(replace(assignment[1], '-', '_')) = setting_name ORDER BY position DESC LIMIT 1),
    (SELECT setting FROM pg_file_settings WHERE lower(name) = setting_name AND error IS NULL ORDER BY seqno DESC LIMIT 1));
EXCEPTION WHEN insufficient_privilege THEN
  -- The function's owner is no longer a superuser.
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION rowship.get_server_time_zone() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN coalesce(rowship.get_server_setting('timezone'), (SELECT boot_val FROM pg_settings WHERE name = 'TimeZone'));

GRANT EXECUTE ON FUNCTION rowship.get_server_setting(text), rowship.get_server_time_zone() TO PUBLIC;
