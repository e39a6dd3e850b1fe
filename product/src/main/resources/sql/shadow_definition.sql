-- Returns the DDL for the shadows of a table and its partitions, parents first. A shadow has the physical layout,
-- the CHECK constraints and the partition bound of its table. It has a default only for the agent's own tables.
SELECT c.oid::regclass::text, shadow, c.relkind = 'r', concat_ws('; ',
  concat('CREATE ', CASE c.relpersistence WHEN 'u' THEN 'UNLOGGED ' END, 'TABLE ', shadow, ' (', columns.definitions, ')',
    CASE c.relkind WHEN 'p' THEN ' PARTITION BY ' || pg_get_partkeydef(c.oid) ELSE ' USING heap' END,
    ' WITH (' || array_to_string(c.reloptions, ', ') || ')',
    (SELECT format(' TABLESPACE %I', spcname) FROM pg_tablespace WHERE oid = c.reltablespace)),
  'ALTER TABLE ' || shadow || ' ' || concat_ws(', ', columns.actions,
    CASE WHEN c.relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END || ' ROW LEVEL SECURITY',
    CASE c.relkind WHEN 'r' THEN 'SET (autovacuum_enabled = off, toast.autovacuum_enabled = off)' END,
    (SELECT string_agg(format('ADD CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)), ', ' ORDER BY conname)
      FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c' AND c.relkind = 'r')),
  (SELECT format('ALTER TABLE %s ATTACH PARTITION %s %s', rowship.get_shadow_name(inhparent), shadow, pg_get_expr(c.relpartbound, c.oid))
    FROM pg_inherits WHERE inhrelid = c.oid)), columns.writable
FROM CAST(? AS regclass) root, LATERAL (SELECT root, 0 UNION SELECT relid, level FROM pg_partition_tree(root)) tree (member, level)
  JOIN pg_class c ON c.oid = member, rowship.get_shadow_name(c.oid) shadow, LATERAL (
    SELECT string_agg(quote_ident(attname) || ' ' || CASE WHEN attisdropped THEN 'int' ELSE concat_ws(' ', format_type(atttypid, atttypmod),
        'COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END,
        'COLLATE ' || nullif(attcollation, 0)::regcollation, CASE WHEN attnotnull THEN 'NOT NULL' END,
        CASE WHEN attgenerated <> ''
            THEN format('GENERATED ALWAYS AS (%s) %s', pg_get_expr(adbin, adrelid), CASE attgenerated WHEN 's' THEN 'STORED' END)
          WHEN c.relnamespace = 'rowship'::regnamespace THEN 'DEFAULT ' || coalesce(pg_get_expr(adbin, adrelid),
            'nextval(' || quote_literal(pg_get_serial_sequence(c.oid::regclass::text, attname)) || ')') END) END, ', ' ORDER BY attnum),
      string_agg(CASE WHEN attisdropped THEN format('DROP %I', attname) WHEN attstorage <> typstorage THEN format('ALTER %I SET STORAGE %s', attname,
        CASE attstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END) END, ', ' ORDER BY attnum),
      string_agg(quote_ident(attname), ', ' ORDER BY attnum) FILTER (WHERE attgenerated = '' AND NOT attisdropped)
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) LEFT JOIN pg_type y ON y.oid = atttypid
    WHERE attrelid = c.oid AND attnum > 0) columns (definitions, actions, writable)
ORDER BY level, c.oid
