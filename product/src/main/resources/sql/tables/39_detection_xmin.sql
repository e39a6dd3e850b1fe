-- Each transaction below this ID had ended when the entry was logged. Null for an entry from format 2 or earlier.
ALTER TABLE rowship.conflict_entry ADD detection_xmin xid8, ALTER detection_xmin SET DEFAULT pg_snapshot_xmin(pg_current_snapshot());
