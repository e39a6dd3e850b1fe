-- Returns the columns of NEW, in lower case, that a PL/pgSQL source sets from a sequence.
-- It follows only unchanged copies of a variable that is assigned once or last before the copy, and no INTO with several targets.
CREATE OR REPLACE FUNCTION rowship.find_assigned_columns(source text, sequence_name name) RETURNS SETOF text
LANGUAGE sql IMMUTABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  WITH RECURSIVE assignment AS (
    SELECT coalesce(parts[2], code) AS expression, target, ordinal,
      CASE WHEN count(*) OVER (PARTITION BY target) = 1 THEN int8range(NULL, NULL)
        ELSE int8range(ordinal, lead(ordinal) OVER (PARTITION BY target ORDER BY ordinal), '()') END AS live_range
    FROM string_to_table(regexp_replace(replace(lower(source), '"', ''), '(''[^'']*'')|--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/', ' \1', 'g'), ';')
        WITH ORDINALITY statement (code, ordinal),
      -- The target is the first word of an assignment, or of a declaration with a value.
      regexp_match(code, '(?:^|\m(?:declare|begin|then|else|loop)\M)\s*'
        '(?!(?:declare|begin|if|elsif|elseif|else|case|when|exception|loop|while|for|foreach|select)\M)'
        '([\w.]+)[\w\s.%(),]*(?::?=|\mdefault\M)(.*)') parts,
      coalesce(substring(code FROM '\minto\s+(?:strict\s+)?([\w.]+(?:\s*,)?)'), parts[1]) target
    WHERE target !~ ','),
  assigned (target, live_range) AS (
    SELECT target, live_range FROM assignment WHERE strpos(replace(expression, '.', ''''), '''' || lower(sequence_name) || '''') > 0
    UNION
    SELECT a.target, a.live_range FROM assigned JOIN assignment a
      ON assigned.live_range @> a.ordinal AND assigned.target = substring(expression FROM '^\s*(?:coalesce\s*\([\w.]+,\s*)?([\w.]+)\)?(?:::\w+)?\s*$'))
  SELECT substr(target, 5) FROM assigned WHERE starts_with(target, 'new.');
$$;
