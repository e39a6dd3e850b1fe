-- For a dense range of integer keys, one probe replaces that of each row. Compact keys of one sign have the keys' order.
IF is_bulk AND rowship.has_counter_block() THEN
  SELECT CASE WHEN (k.first_key < 0) = (k.last_key < 0) AND k.last_key::numeric - k.first_key < 16 * k.key_count
    THEN NOT EXISTS (SELECT FROM ${tombstones} d WHERE d.compact_key BETWEEN int8send(k.first_key) AND int8send(k.last_key) AND d.origin <> 0) END
  INTO are_keys_new FROM (SELECT min(n.k0::int8) AS first_key, max(n.k0::int8) AS last_key, count(*) AS key_count FROM ${rows} n) k;
END IF;
