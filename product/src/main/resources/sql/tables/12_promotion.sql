-- At most one row: the promotions against which this database's changes were checked, in JSON. See PromotionGuard.
CREATE TABLE rowship.checked_promotion (encoded bytea NOT NULL);
