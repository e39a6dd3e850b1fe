-- These rows never outlive their transaction.

-- See routines/51_deferred_marker.sql. conflict_id is null in an end marker. predecessor_depth is the
-- pg_trigger_depth() of the marker that queued this one.
CREATE UNLOGGED TABLE rowship.deferred_marker (conflict_id bigint, predecessor_depth int);

-- See routines/53_merge_update.sql.
CREATE UNLOGGED TABLE rowship.running_merge (secret_hash text PRIMARY KEY, is_updating boolean NOT NULL DEFAULT false);
CREATE TYPE rowship.merge_update AS (secret text, statement text, row_keys jsonb[], merged_values jsonb[]);
