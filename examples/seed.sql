INSERT INTO customer (id, name) VALUES (1, 'Customer 1');
INSERT INTO shipment (id, customer_id, status) SELECT n, 1, 'booked' FROM generate_series(1, 100) n;
INSERT INTO rate (id, price) SELECT n, 100 FROM generate_series(1, 10) n;
