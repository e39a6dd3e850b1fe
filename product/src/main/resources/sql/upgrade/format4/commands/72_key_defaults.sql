-- Earlier formats replaced the default of a serial or identity key with next_key().
SELECT format('ALTER TABLE %s ALTER %I SET DEFAULT %s', relation, column_name, rowship.format_key_default(relation, sequence))
FROM rowship.list_sequence_links() l JOIN rowship.replicated_table USING (relation)
  JOIN pg_attrdef ON adrelid = relation AND adnum = column_number
WHERE jsonb_exists(restore_actions, column_name) AND pg_get_expr(adbin, adrelid) = 'rowship.next_key()'
  AND sequence = coalesce(rowship.find_restored_sequence(restore_actions ->> column_name), pg_get_serial_sequence(relation::text, column_name)::regclass)
