-- Returns whether an expression tree calls only IMMUTABLE functions. A cast from text can read the clock, as for 'now'.
CREATE OR REPLACE FUNCTION rowship.is_immutable_expression(tree text) RETURNS boolean LANGUAGE sql STABLE
RETURN tree !~ 'SQLVALUEFUNCTION|:resulttype (1082|1083|1114|1184|1266) :resultcollid 0 :coerceformat' AND NOT EXISTS (
  SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') function_oids JOIN pg_proc ON oid = function_oids[1]::oid WHERE provolatile <> 'i');
