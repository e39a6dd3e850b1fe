-- Describes each replica delete trigger of the table "relation" that is wrong whether or not it sees the removal of a row that can return.
-- The return undoes some of its writes, but not all. A trigger that names rowship.is_internal_write() decides that itself.
${trigger_effects}
SELECT DISTINCT format('the replica trigger %I on %s %s, so local data would be wrong after an eviction and the row''s return; '
    'give the writes that an insert does not undo, such as a cascade, a delete trigger and function of their own, '
    'or decide in the trigger''s WHEN clause with rowship.is_internal_write()', tgname, relation, cause) AS message
FROM member d JOIN (
  SELECT tgfoid, tgargs, format(CASE action WHEN 'delete' THEN 'deletes from %s, which no insert trigger fills'
    ELSE 'updates %s, which no insert trigger undoes' END, target) FROM irreversible_write
  UNION ALL
  SELECT tgfoid, tgargs, format('maintains %s together with an insert trigger, and also writes elsewhere', ltrim(target, '.'))
  FROM paired p JOIN verb_effect w USING (tgfoid, tgargs), unnest(w.targets) target
  WHERE NOT sees_inserts AND w.verb_pattern IN ('delete|truncate', 'update') AND target IN (SELECT unnest(targets) FROM inserter)
) problem (tgfoid, tgargs, cause) USING (tgfoid, tgargs)
WHERE is_replica AND tgtype & 8 <> 0 AND strpos(definition, 'rowship.is_internal_write()') = 0
