-- Without it: applications that keep deadlocking with a remote transaction can starve it

-- PostgreSQL checks a wait for a deadlock only once. This cancels the statements that were checked before a backend
-- of the caller closed a cycle with them.
CREATE OR REPLACE FUNCTION rowship.cancel_deadlocked_blockers(waiter_pid int) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (
  WITH RECURSIVE path (blocker_pid, last_pid) AS (
    SELECT blocker, blocker FROM pg_stat_activity, unnest(pg_blocking_pids(pid)) blocker WHERE pid = waiter_pid AND usename = session_user
    UNION SELECT blocker_pid, unnest(pg_blocking_pids(last_pid)) FROM path)
  SELECT count(pg_cancel_backend(pid)) FROM path JOIN pg_locks ON pid = blocker_pid
  WHERE last_pid = waiter_pid AND waitstart < clock_timestamp() - 1.2 * current_setting('deadlock_timeout')::interval);
REVOKE ALL ON FUNCTION rowship.cancel_deadlocked_blockers FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.cancel_deadlocked_blockers TO ${agent};
