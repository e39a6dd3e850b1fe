-- Decides whether a table can be replicated. The installer and the DDL guard share these functions.

-- Returns the table and, recursively, its partitions.
CREATE OR REPLACE FUNCTION rowship.get_table_tree(relation regclass) RETURNS SETOF regclass LANGUAGE sql STABLE ROWS 2
AS $$
  SELECT relation UNION SELECT relid FROM pg_partition_tree(relation);
$$;

-- Returns the types that t is made of, and zeros.
CREATE OR REPLACE FUNCTION rowship.get_part_types(type_oid oid) RETURNS SETOF oid LANGUAGE sql STABLE STRICT ROWS 2 AS $$
  SELECT unnest(ARRAY[typbasetype, typelem]) FROM pg_type WHERE oid = type_oid
  UNION ALL SELECT atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE t.oid = type_oid
  UNION ALL SELECT rngsubtype FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid);
$$;

-- Returns the user-defined types that the table's columns use, also inside other types.
CREATE OR REPLACE FUNCTION rowship.get_used_types(relation regclass) RETURNS SETOF oid LANGUAGE sql STABLE ROWS 2
AS $$
  WITH RECURSIVE used (type_oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384
    UNION
    SELECT part.type_oid FROM used, rowship.get_part_types(used.type_oid) part (type_oid)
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

-- Returns the NOT VALID checks of the table and its domains, except relaxed ones. conenforced exists from PostgreSQL 18.
CREATE OR REPLACE FUNCTION rowship.get_unvalidated_constraints(relation regclass) RETURNS SETOF pg_constraint LANGUAGE sql STABLE ROWS 1 AS $$
  SELECT k.* FROM (
    SELECT k.* FROM rowship.get_table_tree(relation) member JOIN pg_constraint k ON conrelid = member
    UNION ALL SELECT k.* FROM rowship.get_used_types(relation) used JOIN pg_constraint k ON contypid = used) k
  WHERE contype IN ('c', 'n') AND NOT convalidated AND coninhcount = 0 AND NOT to_jsonb(k) @> '{"conenforced": false}'
    AND NOT rowship.is_relaxed_check(k, 'check|not_null');
$$;

-- Returns the columns of a unique index that draw their values from a sequence of this office.
CREATE OR REPLACE FUNCTION rowship.get_unique_serial_columns(relation regclass) RETURNS SETOF pg_attribute LANGUAGE sql STABLE
AS $$
  SELECT a FROM pg_attribute a
  WHERE a.attrelid = relation
    AND EXISTS (SELECT FROM pg_index i WHERE i.indrelid = relation AND i.indisunique AND a.attnum = ANY (i.indkey))
    AND (a.attidentity <> '' OR a.atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) AND EXISTS (
      SELECT FROM pg_attrdef d WHERE d.adrelid = relation AND d.adnum = a.attnum
        AND pg_get_expr(d.adbin, relation) ~ '^nextval[(][^()]*[)]$'));
$$;

-- Tombstones and conflicts find a row by the bytes of its key, so equal keys must have equal bytes.
CREATE OR REPLACE FUNCTION rowship.find_key_problem(relation regclass) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT problem FROM pg_constraint k
    JOIN pg_attribute a ON a.attrelid = relation AND a.attnum = ANY (k.conkey)
    CROSS JOIN rowship.get_base_type(a.atttypid, a.atttypmod) b
    JOIN pg_type t ON t.oid = b.base_oid
    LEFT JOIN pg_collation l ON l.oid = a.attcollation,
    LATERAL (SELECT CASE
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

CREATE OR REPLACE FUNCTION rowship.choose_surrogate_column(relation regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT name FROM generate_series(0, 99) n, concat('row_id', nullif(n, 0)) name
  WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attname = name) ORDER BY n LIMIT 1;
$$;

-- Returns the statements that add a generated primary key, or null if the partition key cannot be part of one.
-- An existing row's key is a hash of its values and of its number among equal rows. So a row that two offices have gets
-- one key, and different rows get different keys. It is negative, unlike any key from a sequence or next_key().
-- ALTER TYPE sets it without firing triggers.
CREATE OR REPLACE FUNCTION rowship.format_surrogate_key(relation regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format($script$ALTER TABLE %1$s ADD %2$I bigserial%5$s;
CREATE FUNCTION pg_temp.hash_row(record) RETURNS text LANGUAGE plpgsql SET DateStyle = 'ISO,MDY' SET IntervalStyle = postgres SET TimeZone = 'UTC'
  SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' AS 'BEGIN RETURN md5($1::text); END';
CREATE TEMPORARY TABLE row_id_map AS
  SELECT old_id, ('x' || left(md5(hash || row_number() OVER (PARTITION BY hash)), 16))::bit(64)::int8 | (1::int8 << 63) AS new_id
  FROM (SELECT %2$I AS old_id, pg_temp.hash_row(ROW(%4$s)) AS hash FROM %1$s) t;
CREATE INDEX ON pg_temp.row_id_map (old_id);
CREATE FUNCTION pg_temp.map_row_id(int8) RETURNS int8 LANGUAGE sql SET enable_seqscan = off AS 'SELECT new_id FROM pg_temp.row_id_map WHERE old_id = $1';
ALTER TABLE %1$s ALTER %2$I TYPE bigint USING pg_temp.map_row_id(%2$I), ADD PRIMARY KEY (%2$I%3$s)%6$s;
DROP FUNCTION pg_temp.hash_row, pg_temp.map_row_id;
DROP TABLE pg_temp.row_id_map;%7$s$script$, relation, rowship.choose_surrogate_column(relation),
    string_agg(DISTINCT ', ' || quote_ident(a.attname), ''),
    (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attname) FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped),
    (SELECT ', NO FORCE ROW LEVEL SECURITY' FROM pg_class WHERE oid = relation AND relforcerowsecurity),
    (SELECT ', FORCE ROW LEVEL SECURITY' FROM pg_class WHERE oid = relation AND relforcerowsecurity),
    -- Inserts need it until set-up replaces the default. PostgreSQL shortens or numbers the sequence's name if it is too long or in use.
    (SELECT format(E'\nGRANT USAGE ON SEQUENCE %s TO PUBLIC;', qualified_name)
      FROM pg_class, concat(relname, '_', rowship.choose_surrogate_column(relation), '_seq') name, format('%s.%I', relnamespace::regnamespace, name) qualified_name
      WHERE oid = relation AND octet_length(name) < 64 AND NOT EXISTS (SELECT FROM pg_class s WHERE s.relnamespace = pg_class.relnamespace AND s.relname = name)))
  FROM pg_partitioned_table CROSS JOIN unnest(partattrs) number LEFT JOIN pg_attribute a ON a.attrelid = partrelid AND a.attnum = number
  WHERE partrelid IN (SELECT rowship.get_table_tree(relation)) HAVING count(*) = count(a.attname);
$$;

-- Returns the statements that end an inheritance, or null if they would hide the rows of what serves as a partition.
-- Rows that a rule has routed to the child return to the parent, through which the application uses them.
CREATE OR REPLACE FUNCTION rowship.format_inheritance_fix(child regclass, parent regclass) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format('ALTER TABLE %s NO INHERIT %s;', child, parent) || CASE WHEN has_own_columns THEN '' ELSE (
    SELECT string_agg(DISTINCT format(E'\nDROP RULE IF EXISTS %I ON %s;', rulename, parent), '') || format(
      E'\nWITH moved AS (DELETE FROM %s RETURNING %s) INSERT INTO %s (%2$s) OVERRIDING SYSTEM VALUE TABLE moved;', child, names, parent)
    FROM pg_rewrite r JOIN pg_depend ON classid = r.tableoid AND objid = r.oid WHERE ev_class = parent AND is_instead
    HAVING bool_or(refobjid = child AND ev_type = '3') AND NOT EXISTS (
        -- Whatever uses the child by its own name would miss the rows.
        SELECT FROM pg_constraint WHERE confrelid = child
        UNION ALL SELECT FROM pg_depend JOIN pg_rewrite v ON classid = v.tableoid AND objid = v.oid WHERE refobjid = child AND ev_class <> parent
        UNION ALL SELECT FROM pg_proc p, pg_class c WHERE p.oid >= 16384 AND c.oid = child AND strpos(lower(prosrc), lower(relname)) > 0)
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (child, parent) AND NOT tgisinternal AND tgtype & 12 <> 0)) END
  FROM (SELECT bool_or(attinhcount = 0 AND attname <> 'row_id'), string_agg(quote_ident(attname), ', ') FILTER (WHERE attgenerated = '')
    FROM pg_attribute WHERE attrelid = child AND attnum > 0 AND NOT attisdropped) c (has_own_columns, names);
$$;

-- Returns whether a user's trigger sorts among the constraint checks that a restamp fires. See capture/restamp_triggers.sql.
CREATE OR REPLACE FUNCTION rowship.has_reserved_name(g pg_trigger) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN NOT g.tgisinternal AND g.tgtype & 3 = 1 AND g.tgtype & 20 <> 0 AND EXISTS (SELECT FROM unnest('{RI_ConstraintTrigger_c,Unique_ConstraintTrigger}'::text[]) prefix
  WHERE g.tgname > (prefix || '!rowship')::name AND g.tgname < (prefix || '~rowship')::name);

-- Returns each reason why the table's changes cannot be captured or applied. fix is null if it takes a decision.
CREATE OR REPLACE FUNCTION rowship.find_table_problems(relation regclass) RETURNS TABLE (problem text, fix text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  tree oid[] := ARRAY(SELECT rowship.get_table_tree(relation));
  agent regrole := (SELECT relowner FROM pg_class WHERE oid = 'rowship.local_state'::regclass);
BEGIN
  RETURN QUERY SELECT format('is a partition; replicate %s instead', pg_partition_root(oid)), NULL
    FROM pg_class WHERE oid = relation AND relispartition;
  IF FOUND THEN
    RETURN;
  END IF;
  RETURN QUERY
  SELECT cause || '; run ' || statement, statement || ';' FROM (
    SELECT 'loses its rows in a crash', format('ALTER TABLE %s SET LOGGED', oid::regclass)
    FROM pg_class WHERE oid = ANY (tree) AND relpersistence <> 'p'
    UNION ALL
    SELECT 'has a rule, which would rewrite applied changes, so a trigger must do its work', format('DROP RULE IF EXISTS %I ON %s', rulename, ev_class::regclass)
    FROM pg_rewrite WHERE ev_class = ANY (tree)
    UNION ALL
    SELECT format('has the generated key column %I', attname), format('ALTER TABLE %s ALTER %I DROP EXPRESSION', relation, attname)
    FROM pg_constraint JOIN pg_attribute ON attrelid = relation AND attnum = ANY (conkey)
    WHERE conrelid = relation AND contype = 'p' AND attgenerated <> ''
    UNION ALL
    SELECT DISTINCT format('belongs to %I, whose privileges the agent lacks', rolname), CASE
      WHEN rolsuper THEN format('ALTER TABLE %s OWNER TO %s', c.oid::regclass, coalesce((
        SELECT o.relowner::regrole FROM rowship.replicated_table t JOIN pg_class o ON o.oid = t.relation
        WHERE o.relowner <> agent AND pg_has_role(agent, o.relowner, 'USAGE') LIMIT 1), agent))
      ELSE format('GRANT %I TO %s', rolname, agent) END
    FROM pg_class c JOIN pg_roles r ON r.oid = c.relowner WHERE c.oid = ANY (tree) AND NOT pg_has_role(agent, r.oid, 'USAGE')
  ) fixable (cause, statement)
  UNION ALL
  SELECT format('uses inheritance; use partitions, or run ALTER TABLE %s NO INHERIT %s, after which queries of %2$s omit that table',
    inhrelid::regclass, inhparent::regclass), rowship.format_inheritance_fix(inhrelid, inhparent)
  FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE relation IN (inhrelid, inhparent) AND NOT c.relispartition
  UNION ALL
  SELECT format('has no primary key; add one with ALTER TABLE %s ADD PRIMARY KEY (...)', relation), rowship.format_surrogate_key(relation)
  WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'p')
  UNION ALL
  -- The bits of tgtype are 1 for ROW, 2 for BEFORE, 4 for INSERT and 16 for UPDATE.
  SELECT format('has the trigger %I, which would fire %s; rename it so that it starts with an ASCII letter', tgname,
      CASE WHEN tgtype & 2 = 2 THEN 'after rows are stamped' ELSE 'before rows are captured' END),
    format('ALTER TRIGGER %I ON %s RENAME TO %I;', tgname, tgrelid::regclass, CASE WHEN tgtype & 2 = 2 THEN 'zz' ELSE 'A' END || tgname)
  FROM pg_trigger WHERE tgrelid = ANY (tree) AND tgparentid = 0 AND tgtype & 1 = 1 AND CASE WHEN tgtype & 2 = 2
    THEN tgtype & 20 <> 0 AND tgname > '~rowship_stamp' ELSE tgname < '!rowship_capture' END
    AND (SELECT pronamespace::regnamespace::text FROM pg_proc p WHERE p.oid = tgfoid) NOT IN ('rowship', 'rowship_shadow')
  UNION ALL
  SELECT format('has the trigger %I, whose name is reserved for the constraint checks of PostgreSQL; rename it', tgname),
    format('ALTER TRIGGER %I ON %s RENAME TO %I;', tgname, tgrelid::regclass, 'A' || tgname)
  FROM pg_trigger g WHERE tgrelid = ANY (tree) AND tgparentid = 0 AND rowship.has_reserved_name(g)
  UNION ALL
  SELECT coalesce(type_problem, 'has a deferrable primary key; create it again as NOT DEFERRABLE'), concat_ws(E'\n',
    referencing.drop_statements,
    format('ALTER TABLE %s DROP CONSTRAINT %I, ADD %s;', relation, k.conname, CASE WHEN type_problem IS NULL
      THEN regexp_replace(pg_get_constraintdef(k.oid), ' DEFERRABLE( INITIALLY DEFERRED)?$', '')
      ELSE regexp_replace(pg_get_constraintdef(k.oid), '^PRIMARY KEY', 'UNIQUE') END),
    CASE WHEN type_problem IS NOT NULL THEN rowship.format_surrogate_key(relation) END,
    referencing.add_statements)
  FROM pg_constraint k, rowship.find_key_problem(relation) type_problem, LATERAL (
    SELECT string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname), E'\n'),
      string_agg(format('ALTER TABLE %s ADD CONSTRAINT %I %s;', conrelid::regclass, conname, pg_get_constraintdef(oid)) || coalesce(
        format(' COMMENT ON CONSTRAINT %I ON %s IS ', conname, conrelid::regclass) || quote_literal(obj_description(oid, 'pg_constraint')) || ';', ''), E'\n')
    FROM pg_constraint WHERE contype = 'f' AND conindid = k.conindid AND conparentid = 0 AND type_problem IS NOT NULL
  ) referencing (drop_statements, add_statements)
  WHERE k.conrelid = relation AND k.contype = 'p' AND (k.condeferrable OR type_problem IS NOT NULL);
END $$;

-- Returns, as sentences, what DDL must not do to a replicated table.
CREATE OR REPLACE FUNCTION rowship.list_table_problems(relation regclass) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT format('table %s %s', relation, problem) FROM rowship.find_table_problems(relation)
  UNION ALL
  SELECT format('table %s draws the unique column %I from a sequence, so offices would use the same values; use DEFAULT rowship.next_key()',
    relation, attname) FROM rowship.get_unique_serial_columns(relation)
  UNION ALL
  -- A constraint from an earlier release stops no other DDL, and a migration can validate its own in a later statement.
  SELECT format('table %s has the NOT VALID constraint %I, and a row that violates it could neither move its token nor reach a new office; '
    'correct the rows, and add the constraint without NOT VALID', relation, conname)
  FROM rowship.get_unvalidated_constraints(relation) k
  WHERE rowship.is_own_xmin((SELECT xmin FROM pg_constraint WHERE oid = k.oid)) AND NOT EXISTS (TABLE rowship.migration_column);
END $$;

-- Returns the first problem, or null. The guard of format 1 calls it for all tables, so it ignores their owners.
CREATE OR REPLACE FUNCTION rowship.find_table_problem(relation regclass) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT problem FROM rowship.list_table_problems(relation) problem WHERE problem !~ 'whose privileges the agent lacks' LIMIT 1);

-- Returns the foreign keys through which a change of the table writes to a local table, but only at its origin.
CREATE OR REPLACE FUNCTION rowship.get_local_cascades(relation regclass) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('%I on %s', k.conname, k.conrelid::regclass) FROM pg_constraint k
  WHERE k.contype = 'f' AND k.conparentid = 0 AND k.confrelid IN (SELECT rowship.get_table_tree(relation))
    AND (k.confdeltype IN ('c', 'n', 'd') OR k.confupdtype IN ('c', 'n', 'd')) AND NOT rowship.has_cascade_trigger(k)
    AND NOT EXISTS (SELECT FROM rowship.replicated_table t WHERE t.relation IN (k.conrelid, pg_partition_root(k.conrelid)))
  ORDER BY 1;
$$;
