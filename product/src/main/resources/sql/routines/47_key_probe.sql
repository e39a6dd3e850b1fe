-- Lets the agent keep the planner on a table's primary key. See KeyProbe.

-- Returns whether an index has only a part of the primary key, with one of indexed_names, and a range on the last key column
-- prunes partitions like an equality. IMMUTABLE lets a plan evaluate it once, and a new index invalidates that plan.
CREATE OR REPLACE FUNCTION rowship.needs_key_range(relation regclass, key_names text[], indexed_names text[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  members oid[] := relation::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(relation));
BEGIN
  RETURN EXISTS (SELECT FROM pg_index WHERE indrelid = ANY (members) AND (
      SELECT count(*) < cardinality(key_names) AND bool_or(attname::text = ANY (indexed_names))
      FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1]) AND attname::text = ANY (key_names)))
    AND NOT EXISTS (SELECT FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs)
      WHERE partrelid = ANY (members) AND partstrat = 'h' AND attname::text = key_names[cardinality(key_names)]);
END $$;

-- Only its cost matters.
CREATE OR REPLACE FUNCTION rowship.add_planner_cost(value anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE COST 100000 AS $$
BEGIN
  RETURN value;
END $$;

-- Returns whether an index of a table without partitions has several columns of its primary key, but not all.
-- An incremental sort could give such an index the key's order, so only a session without it qualifies.
CREATE OR REPLACE FUNCTION rowship.needs_key_order(relation regclass, key_names text[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NOT current_setting('enable_incremental_sort')::boolean
    AND EXISTS (SELECT FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE indrelid = relation AND relkind = 'r' AND (
      SELECT count(*) BETWEEN 2 AND cardinality(key_names) - 1
      FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1]) AND attname::text = ANY (key_names)));
END $$;
