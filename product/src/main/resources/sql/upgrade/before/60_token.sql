ALTER TABLE rowship.token_resumption ADD is_caught_up boolean NOT NULL DEFAULT true;
ALTER TABLE rowship.token_request ADD hold_id int, ADD holder_id int;
