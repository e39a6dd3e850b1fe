-- The CPU ticks of the host, of the agent whose process ID is the parameter, of that agent's link threads, and of the server's processes.
WITH agent (pid) AS (SELECT ?::int)
SELECT role, pid, fields[12]::bigint + fields[13]::bigint
FROM (
  SELECT 'agent' AS role, pid, '/proc/' || pid AS directory FROM agent
  UNION ALL
  SELECT 'link_threads', thread::int, directory
  FROM agent, pg_ls_dir('/proc/' || pid || '/task', true, false) thread, concat('/proc/', pid, '/task/', thread) directory
  WHERE pg_read_file(directory || '/comm', 0, 64, true) LIKE 'peer-%'
  UNION ALL
  SELECT CASE WHEN backend_type = 'walsender' THEN 'wal_sender'
    WHEN application_name LIKE 'rowship%' OR backend_type LIKE 'logical replication%' THEN 'backends'
    WHEN backend_type = 'client backend' THEN 'applications' ELSE 'background' END, pid, '/proc/' || pid
  FROM pg_stat_activity) process,
  string_to_array(substring(pg_read_file(directory || '/stat', 0, 4096, true), '.*\) (.*)'), ' ') fields
WHERE fields IS NOT NULL
UNION ALL
-- User, nice, system, and hard and soft interrupts.
SELECT 'host', 0, sum(ticks::bigint)::bigint
FROM string_to_table(substring(pg_read_file('/proc/stat', 0, 256), '^cpu +([\d ]+)'), ' ') WITH ORDINALITY field (ticks, position)
WHERE position IN (1, 2, 3, 6, 7)
