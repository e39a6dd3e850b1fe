-- A query for what must be equal at all offices for the tables in its parameter: one row for each object, with its
-- identity, its label in messages and its definition. It needs no installation, and has the same result on each
-- supported PostgreSQL version. Constraints are identified by their definitions, since their names affect no row.
WITH RECURSIVE root AS (
  SELECT to_regclass(name) AS relation FROM unnest(?::text[]) name WHERE to_regclass(name) IS NOT NULL
), member AS (
  SELECT relation FROM root UNION SELECT relid FROM root, pg_partition_tree(relation)
), relaxed_not_null AS (
  -- A relaxed check counts as the constraint that it stands for. See routines/69_relaxed_check.sql.
  SELECT k.oid, conrelid, conkey FROM member JOIN pg_constraint k ON conrelid = relation
  WHERE contype = 'c' AND pg_get_constraintdef(k.oid) ~ '[{]replica,rowship_not_null[}]'
), table_column AS (
  SELECT a.attrelid::regclass AS relation, a.attname, a.atttypid, a.atttypmod, a.attcollation,
    a.attnotnull OR (a.attrelid, ARRAY[a.attnum]) IN (SELECT conrelid, conkey FROM relaxed_not_null) AS attnotnull,
    d.oid AS expression_oid, d.adbin
  FROM root JOIN pg_attribute a ON a.attrelid = root.relation
  LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.attgenerated <> ''
  WHERE a.attnum > 0 AND NOT a.attisdropped AND a.attname::text <> ALL (?::text[])
), used_type (oid) AS (
  SELECT atttypid FROM table_column
  UNION
  SELECT part FROM used_type JOIN pg_type t USING (oid), LATERAL (
    VALUES (t.typbasetype), (t.typelem)
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
    UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid
    UNION ALL SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) parts (part)
  WHERE part <> 0
), used_constraint AS (
  -- A foreign key to a table that is not replicated is each office's own.
  SELECT k.oid, k.conname, k.conbin, k.conrelid::regclass::text AS owner
  FROM member JOIN pg_constraint k ON k.conrelid = member.relation
  WHERE k.conislocal AND k.oid NOT IN (SELECT oid FROM relaxed_not_null) AND (k.contype IN ('c', 'x') OR k.confrelid IN (SELECT relation FROM member))
  UNION ALL
  SELECT k.oid, k.conname, k.conbin, k.contypid::regtype::text
  FROM used_type JOIN pg_constraint k ON k.contypid = used_type.oid WHERE k.contype = 'c'
), used_index AS (
  SELECT i.* FROM member JOIN pg_index i ON i.indrelid = member.relation
  WHERE (i.indisunique OR i.indisexclusion) AND i.indisready AND (SELECT relname !~ '^rowship_build_[0-9]+$' FROM pg_class WHERE oid = i.indexrelid)
), dependency (class_oid, oid) AS (
  SELECT 'pg_constraint'::regclass::oid, oid FROM used_constraint
  UNION SELECT 'pg_class'::regclass::oid, indexrelid FROM used_index
  UNION SELECT 'pg_attrdef'::regclass::oid, expression_oid FROM table_column
  UNION
  SELECT referenced.* FROM dependency, LATERAL (
    SELECT d.refclassid, d.refobjid FROM pg_depend d
    WHERE d.classid = dependency.class_oid AND d.objid = dependency.oid
      AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_collation'::regclass)
    UNION ALL
    -- PostgreSQL records no dependencies for a body that is a string.
    SELECT dependency.class_oid, callee.oid
    FROM pg_proc caller, regexp_matches(caller.prosrc, '(\w+)"{0,1}\s*\(', 'g') call, pg_proc callee
    WHERE dependency.class_oid = 'pg_proc'::regclass AND caller.oid = dependency.oid
      AND callee.proname IN (call[1]::name, lower(call[1])::name)
      AND callee.pronamespace <> 'pg_catalog'::regnamespace) referenced
), used_function AS (
  SELECT p.* FROM dependency JOIN pg_proc p USING (oid)
  WHERE class_oid = 'pg_proc'::regclass AND p.pronamespace::regnamespace::text <> 'rowship'
), named_object (label, definition) AS (
  SELECT 'table ' || relation, concat_ws(' ', 'a table', 'partitioned by ' || pg_get_partkeydef(relation),
    pg_get_expr(c.relpartbound, relation))
  FROM member JOIN pg_class c ON c.oid = relation
  UNION ALL
  SELECT format('column %s.%I', relation, attname), concat_ws(' ', format_type(atttypid, atttypmod),
    'COLLATE ' || nullif(attcollation, t.typcollation)::regcollation, CASE WHEN attnotnull THEN 'NOT NULL' END,
    'GENERATED AS ' || pg_get_expr(adbin, relation, true))
  FROM table_column JOIN pg_type t ON t.oid = atttypid
  UNION ALL
  SELECT 'type ' || oid::regtype, CASE t.typtype
    WHEN 'e' THEN 'ENUM ' || ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text
    WHEN 'd' THEN concat_ws(' ', 'DOMAIN', format_type(t.typbasetype, t.typtypmod),
      'COLLATE ' || nullif(t.typcollation, 0)::regcollation, CASE WHEN t.typnotnull THEN 'NOT NULL' END)
    WHEN 'r' THEN (SELECT 'RANGE of ' || rngsubtype::regtype FROM pg_range WHERE rngtypid = t.oid)
    ELSE format('(%s)', (SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped)) END
  FROM used_type JOIN pg_type t USING (oid)
  WHERE t.typtype IN ('e', 'd', 'r', 'c') AND t.typnamespace <> 'pg_catalog'::regnamespace
  UNION ALL
  SELECT 'function ' || oid::regprocedure, concat_ws(' ', CASE WHEN proisstrict THEN 'STRICT' END,
    coalesce(pg_get_function_sqlbody(oid), prosrc))
  FROM used_function
  -- The bodies of an extension's functions change with its version.
  WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = oid AND deptype = 'e')
  UNION ALL
  SELECT 'collation ' || c.oid::regcollation, concat_ws(' ', 'provider', c.collprovider, c.collcollate, c.collctype,
    j ->> 'colliculocale', j ->> 'colllocale', j ->> 'collicurules', CASE WHEN NOT c.collisdeterministic THEN 'nondeterministic' END)
  FROM pg_collation c, to_jsonb(c) j
  WHERE c.collnamespace <> 'pg_catalog'::regnamespace AND c.oid IN (
    SELECT attcollation FROM table_column UNION SELECT oid FROM dependency WHERE class_oid = 'pg_collation'::regclass)
  UNION ALL
  -- The database's locale affects rows only through an expression that does more with text than test its equality
  -- (functions 67 and 157). 100 is the default collation.
  SELECT 'the database locale', concat_ws(', ', 'LC_CTYPE ' || regexp_replace(d.datctype, 'utf-*8', 'UTF-8', 'i'),
    'LC_COLLATE ' || regexp_replace(regexp_replace(d.datcollate, 'utf-*8', 'UTF-8', 'i'), '^(POSIX|C\.UTF-8)$', 'C'),
    'provider locale ' || coalesce(j ->> 'daticulocale', j ->> 'datlocale'))
  FROM pg_database d, to_jsonb(d) j
  WHERE d.datname = current_database() AND EXISTS (
    SELECT FROM (SELECT CASE WHEN pg_get_constraintdef(oid) ~ '[{]replica,rowship_check[}]'
      THEN substring(conbin::text FROM '^(.*)[{]SCALARARRAYOPEXPR') ELSE conbin::text END FROM used_constraint UNION ALL SELECT concat(indexprs, indpred) FROM used_index
      UNION ALL SELECT adbin::text FROM table_column) expression (tree)
    WHERE regexp_replace(tree, ':opfuncid (67|157) [^{]*', '', 'g') LIKE '%:inputcollid 100 %')
)
SELECT label COLLATE "C", label COLLATE "C", definition COLLATE "C" FROM named_object
UNION ALL
SELECT owner || ' ' || definition, format('constraint %I of %s', conname, owner), definition
FROM used_constraint, regexp_replace(regexp_replace(pg_get_constraintdef(oid, true), ' NOT VALID$', ''),
  '^CHECK [(]NULLIF[(](.*), current_setting[(][^,]*[{]replica,rowship_check[}][^)]*[)][)]', 'CHECK (\1') definition
UNION ALL
SELECT indrelid::regclass || ' ' || definition, format('index %s of %s', indexrelid::regclass, indrelid::regclass), definition
FROM used_index, concat_ws(' ', CASE WHEN indisprimary THEN 'PRIMARY KEY' ELSE 'UNIQUE' END,
  (SELECT '(' || string_agg(concat_ws(' ', pg_get_indexdef(indexrelid, n, true),
     'COLLATE ' || nullif(nullif(indcollation[n - 1], 0), 100)::regcollation), ', ' ORDER BY n) || ')'
   FROM generate_series(1, indnkeyatts) n),
  CASE WHEN indnullsnotdistinct THEN 'NULLS NOT DISTINCT' END, CASE WHEN NOT indimmediate THEN 'DEFERRABLE' END,
  'WHERE ' || pg_get_expr(indpred, indrelid, true)) definition
WHERE indisunique
