-- The last known release of each office. OfficeRelease describes the columns.
CREATE TABLE rowship.office_release (
  office_id int PRIMARY KEY,
  generation bigint NOT NULL,
  format_version int NOT NULL,
  release text NOT NULL,
  missing_features text[] NOT NULL
);
GRANT SELECT ON rowship.office_release TO PUBLIC;
