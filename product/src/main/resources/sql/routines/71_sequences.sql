-- Decides the mode of each of the application's sequences, which keeps it from giving the same key at two offices.
-- docs/existing-database.md defines the modes local, ranged, default-only and 32-bit.

CREATE OR REPLACE FUNCTION rowship.is_application_object(catalog regclass, object_oid oid, namespace regnamespace) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT namespace::text !~ '^(pg_|(information_schema|rowship|rowship_shadow)$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = object_oid AND deptype IN ('e', 'i'));
$$;

CREATE OR REPLACE FUNCTION rowship.list_root_tables() RETURNS regclass[] LANGUAGE sql STABLE
RETURN ARRAY(SELECT relation FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation WHERE relnamespace <> 'rowship'::regnamespace);

-- This office's range has its ID above bit 51, like rowship.next_key(), and 2^48 counters above those of that function.
CREATE OR REPLACE FUNCTION rowship.get_range_start() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN (${office_id}::int8 << 51) | (7::int8 << 48);

-- Returns whether the sequence has the range of any office. Before format 4, that had the lowest 2^44 counters.
CREATE OR REPLACE FUNCTION rowship.has_office_range(s pg_sequence) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN s.seqmin >> 51 > 0 AND (s.seqmin % (1::int8 << 51), s.seqmax % (1::int8 << 51)) IN ((7::int8 << 48, (1::int8 << 51) - 1), (0, (1::int8 << 44) - 1));

-- Returns the mode that the options of the sequence show. With the largest increment, nextval fails.
CREATE OR REPLACE FUNCTION rowship.get_current_mode(sequence regclass) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT CASE WHEN rowship.has_office_range(s) THEN 'ranged' WHEN seqincrement < 9223372036854775807 THEN NULL
  WHEN seqtypid = 'int4'::regtype THEN '32-bit' ELSE 'default-only' END FROM pg_sequence s WHERE seqrelid = sequence);

CREATE OR REPLACE FUNCTION rowship.get_declared_mode(sequence regclass) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT substring(description FROM 'rowship: (local|ranged|default-only|32-bit)') FROM pg_description
  WHERE (objoid, classoid, objsubid) = (sequence::oid, 'pg_class'::regclass, 0));

-- A declaration at this office overrides that of the head office.
CREATE OR REPLACE FUNCTION rowship.is_declared_ranged(sequence regclass) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN coalesce(rowship.get_declared_mode(sequence), (SELECT mode FROM rowship.head_sequence WHERE name = sequence::text AND is_declared), '') = 'ranged';

-- Django's loaddata calls setval on the sequence that a key owns, and Django never calls nextval.
CREATE OR REPLACE FUNCTION rowship.is_django_sequence(sequence regclass) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_sequence JOIN pg_class s ON s.oid = seqrelid
    JOIN pg_class history ON history.relname = 'django_migrations' AND history.relnamespace = s.relnamespace
    JOIN pg_depend ON (classid, objid, refclassid) = (s.tableoid, s.oid, s.tableoid) AND deptype IN ('a', 'i')
  WHERE seqrelid = sequence AND seqincrement = 1);

CREATE OR REPLACE FUNCTION rowship.draws_from(p pg_proc, sequence_name name) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT body ~ 'nextval' AND strpos(replace(body, '"', ''), lower(sequence_name) || '''') > 0
  FROM lower(coalesce(pg_get_function_sqlbody(p.oid), p.prosrc)) body;
$$;

-- Returns the text of a default that calls nextval, or else null. With a relation, pg_get_expr would wait for its lock.
CREATE OR REPLACE FUNCTION rowship.format_nextval_default(expression pg_node_tree) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN CASE WHEN expression::text ~ (':funcid ' || 'nextval'::regproc::oid || ' ') THEN pg_get_expr(expression, 0) END;

-- Returns the sequence that an action of replicated_table.restore_actions names, or null.
CREATE OR REPLACE FUNCTION rowship.find_restored_sequence(action text) RETURNS regclass LANGUAGE sql STABLE
RETURN to_regclass(replace(substring(action FROM $$'(.*)'::regclass$$), $$''$$, $$'$$));

-- Returns whether the column's default is only a call of its sequence, which rowship.draw_key() can replace or has replaced.
-- The agent has the privileges of the table's owner.
CREATE OR REPLACE FUNCTION rowship.has_key_default(sequence regclass, relation regclass, column_name name) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_attribute JOIN pg_class t ON t.oid = attrelid JOIN pg_class s ON s.oid = sequence AND s.relowner = t.relowner
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attrelid = relation AND attname = column_name AND atttypid = ANY ('{int2,int4,int8}'::regtype[]) AND attgenerated = ''
    AND (attidentity <> '' OR pg_get_expr(adbin, adrelid) ~ '^(nextval|(rowship[.])?(draw|next)_key)[(][^()]*[)]$'));

CREATE OR REPLACE FUNCTION rowship.list_application_sequences() RETURNS TABLE (sequence regclass, sequence_name name)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT c.oid, relname FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
  WHERE relnamespace::regnamespace::text !~ '^(pg_|(rowship|rowship_shadow)$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e');
$$;

-- Returns the columns, also of local tables, that own a sequence or whose default calls it.
CREATE OR REPLACE FUNCTION rowship.list_sequence_links() RETURNS TABLE (sequence regclass, relation regclass, column_number int2, column_name name)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH candidate AS MATERIALIZED (SELECT * FROM rowship.list_application_sequences()),
  link (sequence, attrelid, attnum) AS (
    SELECT sequence, refobjid, refobjsubid FROM candidate JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = sequence AND deptype IN ('a', 'i')
    UNION
    SELECT sequence, adrelid, adnum FROM candidate JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = sequence
      JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid
    UNION
    -- The function of a default can draw from the sequence.
    SELECT sequence, adrelid, adnum FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid AND pronamespace <> 'rowship'::regnamespace
      JOIN candidate ON rowship.draws_from(p, sequence_name)
    UNION
    -- next_key() has replaced the default that named the sequence.
    SELECT sequence, attrelid, attnum
    FROM rowship.replicated_table t CROSS JOIN jsonb_each_text(restore_actions) JOIN pg_attribute ON attrelid = t.relation AND attname = key
      JOIN candidate ON sequence = rowship.find_restored_sequence(value)
    UNION
    -- A default that names its sequence as text has no dependency.
    SELECT sequence, adrelid, adnum FROM pg_attrdef JOIN candidate
      ON sequence_name = substring(rowship.format_nextval_default(adbin) FROM '([^''".]+)"?''::text[)]::regclass'))
  SELECT sequence, attrelid, a.attnum, attname FROM link JOIN pg_attribute a USING (attrelid, attnum);
$$;

-- Returns the columns of the tables that each sequence may feed. is_bound means that a link or Hibernate's naming shows it.
-- A null column stands for an insert trigger that names the sequence. mode is null if the sequence needs a declaration.
-- holds_range means that the column keeps all digits of a 64-bit value, if an integer column is widened.
CREATE OR REPLACE FUNCTION rowship.get_sequence_uses(tables regclass[])
RETURNS TABLE (sequence regclass, relation regclass, column_name name, is_bound boolean, holds_range boolean, mode text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH link AS MATERIALIZED (
    SELECT l.*, count(*) FILTER (WHERE NOT relispartition) OVER (PARTITION BY sequence) AS link_count
    FROM rowship.list_sequence_links() l JOIN pg_class c ON c.oid = relation),
  candidate AS MATERIALIZED (
    SELECT sequence, lower(sequence_name) AS name, seqincrement, sequence IN (SELECT sequence FROM link) AS is_linked,
      seqincrement > 0 AND NOT seqcycle AND seqmax IN (32767, 2147483647, 9223372036854775807) AS is_unbounded,
      coalesce(rowship.get_declared_mode(sequence), rowship.get_current_mode(sequence), h.mode) AS known_mode
    FROM rowship.list_application_sequences() JOIN pg_sequence ON seqrelid = sequence LEFT JOIN rowship.head_sequence h ON h.name = sequence::text),
  -- Local tables are included, because their sequences feed no other table.
  unique_column AS MATERIALIZED (
    SELECT attrelid::regclass AS relation, attname, lower(relname) AS table_name, attrelid = ANY (tables) AS is_replicated,
      (rowship.get_base_type(atttypid, atttypmod)).base_oid::regtype AS type, atthasdef OR attidentity <> '' AS has_default,
      bool_or(indisprimary AND indnkeyatts = 1) AS is_identifier,
      EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'f' AND attnum = ANY (conkey)) AS is_reference
    FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
    WHERE indisunique AND NOT relispartition AND relkind IN ('r', 'p') AND relnamespace::regnamespace::text !~ '^(pg_|(rowship|rowship_shadow)$)'
      AND (attrelid = ANY (tables) OR EXISTS (SELECT FROM candidate WHERE NOT is_linked))
    GROUP BY attrelid, attnum, attname, relname, atttypid, atttypmod, atthasdef, attidentity),
  conventional AS MATERIALIZED (
    SELECT s.sequence, u.* FROM unique_column u, unnest(ARRAY[lower(table_name || '_' || attname || '_seq'),
        CASE WHEN is_identifier THEN table_name || '_seq' END, CASE WHEN is_identifier THEN 'hibernate_sequence' END]) n (name)
      JOIN candidate s USING (name)
    WHERE NOT is_linked AND NOT is_reference AND type = ANY ('{int2,int4,int8}'::regtype[])
      AND CASE name WHEN 'hibernate_sequence' THEN table_name NOT IN ('databasechangeloglock', 'flyway_schema_history') AND (type = 'int8'::regtype OR NOT has_default)
        -- Despite a default, Hibernate draws from its own sequence, which has an increment of 50.
        WHEN table_name || '_seq' THEN NOT has_default OR seqincrement > 1 ELSE true END),
  -- If hibernate_sequence may feed a narrow key, no column's use is certain.
  shared AS (SELECT sequence FROM conventional JOIN candidate USING (sequence) WHERE name = 'hibernate_sequence' AND type <> 'int8'::regtype),
  bound (sequence, relation, column_name, holds_range, inferred_mode) AS MATERIALIZED (
    SELECT l.sequence, l.relation, attname, holds_range, CASE
      WHEN (l.relation, attname) NOT IN (SELECT relation, attname FROM unique_column) OR NOT holds_range THEN NULL
      WHEN link_count = 1 AND rowship.is_django_sequence(l.sequence) AND rowship.has_key_default(l.sequence, l.relation, attname)
        THEN CASE WHEN atttypid = 'int4'::regtype THEN '32-bit' ELSE 'default-only' END
      WHEN is_unbounded OR attidentity <> '' THEN 'ranged' END
    FROM link l JOIN candidate USING (sequence) JOIN pg_attribute ON attrelid = l.relation AND attnum = column_number, LATERAL (
      SELECT (rowship.get_base_type(atttypid, atttypmod)).base_oid = ANY ('{int2,int4,int8}'::regtype[]) OR atttypid = 'text'::regtype AND EXISTS (
        -- A cast or a prefix keeps all digits, unlike lpad or to_char.
        SELECT FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum
          AND rowship.format_nextval_default(adbin) ~ '^[(](''[^'']*''::text [|][|] [(]?)?nextval[(][^()]*[)][)](::text[)]?)?$')) h (holds_range)
    WHERE l.relation = ANY (tables)
    UNION ALL
    SELECT sequence, relation, attname, true, CASE WHEN is_unbounded THEN 'ranged' END FROM conventional JOIN candidate USING (sequence)
    WHERE is_replicated AND sequence NOT IN (TABLE shared)),
  -- A local table's sequence feeds other tables only if it is declared.
  unbound AS MATERIALIZED (
    SELECT *, CASE WHEN NOT is_linked THEN true WHEN known_mode = 'ranged' THEN rowship.is_declared_ranged(sequence) AND sequence NOT IN (
      SELECT sequence FROM link WHERE coalesce(pg_partition_root(relation), relation) IN (SELECT relation FROM rowship.replicated_table)) END AS is_free
    FROM candidate WHERE sequence NOT IN (SELECT sequence FROM bound)),
  possible (sequence, relation, column_name, holds_range) AS (
    SELECT sequence, relation, attname, type = 'int8'::regtype FROM unbound, unique_column JOIN pg_type t ON t.oid = type
    WHERE is_free AND is_replicated AND NOT is_reference AND typcategory IN ('N', 'S') AND CASE
      WHEN known_mode IS NOT NULL THEN true
      WHEN sequence IN (TABLE shared) THEN (sequence, relation, attname) IN (SELECT sequence, relation, attname FROM conventional)
      ELSE sequence NOT IN (SELECT sequence FROM conventional) AND (NOT has_default OR starts_with(name, table_name || '_')) END
    UNION
    SELECT sequence, tgrelid, NULL, tgrelid IN (SELECT relation FROM unique_column WHERE type = 'int8'::regtype)
    FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid AND pronamespace <> 'rowship'::regnamespace JOIN unbound ON rowship.draws_from(p, name::name)
    -- The bits of tgtype are 1 for ROW, 2 for BEFORE and 4 for INSERT.
    WHERE tgrelid = ANY (tables) AND tgtype & 7 = 7)
  SELECT sequence, relation, column_name, true, holds_range, coalesce(known_mode, max(inferred_mode) OVER (PARTITION BY sequence))
  FROM bound JOIN candidate USING (sequence)
  UNION ALL
  SELECT sequence, relation, column_name, false, holds_range AND sequence NOT IN (TABLE shared), known_mode FROM possible JOIN candidate USING (sequence);
$$;

-- Returns the table that an inherited column comes from, once the fixes for the tables have ended their inheritance.
-- Only there can its type be changed.
CREATE OR REPLACE FUNCTION rowship.get_column_root(tables regclass[], relation oid, column_name name) RETURNS regclass LANGUAGE sql STABLE AS $$
  WITH RECURSIVE ancestor (oid, depth) AS (
    SELECT relation, 0
    UNION ALL
    SELECT inhparent, depth + 1 FROM ancestor JOIN pg_inherits ON inhrelid = oid JOIN pg_attribute ON attrelid = inhparent AND attname = column_name
    WHERE NOT (ARRAY[inhrelid, inhparent]::regclass[] && tables AND rowship.format_inheritance_fix(inhrelid, inhparent) IS NOT NULL))
  SELECT oid FROM ancestor ORDER BY depth DESC LIMIT 1;
$$;

-- Returns the columns that hold 64-bit keys once the tables replicate: generated keys, and all that references them.
CREATE OR REPLACE FUNCTION rowship.get_global_key_columns(tables regclass[])
RETURNS TABLE (relation regclass, column_name name, source text) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  -- The fix script declares a sequence without a mode as ranged.
  WITH RECURSIVE use AS MATERIALIZED (SELECT * FROM rowship.get_sequence_uses(tables)),
  assigned AS (SELECT * FROM use WHERE mode IN ('ranged', 'default-only') OR mode IS NULL AND is_bound AND holds_range),
  reference AS MATERIALIZED (
    SELECT rowship.get_column_root(tables, conrelid, c.attname) AS child, c.attname AS child_column,
      rowship.get_column_root(tables, confrelid, p.attname) AS parent, p.attname AS parent_column
    FROM pg_constraint CROSS JOIN unnest(conkey, confkey) pair (child_number, parent_number)
      JOIN pg_attribute c ON c.attrelid = conrelid AND c.attnum = child_number
      JOIN pg_attribute p ON p.attrelid = confrelid AND p.attnum = parent_number
    WHERE contype = 'f' AND conparentid = 0),
  key_column (relation, column_name, source) AS (
    SELECT rowship.get_column_root(tables, attrelid, attname), attname, NULL::text COLLATE "C" FROM (
      SELECT attrelid, attname FROM unnest(tables) t, rowship.get_unique_serial_columns(t)
      UNION SELECT relation, column_name FROM assigned WHERE is_bound
      UNION SELECT attrelid, attname FROM assigned JOIN pg_depend ON (classid, objid, deptype) = ('pg_class'::regclass, sequence, 'i')
        JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) WHERE NOT is_bound
      UNION SELECT attrelid, attname FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
        WHERE refobjid IN (SELECT sequence FROM assigned) OR refobjid IN ('rowship.next_key'::regproc, to_regproc('rowship.draw_key')) AND adrelid = ANY (tables)
      UNION SELECT attrelid, attname FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        JOIN pg_index ON indrelid = adrelid AND indisunique AND adnum = ANY (indkey)
        WHERE adrelid = ANY (tables) AND rowship.format_nextval_default(adbin) ~ '^nextval\('
      EXCEPT SELECT relation, column_name FROM use WHERE mode = '32-bit' AND is_bound) generated
    UNION
    SELECT child, child_column, format('%s.%I', parent, parent_column)
    FROM key_column JOIN reference ON parent = relation AND parent_column = column_name)
  SELECT relation, column_name, min(source) FROM key_column GROUP BY 1, 2;
$$;
