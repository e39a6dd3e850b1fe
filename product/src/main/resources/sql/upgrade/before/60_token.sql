ALTER TABLE rowship.token_resumption ADD is_caught_up boolean NOT NULL DEFAULT true;
