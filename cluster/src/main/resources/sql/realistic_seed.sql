INSERT INTO vehicle (id) SELECT generate_series(10, 4009);
INSERT INTO depot_summary (office_id) SELECT generate_series(1, 400);
