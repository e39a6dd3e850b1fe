-- Decides whether a table can be replicated. The installer and the DDL guard share these functions.

-- Returns the table and, recursively, its partitions.
CREATE OR REPLACE FUNCTION rowship.get_table_tree(relation regclass) RETURNS SETOF regclass LANGUAGE sql STABLE ROWS 2
AS $$
  SELECT relation UNION SELECT relid FROM pg_partition_tree(relation);
$$;

-- Returns the user-defined types that the table's columns use, also inside other types.
CREATE OR REPLACE FUNCTION rowship.get_used_types(relation regclass) RETURNS SETOF oid LANGUAGE sql STABLE ROWS 2
AS $$
  WITH RECURSIVE used (type_oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384
    UNION
    SELECT part.type_oid FROM used JOIN pg_type t ON t.oid = used.type_oid, LATERAL (
      VALUES (t.typbasetype), (t.typelem)
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid
      UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part (type_oid)
    WHERE part.type_oid >= 16384)
  SELECT type_oid FROM used;
$$;

-- Returns the type below any domains, with the modifier that applies to it.
CREATE OR REPLACE FUNCTION rowship.get_base_type(type_oid oid, modifier int, OUT base_oid oid, OUT base_modifier int)
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE chain (base_oid, base_modifier) AS (
    SELECT type_oid, modifier
    UNION ALL
    SELECT t.typbasetype, t.typtypmod FROM chain JOIN pg_type t ON t.oid = chain.base_oid AND t.typtype = 'd')
  SELECT chain.* FROM chain JOIN pg_type t ON t.oid = chain.base_oid AND t.typtype <> 'd';
$$;

-- Returns the columns of a unique index that draw their values from a sequence of this office.
CREATE OR REPLACE FUNCTION rowship.get_unique_serial_columns(relation regclass) RETURNS SETOF pg_attribute LANGUAGE sql STABLE
AS $$
  SELECT a FROM pg_attribute a
  WHERE a.attrelid = relation
    AND EXISTS (SELECT FROM pg_index i WHERE i.indrelid = relation AND i.indisunique AND a.attnum = ANY (i.indkey))
    AND (a.attidentity <> '' OR a.atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) AND EXISTS (
      SELECT FROM pg_attrdef d WHERE d.adrelid = relation AND d.adnum = a.attnum
        AND pg_get_expr(d.adbin, relation) ~ '^nextval\([^()]*\)$'));
$$;

-- Tombstones and conflicts find a row by the bytes of its key, so equal keys must have equal bytes.
CREATE OR REPLACE FUNCTION rowship.find_key_problem(relation regclass) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT problem FROM pg_constraint k
    JOIN pg_attribute a ON a.attrelid = relation AND a.attnum = ANY (k.conkey)
    CROSS JOIN rowship.get_base_type(a.atttypid, a.atttypmod) b
    JOIN pg_type t ON t.oid = b.base_oid
    LEFT JOIN pg_collation l ON l.oid = a.attcollation,
    LATERAL (SELECT CASE
      WHEN k.condeferrable THEN 'has a deferrable primary key; create it again as NOT DEFERRABLE'
      WHEN a.attgenerated <> '' THEN format(
        'has the generated key column %I; run ALTER TABLE %s ALTER %1$I DROP EXPRESSION', a.attname, relation)
      WHEN NOT l.collisdeterministic THEN format(
        'has the key column %I with a nondeterministic collation; use a deterministic one and a unique index', a.attname)
      WHEN t.oid IN ('numeric'::regtype, 'bpchar'::regtype) THEN CASE WHEN b.base_modifier < 0 THEN format(
        'has the key column %I of type %s, whose equal values can differ in padding; give the type a size, like numeric(20,0) or char(10)',
        a.attname, t.typname) END
      WHEN t.oid <> ALL ('{int2,int4,int8,oid,bool,uuid,bytea,text,varchar,name,"\"char\"",date,time,timestamp,timestamptz,inet,cidr,macaddr,macaddr8,bit,varbit,money,pg_lsn}'::regtype[])
          AND NOT (t.typtype = 'e' AND t.oid = a.atttypid) THEN format(
        'has the key column %I of type %s, whose equal values can have different bytes; use an integer, text or uuid key and make %1$I unique',
        a.attname, format_type(a.atttypid, a.atttypmod))
      END) p (problem)
  WHERE k.conrelid = relation AND k.contype = 'p' AND problem IS NOT NULL LIMIT 1);

-- Returns why the table cannot be replicated and the remedy, or null.
CREATE OR REPLACE FUNCTION rowship.find_table_problem(relation regclass) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tree oid[] := ARRAY(SELECT rowship.get_table_tree(relation));
BEGIN
  RETURN 'table ' || relation || ' ' || coalesce(
    (SELECT format('is a partition; replicate %s instead', pg_partition_root(oid))
      FROM pg_class WHERE oid = relation AND relispartition),
    CASE WHEN NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'p') THEN
      format('has no primary key; add one with ALTER TABLE %s ADD PRIMARY KEY (...)', relation) END,
    (SELECT format('loses its rows in a crash; run ALTER TABLE %s SET LOGGED', oid::regclass)
      FROM pg_class WHERE oid = ANY (tree) AND relpersistence <> 'p' LIMIT 1),
    (SELECT format('uses inheritance; run ALTER TABLE %s NO INHERIT %s, or use partitions', inhrelid::regclass, inhparent::regclass)
      FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
      WHERE relation IN (inhrelid, inhparent) AND NOT c.relispartition LIMIT 1),
    (SELECT format('has a rule, which would rewrite applied changes; run DROP RULE %I ON %s', rulename, ev_class::regclass)
      FROM pg_rewrite WHERE ev_class = ANY (tree) LIMIT 1),
    -- The bits of tgtype are 1 for ROW, 2 for BEFORE, 4 for INSERT and 16 for UPDATE.
    (SELECT format('has the trigger %I, which would fire %s; rename it so that it starts with an ASCII letter', tgname,
        CASE WHEN tgtype & 2 = 2 THEN 'after rows are stamped' ELSE 'before rows are captured' END)
      FROM pg_trigger WHERE tgrelid = ANY (tree) AND tgtype & 1 = 1 AND CASE WHEN tgtype & 2 = 2
        THEN tgtype & 20 <> 0 AND tgname > '~rowship_stamp' ELSE tgname < '!rowship_capture' END LIMIT 1),
    rowship.find_key_problem(relation),
    (SELECT format('draws the unique column %I from a sequence, so offices would use the same values; %s', attname,
        CASE WHEN atttypid = 'int8'::regtype THEN 'use DEFAULT rowship.next_key()'
          ELSE format('run ALTER TABLE %s ALTER %I TYPE bigint, and Rowship will use rowship.next_key()', relation, attname) END)
      FROM rowship.get_unique_serial_columns(relation) LIMIT 1));
END $$;

-- Returns the foreign keys through which a change of the table writes to a table that is not replicated.
CREATE OR REPLACE FUNCTION rowship.get_local_cascades(relation regclass) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('%I on %s', k.conname, k.conrelid::regclass) FROM pg_constraint k
  WHERE k.contype = 'f' AND k.conparentid = 0 AND k.confrelid IN (SELECT rowship.get_table_tree(relation))
    AND (k.confdeltype IN ('c', 'n', 'd') OR k.confupdtype IN ('c', 'n', 'd'))
    AND NOT EXISTS (SELECT FROM rowship.replicated_table t WHERE t.relation IN (k.conrelid, pg_partition_root(k.conrelid)))
  ORDER BY 1;
$$;
