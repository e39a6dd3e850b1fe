-- Without it: a backward clock step can block token calls and wait_until_reached for the size of the step

-- Cancels the statements for which rowship.mark_timed_wait has recorded a time in the future, and returns their number.
CREATE OR REPLACE FUNCTION rowship.cancel_stalled_waits() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (
  SELECT count(pg_cancel_backend(pid)) FROM (
    SELECT DISTINCT pid FROM pg_locks
    WHERE locktype = 'advisory' AND objsubid = 1 AND mode = 'ShareLock' AND classid::int8 << 32 = ${timed_wait_lock_base}
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND objid::int8 > date_part('epoch', clock_timestamp()) + 3) stalled);
REVOKE ALL ON FUNCTION rowship.cancel_stalled_waits FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.cancel_stalled_waits TO ${agent};
