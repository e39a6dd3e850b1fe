CREATE TABLE customer (
  id bigint PRIMARY KEY DEFAULT rowship.next_key(),
  name text NOT NULL
);

CREATE TABLE shipment (
  id bigint PRIMARY KEY DEFAULT rowship.next_key(),
  customer_id bigint NOT NULL,
  status text NOT NULL
);

CREATE TABLE rate (
  id bigint PRIMARY KEY DEFAULT rowship.next_key(),
  price numeric(10, 2) NOT NULL
);
