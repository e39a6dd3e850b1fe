-- Returns the publications that would start to send the stamp columns of one of the tables. The catalog shows neither a
-- subscriber's columns nor its publications, so a comment declares the former, and any slot of pgoutput counts as the latter.
CREATE OR REPLACE FUNCTION rowship.find_stamp_publications(tables regclass[])
RETURNS TABLE (pubname name, relation regclass, has_subscriber boolean) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT DISTINCT pubname, relation, EXISTS (
    SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput' AND NOT starts_with(slot_name, 'rowship_'))
  FROM unnest(tables) relation, rowship.get_table_tree(relation) member, pg_publication p
  WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attname = '_origin_counter')
    AND (pubinsert OR pubupdate) AND strpos(coalesce(obj_description(p.oid, 'pg_publication'), ''), 'rowship: stamp columns accepted') = 0
    AND (puballtables OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = member AND prattrs IS NULL)
      OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid WHERE pnpubid = p.oid AND c.oid = member));
$$;

-- A publication exists at one office, so the fix script, which runs at each, has no fix.
CREATE OR REPLACE FUNCTION rowship.find_subscriber_obstacles(tables regclass[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('the publication %1$I would send the stamp columns of %2$s, which stops a subscriber that lacks them; give it a column list, '
    'or add them at each subscriber and run COMMENT ON PUBLICATION %1$I IS ''rowship: stamp columns accepted''', pubname, relation)
  FROM rowship.find_stamp_publications(tables) WHERE has_subscriber ORDER BY 1;
$$;
