-- Returns the columns of NEW, in lower case, that a PL/pgSQL source sets from a sequence, also through variables.
CREATE OR REPLACE FUNCTION rowship.find_assigned_columns(source text, sequence_name name) RETURNS SETOF text
LANGUAGE sql IMMUTABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  WITH RECURSIVE assignment AS (
    SELECT coalesce(parts[2], code) AS expression, target
    FROM string_to_table(regexp_replace(replace(lower(source), '"', ''), '(''[^'']*'')|--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/', ' \1', 'g'), ';') code,
      -- The target is the first word of an assignment, or of a declaration with a value.
      regexp_match(code, '(?:^|\m(?:declare|begin|then|else|loop)\M)\s*'
        '(?!(?:declare|begin|if|elsif|elseif|else|case|when|exception|loop|while|for|foreach|select)\M)'
        '([\w.]+)[\w\s.%(),]*(?::?=|\mdefault\M)(.*)') parts,
      regexp_split_to_table(coalesce(substring(code FROM '\minto\s+(?:strict\s+)?([\w.]+(?:\s*,\s*[\w.]+)*)'), parts[1]), '\s*,\s*') target),
  assigned (target) AS (
    SELECT target FROM assignment WHERE strpos(replace(expression, '.', ''''), '''' || lower(sequence_name) || '''') > 0
    UNION
    SELECT a.target FROM assigned JOIN assignment a ON assigned.target = ANY (regexp_split_to_array(expression, '[^\w.]+')))
  SELECT substr(target, 5) FROM assigned WHERE starts_with(target, 'new.');
$$;
