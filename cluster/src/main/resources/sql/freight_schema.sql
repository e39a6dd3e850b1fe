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
  id ${key_type} PRIMARY KEY,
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
) ${partitioning};
CREATE INDEX ON shipment (customer_id);

CREATE FUNCTION get_shipment_key(n bigint) RETURNS ${key_type} LANGUAGE sql STABLE RETURN ${key};

CREATE FUNCTION insert_shipments(first_number bigint, last_number bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO shipment (id, customer_id, tracking_code, origin_depot, destination_depot, status, weight_kg, price, note, updated_at)
  SELECT ${key}, 1 + floor(random() ^ 3 * ${customer_count}), 'PF' || upper(left(md5(n::text), 16)), ${origin}, ${destination},
    'booked', random() * 900, random() * 3000, ${note}, timestamptz '2026-01-01 UTC' - random() * interval '90 days'
  FROM (SELECT generate_series(first_number, last_number) AS n) numbers;
END $$;

-- Not replicated. Only some workloads have a trigger that fills it.
CREATE TABLE audit (position bigserial, operation text, id bigint);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO public.audit (operation, id) VALUES (TG_OP, coalesce(NEW.id, OLD.id));
  RETURN NULL;
END $$;
${extra_schema}

-- Rows whose arrival is timed.
CREATE TABLE probe (id bigint, ${probe_key});
CREATE TABLE marker (round int, office_id int, PRIMARY KEY (round, office_id));
CREATE TABLE heartbeat (office_id int PRIMARY KEY, client_nanos bigint NOT NULL);

-- Not replicated. It gets a row just before "rowship office promote" runs at this office.
CREATE TABLE promotion_start (started_at timestamptz NOT NULL DEFAULT clock_timestamp());

-- The demo merges a delivery with a payment.
CREATE TABLE parcel (id bigint PRIMARY KEY, delivered_at timestamptz, paid_at timestamptz);
CREATE FUNCTION rowship_merge(winner parcel, loser parcel)
RETURNS TABLE (delivered_at timestamptz, paid_at timestamptz) STABLE LANGUAGE sql AS $$
  SELECT least(winner.delivered_at, loser.delivered_at), least(winner.paid_at, loser.paid_at)
$$;
