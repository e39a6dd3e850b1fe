-- Each transaction below detection_xmin had ended when the entry was logged. A dump can move the entry to a server with
-- other transaction IDs, which detection_server_start shows. Both are null for an entry from format 2 or earlier.
ALTER TABLE rowship.conflict_entry ADD detection_xmin xid8, ALTER detection_xmin SET DEFAULT pg_snapshot_xmin(pg_current_snapshot()),
  ADD detection_server_start timestamptz, ALTER detection_server_start SET DEFAULT pg_postmaster_start_time();
