SELECT setseed(0.5);

INSERT INTO customer
SELECT n, 'Customer ' || upper(left(md5(n::text), 8)), 1000 + random() * 99000
FROM generate_series(1, ${customer_count}) n;

INSERT INTO rate
SELECT n, n / 40, n % 40, 0.2 + random() * 3 FROM generate_series(1, ${rate_count}) n;

-- Building the secondary indexes afterwards is several times faster.
DO $$
DECLARE
  scripts record;
BEGIN
  SELECT string_agg('DROP INDEX ' || indexrelid::regclass, ';') AS drop_indexes,
    string_agg(replace(pg_get_indexdef(indexrelid), ' ON ONLY ', ' ON '), ';') AS create_indexes
  INTO scripts FROM pg_index WHERE indrelid = 'shipment'::regclass AND NOT indisprimary;
  EXECUTE scripts.drop_indexes;
  PERFORM insert_shipments(1, ${shipment_count});
  EXECUTE scripts.create_indexes;
END $$;

${extra_seed}
ANALYZE customer, rate, shipment;
