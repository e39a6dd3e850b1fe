-- Needs the psql variables shipment_count, customer_count and rate_count.
SELECT setseed(0.5);

INSERT INTO customer
SELECT n, 'Customer ' || upper(left(md5(n::text), 8)), 1000 + random() * 99000
FROM generate_series(1, :customer_count) n;

INSERT INTO rate
SELECT n, n / 40, n % 40, 0.2 + random() * 3 FROM generate_series(1, :rate_count) n;

INSERT INTO shipment
SELECT n, 1 + floor(random() ^ 3 * :customer_count), 'PF' || upper(left(md5(n::text), 12)), n % 40, random() * 39,
  'booked', random() * 900, random() * 3000, 'dock ' || n % 97, now() - random() * interval '90 days'
FROM generate_series(1, :shipment_count) n;

ANALYZE customer, rate, shipment;
