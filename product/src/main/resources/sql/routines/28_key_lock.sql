-- How the agent and local inserts exclude each other from a key that has neither a row nor a tombstone.
-- Where it can, the agent inserts and deletes a filler row, so the primary key is the lock and inserts pay nothing.
-- Otherwise each insert also writes a placeholder to the table's tombstones.

-- Returns a literal that the type accepts, or null.
CREATE OR REPLACE FUNCTION rowship.find_filler_value(type_oid oid) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT CASE
    WHEN typtype = 'e' THEN (SELECT min(enumlabel::text) FROM pg_enum WHERE enumtypid = type_oid)
    WHEN typnamespace <> 'pg_catalog'::regnamespace THEN NULL
    WHEN typcategory IN ('B', 'N', 'T') OR typname IN ('json', 'jsonb') THEN '0'
    WHEN typcategory = 'S' OR typname = 'bytea' THEN ''
    WHEN typcategory = 'A' THEN '{}'
    WHEN typcategory = 'D' THEN '2000-01-01 00:00+00'
    WHEN typname = 'uuid' THEN repeat('0', 32) END
  FROM pg_type WHERE oid = type_oid);

CREATE OR REPLACE FUNCTION rowship.query_replica_triggers(relations regclass[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid JOIN pg_namespace s ON s.oid = p.pronamespace
    WHERE g.tgrelid = ANY (relations) AND g.tgenabled IN ('A', 'R') AND s.nspname NOT IN ('rowship', 'rowship_shadow'));
END $$;

-- Returns the tables that belong in decoded_table, because a logical slot needs no publication. A standby's logical slots
-- show here only as the catalog_xmin of its physical slot.
CREATE OR REPLACE FUNCTION rowship.find_decoded_tables() RETURNS SETOF regclass LANGUAGE sql STABLE AS $$
  SELECT relation FROM rowship.replicated_table JOIN pg_catalog.pg_class c ON c.oid = relation
  WHERE relkind = 'r' AND relnamespace <> 'rowship'::regnamespace AND EXISTS (
    SELECT FROM pg_catalog.pg_replication_slots WHERE database = pg_catalog.current_database() AND plugin <> 'pgoutput'
      AND slot_name IS DISTINCT FROM (SELECT s.slot_name FROM rowship.local_state s) OR slot_type = 'physical' AND catalog_xmin IS NOT NULL);
$$;

-- Returns whether a filler row could be refused or observed. A concurrent index build waits for all writers before its
-- index is ready. So inserts, which count such an index, write placeholders before the agent relies on them.
CREATE OR REPLACE FUNCTION rowship.query_placeholder_need(root regclass, counts_unready_indexes boolean)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN rowship.query_replica_triggers(ARRAY[root])
    OR EXISTS (SELECT FROM pg_class c WHERE c.oid = root AND (c.relkind = 'p'
      OR c.relnamespace IN (SELECT pnnspid FROM pg_publication_namespace)))
    OR EXISTS (SELECT FROM pg_publication WHERE puballtables)
    OR EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = root)
    OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = root AND contype = 'c')
    OR EXISTS (SELECT FROM pg_index WHERE indrelid = root AND NOT indisprimary AND (indisready OR counts_unready_indexes)
      AND (indisunique OR indisexclusion OR indexprs IS NOT NULL OR indpred IS NOT NULL))
    OR EXISTS (SELECT FROM pg_attribute a WHERE attrelid = root AND attnum > 0 AND NOT attisdropped
      AND (attgenerated <> '' OR attnotnull AND rowship.find_filler_value(atttypid) IS NULL
        OR (SELECT typtype = 'd' FROM pg_type WHERE oid = atttypid)))
    OR EXISTS (SELECT FROM rowship.replicated_table WHERE relation = root AND (token OR table_id IN (TABLE rowship.decoded_table)));
END $$;

-- The next functions are IMMUTABLE so that a trigger's plan evaluates them once. A change of any table that the plan
-- names as a constant invalidates it. Each calls a VOLATILE function, which takes a new snapshot at READ COMMITTED,
-- because that of a COPY precedes the DDL for whose lock it has waited.
CREATE OR REPLACE FUNCTION rowship.has_replica_triggers(VARIADIC relations regclass[]) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN rowship.query_replica_triggers(relations);

CREATE OR REPLACE FUNCTION rowship.needs_placeholders(root regclass, counts_unready_indexes boolean) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN rowship.query_placeholder_need(root, counts_unready_indexes);

REVOKE ALL ON FUNCTION rowship.find_filler_value, rowship.find_decoded_tables, rowship.query_replica_triggers, rowship.query_placeholder_need,
  rowship.has_replica_triggers, rowship.needs_placeholders FROM PUBLIC;
