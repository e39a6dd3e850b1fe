-- A row can have many missing bases and unreported losers. Apply reads only those with its highest
-- versions. The predicate keeps the planner from using this index for a lookup by change ID.
CREATE INDEX missing_base_version ON rowship.missing_base (table_id, key, version) WHERE version > 0;

DROP INDEX rowship.conflict_entry_unreported;
CREATE INDEX conflict_entry_unreported ON rowship.conflict_entry (table_id, key, version) WHERE NOT is_reported;
