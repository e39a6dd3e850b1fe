-- A freight network whose depots hold only the shipments that start or end at their site. Every office holds all customers.
CREATE TABLE customer (id bigint PRIMARY KEY, name text NOT NULL);

CREATE TABLE shipment (
  id bigint UNIQUE,
  from_site int,
  to_site int,
  customer_id bigint NOT NULL REFERENCES customer,
  tracking_code text NOT NULL,
  status text NOT NULL,
  weight_kg numeric(10,2) NOT NULL,
  price numeric(12,2) NOT NULL,
  note text,
  revision int NOT NULL DEFAULT 0,
  PRIMARY KEY (id, from_site, to_site)
);
CREATE INDEX ON shipment (from_site);
CREATE INDEX ON shipment (to_site);

-- A scan has the scope of its shipment, and moves with it.
CREATE TABLE scan (
  shipment_id bigint,
  number int,
  from_site int,
  to_site int,
  scanned_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (shipment_id, number, from_site, to_site),
  FOREIGN KEY (shipment_id, from_site, to_site) REFERENCES shipment ON UPDATE CASCADE ON DELETE CASCADE
);
CREATE INDEX ON scan (from_site);
CREATE INDEX ON scan (to_site);

-- Books a shipment with its first scan.
CREATE FUNCTION book_shipment(id bigint, from_site int, to_site int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO shipment VALUES (id, from_site, to_site, 1 + floor(random() ^ 3 * ${customer_count}), 'PF' || upper(left(md5(id::text), 16)),
    'booked', random() * 900, random() * 3000, md5(random()::text) || md5(random()::text));
  INSERT INTO scan VALUES (id, 1, from_site, to_site);
END $$;

-- Rows whose arrival is timed.
CREATE TABLE marker (round int, office_id int, PRIMARY KEY (round, office_id));
