-- Describes each replica delete trigger of the table "relation" that is wrong whether or not it sees the removal of a row that can return.
-- The return undoes some of its writes, but not all. A trigger that names rowship.is_internal_write() decides that itself.
${trigger_effects}
SELECT DISTINCT format('the replica trigger %I on %s %s, so local data would be wrong after an eviction and the row''s return; '
    'give the writes that an insert does not undo, such as a cascade, a delete trigger and function of their own, '
    'or decide in the trigger''s WHEN clause with rowship.is_internal_write()', tgname, relation,
  CASE WHEN sees_inserts THEN format('deletes from %s, which no insert trigger fills', ltrim(target, '.'))
    ELSE format('maintains %s together with an insert trigger, and also writes elsewhere', ltrim(target, '.')) END) AS message
FROM member d JOIN paired p USING (tgfoid, tgargs) JOIN verb_effect w USING (tgfoid, tgargs), unnest(w.targets) target
WHERE is_replica AND tgtype & 8 <> 0 AND target IS NOT NULL AND strpos(definition, 'rowship.is_internal_write()') = 0 AND CASE
  WHEN sees_inserts THEN w.verb_pattern = 'delete|truncate' AND strpos(p.full_text, 'is_internal_write') = 0 AND NOT EXISTS (
    SELECT FROM inserter JOIN verb_effect i USING (tgfoid, tgargs) WHERE i.verb_pattern = 'insert|merge' AND target = ANY (i.targets))
  ELSE w.verb_pattern IN ('delete|truncate', 'update') AND target IN (SELECT unnest(targets) FROM inserter) END
