-- What set-up, "table add" and "doctor" report about a set of tables. Unlike the problems of a single table, these
-- do not stop an office that already has them. fix is null if it takes a decision.

CREATE OR REPLACE FUNCTION rowship.get_oid_columns(tables regclass[]) RETURNS SETOF pg_attribute LANGUAGE sql STABLE AS $$
  SELECT a FROM pg_attribute a, rowship.get_base_type(atttypid, atttypmod) JOIN pg_type t ON t.oid = base_oid
  WHERE attrelid = ANY (tables) AND attnum > 0 AND (atttypid IN ('oid'::regtype, 'oid[]'::regtype) OR atttypid >= 16384)
    AND 'oid'::regtype IN (t.oid, (rowship.get_base_type(typelem, -1)).base_oid);
$$;

-- Names the application's objects that make PostgreSQL refuse to change a column's type, or returns null.
CREATE OR REPLACE FUNCTION rowship.describe_column_dependents(relation regclass, column_name name) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT string_agg(DISTINCT CASE WHEN rulename = '_RETURN' THEN pg_describe_object(refclassid, ev_class, 0) ELSE pg_describe_object(classid, objid, 0) END, ' and ')
  FROM rowship.get_table_tree(relation) member JOIN pg_attribute ON attrelid = member AND attname = column_name
    JOIN pg_depend ON (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
    LEFT JOIN pg_rewrite r ON (classid, objid) = (r.tableoid, r.oid) LEFT JOIN pg_trigger g ON (classid, objid) = (g.tableoid, g.oid)
  WHERE classid = ANY ('{pg_rewrite,pg_trigger,pg_policy,pg_proc}'::regclass[])
    AND (g.oid IS NULL OR tgparentid = 0 AND tgfoid::regproc::text !~ '^rowship[.]|[.]lo_manage$');
$$;

-- Returns the columns whose type must change. Their fixes run while the objects that depend on them are dropped.
CREATE OR REPLACE FUNCTION rowship.find_column_obstacles(tables regclass[])
RETURNS TABLE (message text, fix text, relation regclass, column_name name) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH obstacle (relation, column_name, cause, statement) AS (
    SELECT relation, column_name, CASE WHEN source IS NULL
        THEN format('draws the column %I from a sequence, which gives 64-bit values unless it has the comment ''rowship: 32-bit''', column_name)
        ELSE format('has the column %I, which is too narrow for the 64-bit keys of %s', column_name, source) END,
      format('ALTER TABLE %s ALTER %I TYPE bigint', relation, column_name)
    FROM rowship.get_global_key_columns(tables) JOIN pg_attribute ON attrelid = relation AND attname = column_name
    WHERE (rowship.get_base_type(atttypid, atttypmod)).base_oid IN ('int2'::regtype, 'int4'::regtype)
    UNION ALL
    SELECT attrelid, attname, format('has the column %I of type %s, but an OID names another large object at each office (use bigint for plain numbers)', attname, atttypid::regtype),
      CASE WHEN typcategory <> 'A' THEN concat(
        (SELECT string_agg(format('DROP TRIGGER IF EXISTS %I ON %s; ', tgname, tgrelid::regclass), '') FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
          WHERE tgrelid = attrelid AND proname = 'lo_manage'),
        format('ALTER TABLE %s ALTER %I DROP DEFAULT, ALTER %2$I TYPE bytea USING lo_get(%2$I)', attrelid::regclass, attname)) END
    FROM rowship.get_oid_columns(tables) JOIN pg_type t ON t.oid = atttypid)
  SELECT format('table %s %s; %s', relation, cause, coalesce(blocker,
      'drop ' || rowship.describe_column_dependents(relation, column_name) || ', run ' || statement || ', and create what you dropped again, as --fix-script does',
      'run ' || statement, 'store the contents as bytea')),
    CASE WHEN blocker IS NULL THEN statement || ';' END, relation, column_name
  FROM obstacle LEFT JOIN LATERAL (
    SELECT 'it is part of a partition key, so create the table again with the new type'
    FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs)
    WHERE partrelid IN (SELECT rowship.get_table_tree(relation)) AND attname = column_name
    UNION ALL
    SELECT format('drop the generated column %I, run %s, and add that column again', g.attname, statement)
    FROM pg_attribute a JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = a.attrelid AND refobjsubid = a.attnum
      JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid AND adnum <> a.attnum
      JOIN pg_attribute g ON g.attrelid = adrelid AND g.attnum = adnum
    WHERE a.attrelid = relation AND a.attname = column_name LIMIT 1) b (blocker) ON true
  UNION ALL
  SELECT r.message, NULL, relation, r.column_name FROM unnest(tables) relation, rowship.find_unstable_references(relation) r;
$$;

CREATE OR REPLACE FUNCTION rowship.find_table_obstacles(tables regclass[]) RETURNS TABLE (message text, fix text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE member AS (SELECT relation, rowship.get_table_tree(relation) AS part FROM unnest(tables) relation),
  cascade AS (
    SELECT k AS foreign_key, conrelid, confrelid FROM pg_constraint k
    WHERE contype = 'f' AND conparentid = 0 AND (confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))
      AND conrelid NOT IN (SELECT part FROM member)),
  reached (first, part) AS (
    SELECT conrelid, conrelid FROM cascade JOIN member ON part = confrelid
    UNION SELECT first, conrelid FROM cascade JOIN reached ON part = confrelid)
  SELECT format('the foreign key %I on %s cascades from the replicated table %s, but only at the office that makes the change; '
      'replicate both tables (add %s), or add a trigger that performs the action for applied changes, as --fix-script does', (foreign_key).conname, conrelid::regclass, relation,
      (SELECT string_agg(DISTINCT coalesce(pg_partition_root(r.part), r.part)::text, ', ') FROM reached r WHERE first = conrelid)),
    rowship.format_cascade_trigger(foreign_key)
  FROM cascade JOIN member ON part = confrelid WHERE NOT rowship.has_cascade_trigger(foreign_key)
  UNION ALL
  SELECT format('the foreign key %I on %s continues such a cascade from %s', (foreign_key).conname, conrelid::regclass, confrelid::regclass),
    rowship.format_cascade_trigger(foreign_key)
  FROM cascade WHERE confrelid IN (SELECT part FROM reached) AND NOT rowship.has_cascade_trigger(foreign_key)
  UNION ALL
  SELECT * FROM rowship.find_outdated_cascades()
  UNION ALL
  SELECT format('table %s may have rows that other offices would reject; run %s', relation, statement), statement || ';'
  FROM unnest(tables) relation, rowship.get_unvalidated_constraints(relation), format('ALTER %s VALIDATE CONSTRAINT %I',
    CASE WHEN contypid = 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END, conname) statement
  UNION ALL
  SELECT format('table %s has the column %I, and Rowship adds one of that name; run %s', attrelid::regclass, attname, statement), statement || ';'
  FROM pg_attribute, format('ALTER TABLE %s RENAME %I TO %I', attrelid::regclass, attname, 'own' || attname) statement
  WHERE attrelid = ANY (tables) AND attname = ANY (${stamp_column_names}) AND attrelid NOT IN (SELECT relation FROM rowship.replicated_table)
  UNION ALL
  SELECT format('table %s is typed, so it cannot get the stamp columns; run ALTER TABLE %1$s NOT OF', oid::regclass), format('ALTER TABLE %s NOT OF;', oid::regclass)
  FROM pg_class WHERE oid = ANY (tables) AND reloftype <> 0
  UNION ALL
  SELECT format('table %s belongs to the extension %I, so a dump omits its stamp columns and cannot restore its rows; '
    'replicate a table of your own instead', part, extname), NULL
  FROM member JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = part AND deptype = 'e' JOIN pg_extension x ON x.oid = refobjid
  UNION ALL
  SELECT format('table %s cannot get the stamp columns, because the column %s.%I stores its row type; give that column a type of its own',
    typrelid::regclass, attrelid::regclass, attname), NULL
  FROM pg_type t JOIN pg_attribute ON atttypid >= 16384 AND atttypid IN (t.oid, typarray) JOIN pg_class c ON c.oid = attrelid AND relkind IN ('r', 'p', 'm')
  WHERE typrelid = ANY (tables) AND typrelid NOT IN (SELECT relation FROM rowship.replicated_table)
  UNION ALL
  SELECT DISTINCT format('table %s is written by the subscription %I, whose changes are not captured and stay at this office; '
    'subscribe to a local table and copy its rows with ordinary SQL', relation, subname), NULL
  FROM member JOIN pg_subscription_rel ON srrelid = part JOIN pg_subscription s ON s.oid = srsubid;
$$;

-- Returns the statement that adds a mode to the comment of the sequence.
CREATE OR REPLACE FUNCTION rowship.format_declaration(sequence regclass, mode text) RETURNS text LANGUAGE sql STABLE
RETURN format('COMMENT ON SEQUENCE %s IS %L', sequence,
  concat_ws(' ', nullif(regexp_replace(obj_description(sequence, 'pg_class'), ' ?rowship: [a-z0-9-]*', ''), ''), 'rowship: ' || mode));

-- Returns the sequences that would give the same value at two offices. With is_bound_only, it omits those that no column or trigger names.
CREATE OR REPLACE FUNCTION rowship.find_sequence_obstacles(tables regclass[], is_bound_only boolean) RETURNS TABLE (message text, fix text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  WITH use AS MATERIALIZED (
    SELECT *, CASE WHEN column_name IS NULL THEN 'a trigger of ' || relation ELSE format('%s.%I', relation, column_name) END AS target
    FROM rowship.get_sequence_uses(tables))
  SELECT format('the sequence %s %s %s, and gives the same values at each office; run %s%s, or %s if equal values are harmless', sequence,
      CASE WHEN is_bound THEN 'feeds' ELSE 'may feed' END, targets, rowship.format_declaration(sequence, 'ranged'),
      CASE WHEN holds_range THEN ' for a range of 64-bit values at each office' ELSE ' once each column that it feeds holds 19 digits' END,
      rowship.format_declaration(sequence, 'local')),
    CASE WHEN holds_range THEN format(E'-- Write "local" instead if the offices may give equal values.\n%s;', rowship.format_declaration(sequence, 'ranged')) END
  FROM (SELECT sequence, array_to_string((array_agg(target ORDER BY relation IN (SELECT relation FROM rowship.replicated_table), target))[:5], ', ')
        || CASE WHEN count(*) > 5 THEN format(' and %s more', count(*) - 5) ELSE '' END,
      bool_or(is_bound), CASE WHEN bool_or(is_bound) THEN bool_and(holds_range) ELSE bool_or(holds_range) END
    FROM use WHERE mode IS NULL AND (is_bound OR column_name IS NULL OR NOT is_bound_only) GROUP BY sequence) undeclared (sequence, targets, is_bound, holds_range)
  UNION ALL
  SELECT format('the sequence %s is %s, so nextval fails, but it must feed %s; run %s', sequence, mode, target, rowship.format_declaration(sequence, 'ranged')), NULL
  FROM use WHERE mode IN ('default-only', '32-bit') AND CASE WHEN is_bound THEN NOT rowship.has_key_default(sequence, relation, column_name)
    OR NOT EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = relation AND indisunique AND attname = column_name)
    ELSE column_name IS NULL END
  UNION ALL
  -- Format 3 refuses an integer key, and ignores a declaration of a range.
  SELECT DISTINCT format('the sequence %s needs the mode %s, which the offices %s cannot give it; upgrade them first', sequence, mode, array_to_string(outdated, ', ')), NULL
  FROM use LEFT JOIN pg_attribute ON attrelid = relation AND attname = column_name, rowship.get_outdated_offices(4) outdated
  WHERE outdated <> '{}' AND relation NOT IN (SELECT relation FROM rowship.replicated_table) AND rowship.get_current_mode(sequence) IS NULL
    AND (mode = '32-bit' AND is_bound AND atttypid = 'int4'::regtype OR rowship.get_declared_mode(sequence) = 'ranged')
  UNION ALL
  SELECT DISTINCT format('table %s computes the unique column %I from a sequence, so offices would use the same values; use rowship.next_key() in its default',
      adrelid::regclass, attname),
    CASE WHEN atttypid = ANY ('{int2,int4,int8}'::regtype[]) THEN format('ALTER TABLE %s ALTER %I SET DEFAULT nextval(', adrelid::regclass, attname)
      || substring(expression FROM '^nextval\(\((''[^'']*'')::text\)::regclass\)$') || ');' END
  FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    JOIN pg_index ON indrelid = adrelid AND indisunique AND indnkeyatts = 1 AND indkey[0] = adnum, pg_get_expr(adbin, adrelid) expression
  WHERE adrelid = ANY (tables) AND expression ~ '\mnextval\(' AND expression !~ '\m(rowship\.|current_setting\()'
    AND adnum NOT IN (SELECT attnum FROM rowship.get_unique_serial_columns(adrelid))
    AND (atttypid <> 'text'::regtype OR (adrelid, attname) NOT IN (SELECT relation, column_name FROM use WHERE is_bound AND (holds_range OR mode = 'ranged')));
$$;

-- Names the functions that may break. Their bodies are searched for words, so an operator has to read them.
CREATE OR REPLACE FUNCTION rowship.find_function_warnings(tables regclass[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  WITH routine AS MATERIALIZED (
    SELECT p.oid, prorettype, body, pg_get_function_arguments(p.oid) || ' ' || coalesce(pg_get_function_result(p.oid), '') AS signature
    FROM pg_proc p, lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc)) body
    WHERE p.oid >= 16384 AND prokind IN ('f', 'p') AND rowship.is_application_object('pg_proc', p.oid, pronamespace)),
  word AS MATERIALIZED (SELECT DISTINCT oid, regexp_split_to_table(body, '\W+') AS word FROM routine),
  usage (oid, relation) AS MATERIALIZED (
    SELECT w.oid, c.oid::regclass FROM word w JOIN pg_class c ON lower(relname) = word AND relkind IN ('r', 'p')
    UNION SELECT tgfoid, tgrelid FROM pg_trigger WHERE NOT tgisinternal),
  finding (oid, cause) AS (
    SELECT r.oid, format('returns the row type of %s, which has the stamp columns, from a column list', c.oid::regclass)
    FROM routine r JOIN pg_class c ON reltype = prorettype WHERE c.oid = ANY (tables) AND body !~ '^\s*(select\s+(\w+\.)?\*|table)\s[^(;]*;?\s*$'
    UNION
    SELECT oid, format('copies whole rows of %s, which have the stamp columns', relation) FROM routine JOIN usage USING (oid)
    WHERE relation = ANY (tables) AND body ~ '\m(insert|union)\M[^;]*(select\s+|\.)\*|(select\s+|\.)\*[^;]*\munion\M|return\s+query\s+select\s+(\w+\.)?\*'
      OR relation = ANY (tables) AND body ~ '^\s*select\s+(\w+\.)?\*' AND prorettype <> (SELECT reltype FROM pg_class c WHERE c.oid = relation)
    UNION
    SELECT oid, format('may hold the 64-bit key %s.%I in a narrower integer', relation, column_name)
    FROM routine JOIN usage USING (oid) JOIN rowship.get_global_key_columns(tables) USING (relation) JOIN word USING (oid)
    WHERE word = lower(column_name) AND signature || ' ' || body ~ '\m(integer|int|int4|smallint|int2)\M'
    UNION
    SELECT oid, format('uses the sequence %s, %s', sequence, CASE mode WHEN 'ranged' THEN 'whose values get 16 to 19 digits' ELSE 'on which nextval fails' END)
    FROM rowship.get_sequence_uses(tables), LATERAL (SELECT lower(relname) FROM pg_class WHERE oid = sequence) s (word) JOIN word USING (word)
    WHERE mode <> 'local'
    UNION
    -- A parsed body has its columns in a USING list, which find_stamp_joins checks.
    SELECT oid, format('has a NATURAL JOIN, which also compares the stamp columns of %s; use JOIN ... USING', string_agg(relation::text, ' and ' ORDER BY relation::text))
    FROM routine JOIN usage USING (oid) WHERE body ~ '\mnatural\s+(\w+\s+){0,2}join\M' AND relation = ANY (tables) GROUP BY oid
    UNION
    SELECT oid, format('uses %s, whose queries omit a child table after NO INHERIT', relation)
    FROM usage JOIN pg_inherits ON inhparent = relation WHERE ARRAY[inhrelid, inhparent]::regclass[] && tables AND pg_partition_root(inhrelid) IS NULL)
  SELECT format('check the function %s: it %s', oid::regprocedure, string_agg(cause, ', and ' ORDER BY cause)) FROM finding GROUP BY oid;
$$;

-- Returns the narrow columns without a foreign key that are named after a 64-bit key, like staff_id or manager_staff_id.
-- They are warnings, but the script widens them, which is harmless if they hold other numbers.
CREATE OR REPLACE FUNCTION rowship.find_implied_references(tables regclass[])
RETURNS TABLE (message text, fix text, relation regclass, column_name name) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH key_column AS (SELECT * FROM rowship.get_global_key_columns(tables)),
  narrow AS MATERIALIZED (
    SELECT attrelid::regclass, attnum, attname, array_to_string(words[first_word:], '_') AS suffix
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid AND relkind IN ('r', 'p'),
      string_to_array(attname, '_') words, generate_subscripts(words, 1) first_word
    WHERE atttypid IN ('int2'::regtype, 'int4'::regtype) AND attinhcount = 0 AND attname <> ALL (${stamp_column_names})
      AND rowship.is_application_object('pg_class', c.oid, relnamespace) AND (c.oid, attname) NOT IN (SELECT relation, column_name FROM key_column))
  SELECT format('the column %s.%I has no foreign key, and is too narrow if it holds the 64-bit keys of %s', attrelid, attname, k.relation),
    -- A partition key and the input of a generated column cannot change their type.
    CASE WHEN attrelid = ANY (tables) AND NOT EXISTS (
        SELECT FROM rowship.get_table_tree(attrelid) part JOIN pg_attribute a ON a.attrelid = part AND a.attname = n.attname
          JOIN pg_depend ON (classid, objid, objsubid, deptype) = ('pg_class'::regclass, part, a.attnum, 'i')
        UNION ALL
        SELECT FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid AND adnum <> attnum
        WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum))
      THEN format('ALTER TABLE %s ALTER %I TYPE bigint;', attrelid, attname) END, attrelid, attname
  FROM key_column k JOIN pg_class p ON p.oid = k.relation
    JOIN narrow n ON suffix = CASE WHEN starts_with(k.column_name, p.relname) THEN k.column_name::text ELSE p.relname || '_' || k.column_name END
  WHERE k.source IS NULL;
$$;

-- Names the views and parsed functions that were created with a NATURAL JOIN after their tables got the stamp columns.
CREATE OR REPLACE FUNCTION rowship.find_stamp_joins(tables regclass[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT DISTINCT format('%s joins tables by their stamp columns, as a NATURAL JOIN does, and so finds no rows; create it again with JOIN ... USING',
    coalesce('the view ' || ev_class::regclass, 'the function ' || p.oid::regprocedure))
  FROM pg_attribute JOIN pg_depend ON (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
    LEFT JOIN pg_rewrite r ON (classid, objid) = (r.tableoid, r.oid) LEFT JOIN pg_proc p ON (classid, objid) = (p.tableoid, p.oid)
  WHERE attrelid = ANY (tables) AND attname = '_origin_counter' AND coalesce(ev_action, prosqlbody)::text ~ ':usingClause [(][^)]*"_origin_counter"';
$$;

-- Names the unique columns of referenced tables that PostgreSQL treats as keys, though no foreign key references them.
-- With the stamp trigger, it locks a row by the UPDATE's SET list instead of by the changed values.
CREATE OR REPLACE FUNCTION rowship.find_key_lock_columns(tables regclass[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT DISTINCT format('%s.%I', indrelid::regclass, attname)
  FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])
  WHERE indrelid = ANY (tables) AND indisunique AND NOT indisprimary AND indpred IS NULL AND indexprs IS NULL
    AND indrelid IN (SELECT confrelid FROM pg_constraint WHERE contype = 'f')
    AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND confrelid = indrelid AND attnum = ANY (confkey));
$$;

CREATE OR REPLACE FUNCTION rowship.find_warnings(tables regclass[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT rowship.find_function_warnings(tables)
  UNION
  SELECT format('the column %s.%I may be the counter of an optimistic lock, which two offices can raise to the same value, so a stale save '
      'can pass after a conflict; lock by a timestamp or by all columns, or protect the table with tokens', relation, name)
  FROM unnest(tables) relation, rowship.list_lock_counters(relation) name WHERE relation NOT IN (SELECT t.relation FROM rowship.replicated_table t)
  UNION
  SELECT rowship.find_stamp_joins(tables)
  UNION
  SELECT format('the constraint %I on %s is not immutable; a stored row that comes to violate it can fail the restore of a dump, '
    'so check such a rule in an ordinary trigger, or declare its functions IMMUTABLE if they are', conname, conrelid::regclass)
  FROM pg_constraint k WHERE contype = 'c' AND coninhcount = 0 AND coalesce(pg_partition_root(conrelid), conrelid) = ANY (tables)
    AND conname !~ 'rowship' AND NOT rowship.is_relaxed_check(k, 'check|not_null') AND NOT rowship.is_immutable_expression(conbin::text)
  UNION
  SELECT format('the keys in %s exceed JavaScript''s safe integers (2^53) at each office with an ID above 3; '
      'pass them to JavaScript as strings, or declare their sequences ''rowship: 32-bit''',
    string_agg(format('%s.%I', relation, column_name), ', ' ORDER BY relation::text, column_name))
  FROM rowship.get_global_key_columns(tables) JOIN pg_attribute ON attrelid = relation AND attname = column_name JOIN pg_type t ON t.oid = atttypid
  WHERE source IS NULL AND typcategory = 'N' AND relation = ANY (tables) AND relation NOT IN (SELECT relation FROM rowship.replicated_table) HAVING count(*) > 0
  UNION
  SELECT format('an UPDATE that assigns %s waits for open inserts of the row''s children and can deadlock with them, also if the value is unchanged; '
    'assign only changed columns, or give its unique index the predicate IS NOT NULL', string_agg(key_column, ' or ' ORDER BY key_column))
  FROM rowship.find_key_lock_columns(tables) key_column HAVING count(*) > 0
  UNION
  SELECT format('the sequence %s has the name that Hibernate uses for %s, so each office gets its own range of 64-bit values; if it feeds no replicated key, run %s',
    sequence, string_agg(format('%s.%I', relation, column_name), ', ' ORDER BY relation::text, column_name), rowship.format_declaration(sequence, 'local'))
  FROM rowship.get_sequence_uses(tables)
  WHERE is_bound AND mode = 'ranged' AND coalesce(rowship.get_current_mode(sequence), rowship.get_declared_mode(sequence)) IS NULL
    AND sequence NOT IN (SELECT sequence FROM rowship.list_sequence_links()) GROUP BY sequence
  UNION
  SELECT format('the foreign key %I on %s references the local table %s, whose rows other offices lack; replicate it too',
    conname, conrelid::regclass, confrelid::regclass)
  FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
    AND coalesce(pg_partition_root(conrelid), conrelid) = ANY (tables) AND coalesce(pg_partition_root(confrelid), confrelid) <> ALL (tables)
  UNION
  SELECT format('the publication %I will also send the stamp columns of %s, which stops a subscriber that lacks them; '
    'add them there, or give the publication a column list', pubname, relation)
  FROM rowship.find_stamp_publications(tables) WHERE NOT has_subscriber
  UNION
  SELECT message FROM rowship.find_implied_references(tables);
$$;
