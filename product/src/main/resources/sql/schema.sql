-- Stored format version 1: the tables of the schema rowship.

-- One row, written when the installation is complete.
CREATE TABLE rowship.local_state (
  format_version int NOT NULL,
  office_id int NOT NULL,
  -- False until a new or rebuilt office has merged its first state transfer.
  has_rows boolean NOT NULL,
  -- The slot that will deliver each unsealed outbox row, or null while it is being replaced.
  slot_name text,
  -- The last origin under which the agent has sealed all that earlier incarnations left.
  started_origin bigint
);
GRANT SELECT ON rowship.local_state TO PUBLIC;

CREATE TABLE rowship.replicated_table (
  table_id int PRIMARY KEY,
  relation regclass NOT NULL UNIQUE,
  token boolean NOT NULL,
  token_condition text,
  -- The migration that last changed the table's columns.
  migration_id int NOT NULL DEFAULT 0,
  -- By column name, the ALTER COLUMN action that restores a serial or identity column.
  restore_actions jsonb NOT NULL DEFAULT '{}',
  -- What the DDL guard compares. Null for the tables of this schema.
  definition jsonb
);
GRANT SELECT ON rowship.replicated_table TO PUBLIC;

-- One row for each DDL command that can affect how changes are applied. An apply transaction
-- commits only if the row count is still the one for which its statements were generated.
CREATE TABLE rowship.catalog_change (changed_at timestamptz NOT NULL DEFAULT now());

-- Gap closing relies on CACHE 1: a lower counter was drawn earlier.
CREATE SEQUENCE rowship.change_counter CACHE 1;

-- Triggers append to the outbox table that outbox_index names; the agent truncates the others.
-- A row with table_id 0 is a marker of the agent. Keys and values are in binary record format.
CREATE SEQUENCE rowship.outbox_index MINVALUE 0 MAXVALUE 2;
SELECT setval('rowship.outbox_index', 0);
CREATE TABLE rowship.outbox_0 (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  version bigint NOT NULL,
  edited_at timestamptz NOT NULL,
  token_epoch bigint NOT NULL,
  token_holder int NOT NULL,
  table_id int NOT NULL,
  base_origin bigint NOT NULL,
  base_counter bigint NOT NULL,
  shape_id int NOT NULL,
  key bytea NOT NULL,
  row_values bytea,
  transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
  -- Orders the writes of one origin. Unlike the counter, it is read after the write's lock waits.
  write_lsn pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn()
) WITH (autovacuum_enabled = false);
ALTER TABLE rowship.outbox_0 ALTER row_values SET STORAGE EXTERNAL;
CREATE TABLE rowship.outbox_1 (LIKE rowship.outbox_0 INCLUDING ALL) WITH (autovacuum_enabled = false);
CREATE TABLE rowship.outbox_2 (LIKE rowship.outbox_0 INCLUDING ALL) WITH (autovacuum_enabled = false);
CREATE VIEW rowship.outbox AS TABLE rowship.outbox_0 UNION ALL TABLE rowship.outbox_1 UNION ALL TABLE rowship.outbox_2;
CREATE PUBLICATION rowship_outbox FOR TABLE rowship.outbox_0, rowship.outbox_1, rowship.outbox_2
  WITH (publish = 'insert');

-- The stamp of each deleted row. Whoever writes a key that has no row locks its entry here first.
-- A placeholder is such a lock without a stamp; it outlives its transaction only beside a live row.
CREATE TABLE rowship.tombstone (
  origin bigint NOT NULL DEFAULT 0,
  counter bigint NOT NULL DEFAULT 0,
  version bigint NOT NULL DEFAULT 0,
  edited_at timestamptz NOT NULL DEFAULT 'epoch',
  token_epoch bigint NOT NULL DEFAULT 0,
  token_holder int NOT NULL DEFAULT 0,
  table_id int NOT NULL,
  -- Null for a tombstone. For a placeholder, the counter of the local insert, or 0.
  placeholder_counter bigint,
  key bytea NOT NULL,
  PRIMARY KEY (table_id, key)
);
CREATE INDEX ON rowship.tombstone (table_id) WHERE placeholder_counter IS NOT NULL;

-- Bases that an applied change names and that have not arrived.
CREATE TABLE rowship.missing_base (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  version bigint NOT NULL,
  table_id int NOT NULL,
  key bytea NOT NULL,
  -- Tells the bases that were missing before a probe from later ones.
  sequence_number bigint GENERATED ALWAYS AS IDENTITY,
  PRIMARY KEY (table_id, key, origin, counter)
);

-- Changes that lost. is_head is false once a successor has replaced the loser. is_reported is
-- false while a missing base could still show that the loser is an ancestor of the winner.
CREATE TABLE rowship.conflict_entry (
  origin bigint NOT NULL,
  counter bigint NOT NULL,
  version bigint NOT NULL,
  edited_at timestamptz NOT NULL,
  token_epoch bigint NOT NULL,
  -- A hash of the row's key and the change ID, so it is the same at every office.
  conflict_id bigint NOT NULL,
  detected_at timestamptz NOT NULL DEFAULT now(),
  token_holder int NOT NULL,
  table_id int NOT NULL,
  shape_id int NOT NULL,
  is_head boolean NOT NULL,
  is_reported boolean NOT NULL,
  key bytea NOT NULL,
  row_values bytea,
  row_key jsonb NOT NULL,
  -- json is smaller than jsonb, and faster to write.
  losing_row json,
  -- The text form of each value that losing_row cannot hold exactly. Null if there is none.
  exact_values json,
  -- The change ID keeps a hash collision from dropping an entry. Listing and counting read only this index.
  PRIMARY KEY (conflict_id, origin, counter) INCLUDE (table_id, is_head, is_reported)
);
CREATE INDEX ON rowship.conflict_entry (table_id, key) WHERE is_head;
CREATE INDEX ON rowship.conflict_entry (detected_at) WHERE NOT is_reported;

-- The segment log. position re-stamps each segment, and source is the office that it came from.
CREATE TABLE rowship.segment (
  position bigint NOT NULL,
  row_total bigint NOT NULL,
  byte_total bigint NOT NULL,
  parcel_id bigint,
  logged_at timestamptz NOT NULL DEFAULT now(),
  lane int NOT NULL,
  source int NOT NULL,
  encoded bytea NOT NULL,
  PRIMARY KEY (lane, position)
);
ALTER TABLE rowship.segment ALTER encoded SET STORAGE EXTERNAL;
CREATE INDEX ON rowship.segment (parcel_id) WHERE parcel_id IS NOT NULL;

CREATE TABLE rowship.part (
  parcel_id bigint NOT NULL,
  stored_at timestamptz NOT NULL DEFAULT now(),
  part_index int NOT NULL,
  source int NOT NULL,
  bytes bytea NOT NULL,
  PRIMARY KEY (parcel_id, part_index)
);
ALTER TABLE rowship.part ALTER bytes SET STORAGE EXTERNAL;

-- The state transfer that was built for each peer and that it has not yet merged.
CREATE TABLE rowship.outgoing_state (peer_id int PRIMARY KEY, parcel_id bigint NOT NULL, header bytea NOT NULL);

-- The tables that have a temporary fillfactor while they are repacked for a state. Null is the default fillfactor.
CREATE TABLE rowship.original_fillfactor (relation regclass PRIMARY KEY, fillfactor int, temporary_fillfactor int NOT NULL);

-- Each kind is the union of its rows, so concurrent transactions append without waiting.
CREATE TABLE rowship.knowledge (kind text NOT NULL CHECK (kind IN ('applied', 'floor')), encoded bytea NOT NULL);

-- The mark of each peer. The row with this office's own ID is the applier's.
-- Its knowledge is that in encoded together with base, which is rarely rewritten.
CREATE TABLE rowship.mark (reader_id int PRIMARY KEY, encoded bytea NOT NULL, base bytea);

-- The changes whose version numbers the parent has confirmed.
CREATE TABLE rowship.confirmed_change (origin bigint PRIMARY KEY, counters int8multirange NOT NULL);
GRANT SELECT ON rowship.confirmed_change TO PUBLIC;

-- Replicated. parent_id is 0 for the head office.
CREATE TABLE rowship.office (
  id int PRIMARY KEY,
  name text NOT NULL,
  parent_id int NOT NULL,
  address text,
  retired boolean NOT NULL DEFAULT false,
  -- Whether the office may hand over its edits after it is retired.
  accepts_late_edits boolean NOT NULL DEFAULT true
);
GRANT SELECT ON rowship.office TO PUBLIC;

-- Replicated and append-only. One row for each move, and one with new_parent_id 0 for each retirement.
CREATE TABLE rowship.office_move (
  id bigint PRIMARY KEY,
  office_id int NOT NULL,
  old_parent_id int NOT NULL,
  new_parent_id int NOT NULL
);

-- Replicated.
CREATE TABLE rowship.resolution (
  conflict_id bigint PRIMARY KEY,
  keep text NOT NULL CHECK (keep IN ('winner', 'loser')),
  resolved_at timestamptz NOT NULL DEFAULT now(),
  resolved_by text NOT NULL DEFAULT current_user
);

CREATE FUNCTION rowship.record_catalog_change() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO rowship.catalog_change SELECT WHERE EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands() c
      LEFT JOIN pg_index i ON i.indexrelid = c.objid
      JOIN rowship.replicated_table t
        ON t.relation IN (c.objid, i.indrelid, pg_partition_root(coalesce(i.indrelid, c.objid)))
    WHERE c.classid = 'pg_class'::regclass);
END $$;
CREATE EVENT TRIGGER rowship_record_catalog_change ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX') EXECUTE FUNCTION rowship.record_catalog_change();
ALTER EVENT TRIGGER rowship_record_catalog_change ENABLE ALWAYS;
