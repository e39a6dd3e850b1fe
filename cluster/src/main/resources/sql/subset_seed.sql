SELECT setseed(0.5);
INSERT INTO customer SELECT n, 'Customer ' || upper(left(md5(n::text), 8)) FROM generate_series(1, ${customer_count}) n;

-- Sites with low numbers are far busier. Of 33 sites, the first is an end of 32% of the shipments, and the last of 3%.
SELECT count(book_shipment(n, 1 + floor(random() ^ 2 * ${site_count})::int, 1 + floor(random() ^ 2 * ${site_count})::int))
FROM generate_series(1, ${shipment_count}) n;
ANALYZE customer, shipment, scan;
