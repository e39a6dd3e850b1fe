-- Without it: constraints on applied rows are checked in log_timezone instead of the server's timezone
CREATE OR REPLACE FUNCTION rowship.get_server_time_zone() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN coalesce(
  (SELECT setting FROM pg_file_settings WHERE lower(name) = 'timezone' AND error IS NULL ORDER BY seqno DESC LIMIT 1),
  current_setting('log_timezone'));
GRANT EXECUTE ON FUNCTION rowship.get_server_time_zone TO PUBLIC;
