-- Queues rows under their changed keys. PostgreSQL does not check an unchanged foreign key, and a queued check has the old key.
-- The negated counter is the ID, because drawing one would change lastval(). The frontier is the empty dependency vector.
IF EXISTS (SELECT FROM pg_constraint k WHERE k.conrelid = TG_RELID AND k.contype = 'f') THEN
  INSERT INTO rowship.pending_check (check_id, table_id, item_count, frontier, keys) OVERRIDING SYSTEM VALUE
  SELECT -min(n.counter), ${table_id}, count(*), decode('00', 'hex'), array_agg(n.key)
  FROM (SELECT n.counter, n.key, row_number() OVER () / 10000 AS page_index FROM ${rows} n) n GROUP BY n.page_index
  ON CONFLICT DO NOTHING;
END IF;
