-- The release that each office has announced. An office of format 1 announces none.
CREATE TABLE rowship.office_release (office_id int PRIMARY KEY, format_version int NOT NULL, release text NOT NULL);
GRANT SELECT ON rowship.office_release TO PUBLIC;
