-- The tables of the demo and the benchmark. Each edit increments "revision", so its sum counts the edits.
CREATE TABLE customer (
  id bigint PRIMARY KEY,
  name text NOT NULL,
  credit_limit numeric(12,2) NOT NULL,
  revision int NOT NULL DEFAULT 0
);

CREATE TABLE rate (
  id bigint PRIMARY KEY,
  origin_zone int NOT NULL,
  destination_zone int NOT NULL,
  price_per_kg numeric(8,4) NOT NULL,
  revision int NOT NULL DEFAULT 0
);

CREATE TABLE shipment (
  id bigint PRIMARY KEY,
  customer_id bigint NOT NULL,
  tracking_code text NOT NULL,
  origin_depot int NOT NULL,
  destination_depot int NOT NULL,
  status text NOT NULL,
  weight_kg numeric(10,2) NOT NULL,
  price numeric(12,2) NOT NULL,
  note text,
  updated_at timestamptz NOT NULL,
  revision int NOT NULL DEFAULT 0
);
CREATE INDEX ON shipment (customer_id);

-- Rows whose arrival is timed.
CREATE TABLE probe (id bigint PRIMARY KEY);
CREATE TABLE marker (round int, office_id int, PRIMARY KEY (round, office_id));
