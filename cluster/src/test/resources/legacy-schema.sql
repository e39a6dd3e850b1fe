-- A schema with each obstacle that has a fix. The tables note and note_tag stay local.
CREATE EXTENSION lo;
CREATE SEQUENCE customer_number;
CREATE TABLE customer (id int PRIMARY KEY DEFAULT nextval('customer_number'), name text, _version int);
CREATE TABLE "Order" (id serial PRIMARY KEY, customer_id smallint REFERENCES customer ON DELETE CASCADE, scan lo);
CREATE TRIGGER unlink BEFORE UPDATE OR DELETE ON "Order" FOR EACH ROW EXECUTE FUNCTION lo_manage(scan);
CREATE TABLE payment (order_id int, paid_on date NOT NULL, amount int) PARTITION BY RANGE (paid_on);
CREATE TABLE payment_any PARTITION OF payment DEFAULT;
ALTER TABLE payment_any ADD FOREIGN KEY (order_id) REFERENCES "Order";
ALTER TABLE payment ADD CHECK (amount > 0) NOT VALID;
CREATE UNLOGGED TABLE dock (id int PRIMARY KEY DEFERRABLE);
CREATE RULE keep AS ON DELETE TO dock WHERE OLD.id = 0 DO INSTEAD NOTHING;
CREATE TABLE zone (code numeric PRIMARY KEY);
CREATE SEQUENCE invoice_seq INCREMENT 50;
CREATE TABLE invoice (id int PRIMARY KEY, zone_code numeric REFERENCES zone);
CREATE SEQUENCE entry;
CREATE TABLE ledger (id int PRIMARY KEY DEFAULT nextval('entry'::text));

CREATE TABLE note (id int PRIMARY KEY, customer_id int REFERENCES customer ON DELETE CASCADE, reviewer_id int REFERENCES customer ON DELETE SET NULL);
CREATE TABLE note_tag (note_id int REFERENCES note ON DELETE CASCADE);

CREATE VIEW customer_name WITH (security_barrier) AS SELECT id, name FROM customer;
COMMENT ON VIEW customer_name IS 'it''s public';
GRANT SELECT ON customer_name TO PUBLIC;
CREATE MATERIALIZED VIEW name_cache AS TABLE customer_name;
CREATE UNIQUE INDEX name_cache_id ON name_cache (id);
CREATE FUNCTION list_names() RETURNS SETOF customer_name LANGUAGE sql AS 'TABLE customer_name';
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER on_key BEFORE UPDATE OF id ON customer FOR EACH ROW EXECUTE FUNCTION keep_row();
CREATE TRIGGER "~z" BEFORE INSERT ON dock FOR EACH ROW EXECUTE FUNCTION keep_row();
CREATE POLICY positive ON customer USING (id > 0);
CREATE FUNCTION count_orders(buyer_id int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM "Order" WHERE customer_id = buyer_id';
CREATE FUNCTION draw_number() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('customer_number') $$;

INSERT INTO customer (name) VALUES ('first'), ('second');
INSERT INTO "Order" (customer_id, scan) VALUES (1, lo_from_bytea(0, 'page'));
INSERT INTO payment VALUES (1, '2026-01-01', 5);
INSERT INTO note VALUES (1, 2, NULL), (2, 1, 2);
INSERT INTO note_tag VALUES (1);
