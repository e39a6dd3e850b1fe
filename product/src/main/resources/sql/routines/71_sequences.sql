-- Keeps the application's own sequences from giving the same key at two offices.

CREATE OR REPLACE FUNCTION rowship.is_application_object(catalog regclass, object_oid oid, namespace regnamespace) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT namespace::text !~ '^(pg_|(information_schema|rowship|rowship_shadow)$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = object_oid AND deptype IN ('e', 'i'));
$$;

-- An office's range has its ID above bit 51, like rowship.next_key(), and 2^44 counters below those of that function.
CREATE OR REPLACE FUNCTION rowship.has_office_range(s pg_sequence) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN s.seqmin > 0 AND s.seqmin % (1::int8 << 51) = 0 AND s.seqmax = s.seqmin | ((1::int8 << 44) - 1);

CREATE OR REPLACE FUNCTION rowship.is_local_sequence(sequence regclass) RETURNS boolean LANGUAGE sql STABLE
RETURN (obj_description(sequence, 'pg_class') ~ 'rowship: local') IS TRUE;

CREATE OR REPLACE FUNCTION rowship.draws_from(p pg_proc, sequence_name name) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT body ~ 'nextval' AND strpos(replace(body, '"', ''), lower(sequence_name) || '''') > 0
  FROM lower(coalesce(pg_get_function_sqlbody(p.oid), p.prosrc)) body;
$$;

-- Returns whether each unique index of the column has another column that can keep the offices' numbers apart,
-- as in (depot, number). A date cannot.
CREATE OR REPLACE FUNCTION rowship.is_qualified_number(relation oid, column_number int2) RETURNS boolean LANGUAGE sql STABLE
RETURN (SELECT bool_and(EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = relation AND attnum = ANY (indkey[:indnkeyatts - 1]) AND attnum <> column_number AND typcategory <> 'D'))
  FROM pg_index WHERE indrelid = relation AND indisunique AND column_number = ANY (indkey));

-- Returns the text of a default that calls nextval, or else null. With a relation, pg_get_expr would wait for its lock.
CREATE OR REPLACE FUNCTION rowship.format_nextval_default(expression pg_node_tree) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN CASE WHEN expression::text ~ (':funcid ' || 'nextval'::regproc::oid || ' ') THEN pg_get_expr(expression, 0) END;

-- Returns the sequences that may feed a unique column of the tables. A sequence that no column names is matched
-- mostly with the columns that have no default. is_assignable means that it gets this office's range. is_bound means that
-- a dependency, a trigger or a conventional name shows its use. omits_ranged skips the sequences that have a range.
CREATE OR REPLACE FUNCTION rowship.get_key_sequences(tables regclass[], omits_ranged boolean DEFAULT false)
RETURNS TABLE (sequence regclass, relation regclass, column_name name, is_assignable boolean, is_bound boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  WITH unique_column AS MATERIALIZED (
    SELECT attrelid, attnum, attname, relname, base_oid::regtype AS type,
      NOT atthasdef AND attidentity = '' AS lacks_default,
      bool_or(indnkeyatts = 1 OR attname IN ('id', relname || '_id')) AS is_identifier
    FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey),
      rowship.get_base_type(atttypid, atttypmod)
    WHERE indrelid = ANY (tables) AND indisunique
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'f' AND attnum = ANY (conkey))
    GROUP BY 1, 2, 3, 4, 5, atthasdef, attidentity
    UNION
    -- The application's own key, in a table that has no primary key but the added one.
    SELECT attrelid, attnum, attname, relname, atttypid::regtype, false, true FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE attrelid = ANY (tables) AND atthasdef AND attname IN ('id', relname || '_id') AND NOT EXISTS (
      SELECT FROM pg_index JOIN pg_attribute k ON k.attrelid = indrelid AND k.attnum = indkey[0]
      WHERE indrelid = c.oid AND indisprimary AND k.attname <> 'row_id')),
  candidate AS MATERIALIZED (
    SELECT c.oid, relname, seqincrement, seqincrement > 0 AND NOT seqcycle AND pg_has_role(relowner, 'USAGE')
      AND (seqmax IN (32767, 2147483647, 9223372036854775807) OR rowship.has_office_range(s)) AS is_unbounded
    FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid WHERE rowship.is_application_object('pg_class', c.oid, relnamespace)
      AND NOT rowship.is_local_sequence(c.oid) AND NOT (omits_ranged AND rowship.has_office_range(s))),
  link (oid, attrelid, attnum) AS MATERIALIZED (
    SELECT objid, refobjid, refobjsubid FROM candidate JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = oid AND deptype = 'a'
    UNION
    SELECT refobjid, adrelid, adnum FROM candidate s JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = s.oid
      JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid
    UNION
    -- The function of a default can draw from the sequence.
    SELECT s.oid, adrelid, adnum FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid AND pronamespace <> 'rowship'::regnamespace
      JOIN candidate s ON rowship.draws_from(p, s.relname)
    UNION
    -- next_key() has replaced the default that named the sequence.
    SELECT s.oid, attrelid, attnum
    FROM rowship.replicated_table t CROSS JOIN jsonb_each_text(restore_actions) JOIN pg_attribute ON attrelid = t.relation AND attname = key
      JOIN candidate s ON s.oid = to_regclass(substring(value FROM '''(.*)''::regclass'))
    UNION
    -- A default that names its sequence as text has no dependency.
    SELECT s.oid, adrelid, adnum FROM pg_attrdef JOIN candidate s
      ON relname = substring(rowship.format_nextval_default(adbin) FROM '([^''".]+)"?''::text\)::regclass')),
  trigger_link (oid, relation, column_name) AS MATERIALIZED (
    SELECT s.oid, tgrelid, rowship.find_assigned_columns(prosrc, s.relname)
    FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid AND pronamespace <> 'rowship'::regnamespace
      JOIN candidate s ON strpos(lower(prosrc), lower(s.relname)) > 0
    WHERE tgrelid = ANY (tables) AND tgtype & 7 = 7),
  unlinked AS (
    SELECT s.oid, attrelid, attname, type, is_unbounded, is_bound, is_named,
      NOT is_identifier AND lower(s.relname) = lower(u.relname || '_seq') AND rowship.is_qualified_number(attrelid, attnum) AS is_local_number
    FROM candidate s, unique_column u,
    LATERAL (SELECT (s.oid, attrelid, lower(attname)) IN (TABLE trigger_link)) a (is_assigned), LATERAL (
      SELECT is_assigned OR lower(s.relname) = lower(u.relname || '_' || attname || '_seq')
        -- Of a composite key, only a number that is its identifier or its only one.
        OR lower(s.relname) = lower(u.relname || '_seq') AND (is_identifier OR type = ANY ('{int2,int4,int8}'::regtype[]) AND NOT EXISTS (
          SELECT FROM unique_column o WHERE o.attrelid = u.attrelid AND o.attnum <> u.attnum AND o.type = ANY ('{int2,int4,int8}'::regtype[])))) b (is_bound),
    LATERAL (SELECT is_bound OR starts_with(s.relname, u.relname || '_') OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid = attrelid AND tgtype & 7 = 7 AND strpos(prosrc, s.relname) > 0 AND strpos(lower(prosrc), 'new.' || attname) > 0)) n (is_named)
    -- Despite a default, Hibernate draws from its own sequence, which by default has an increment of 50, and so can a trigger.
    WHERE (lacks_default OR is_identifier AND type = 'int8'::regtype AND (is_assigned
        OR lower(s.relname) IN (lower(u.relname || '_' || attname || '_seq'), 'hibernate_sequence')
        OR lower(s.relname) = lower(u.relname || '_seq') AND seqincrement > 1))
      AND (SELECT typcategory IN ('N', 'S') FROM pg_type t WHERE t.oid = type) AND s.oid NOT IN (SELECT oid FROM link)
      AND (is_bound OR is_identifier AND (s.relname = 'hibernate_sequence'
        -- Triggers can show both another use of the sequence and another source of the column.
        OR (s.oid NOT IN (SELECT oid FROM trigger_link) OR (attrelid, lower(attname)) NOT IN (SELECT relation, column_name FROM trigger_link))
          AND (is_named OR rowship.is_qualified_number(attrelid, attnum) IS NOT TRUE
            OR lower(s.relname) ~ '(^|_)(id|generator)(_|$)' OR strpos(lower(s.relname), regexp_replace(lower(u.relname), '(?<=.)s$', '')) > 0))))
  SELECT oid, attrelid, attname, is_unbounded AND (type = ANY ('{int2,int4,int8}'::regtype[]) OR type = 'text'::regtype AND EXISTS (
    -- A cast or a prefix keeps all digits, unlike lpad or to_char.
    SELECT FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum
      AND rowship.format_nextval_default(adbin) ~ '^\((''[^'']*''::text \|\| \(?)?nextval\([^()]*\)\)(::text\)?)?$')), true
  FROM candidate JOIN link USING (oid) JOIN unique_column USING (attrelid, attnum)
  UNION ALL
  SELECT oid, attrelid, attname, is_unbounded AND CASE WHEN is_named THEN type = ANY ('{int2,int4,int8}'::regtype[])
    ELSE type = 'int8'::regtype AND NOT bool_or(type = ANY ('{int2,int4}'::regtype[])) OVER (PARTITION BY oid) END,
    is_bound
  FROM unlinked WHERE is_named AND NOT is_local_number OR oid NOT IN (SELECT oid FROM unlinked WHERE is_named
    -- An AFTER trigger that names none of the tables numbers local rows.
    UNION SELECT s.oid FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid AND pronamespace <> 'rowship'::regnamespace
      JOIN candidate s ON rowship.draws_from(p, s.relname)
    WHERE NOT tgisinternal AND tgtype & 2 = 0
      AND NOT EXISTS (SELECT FROM unique_column u WHERE lower(u.relname) = ANY (regexp_split_to_array(lower(prosrc), '\W+'))));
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
  WITH RECURSIVE assigned AS (SELECT * FROM rowship.get_key_sequences(tables) WHERE is_assignable),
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
      UNION SELECT relation, column_name FROM assigned
      UNION SELECT attrelid, attname FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
        WHERE refobjid IN (SELECT sequence FROM assigned) OR refobjid = 'rowship.next_key'::regproc AND adrelid = ANY (tables)
      UNION SELECT attrelid, attname FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        JOIN pg_index ON indrelid = adrelid AND indisunique AND adnum = ANY (indkey)
        WHERE adrelid = ANY (tables) AND rowship.format_nextval_default(adbin) ~ '^nextval\(') generated
    UNION
    SELECT child, child_column, format('%s.%I', parent, parent_column)
    FROM key_column JOIN reference ON parent = relation AND parent_column = column_name)
  SELECT relation, column_name, min(source) FROM key_column GROUP BY 1, 2;
$$;
