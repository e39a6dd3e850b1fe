SELECT setseed(0.5);
INSERT INTO customer SELECT n, 'Customer ' || upper(left(md5(n::text), 8)) FROM generate_series(1, ${customer_count}) n;

-- Sites with low numbers are far busier. Of 33 sites, the first is an end of 32% of the shipments, and the last of 3%.
INSERT INTO shipment SELECT n, 1 + floor(random() ^ 2 * ${site_count}), 1 + floor(random() ^ 2 * ${site_count}),
  1 + floor(random() ^ 3 * ${customer_count}), 'PF' || upper(left(md5(n::text), 16)), 'booked', random() * 900, random() * 3000,
  md5(random()::text) || md5(random()::text)
FROM generate_series(1, ${shipment_count}) n;
INSERT INTO scan SELECT id, 1, from_site, to_site FROM shipment WHERE id % 10 = 0;
ANALYZE customer, shipment, scan;
