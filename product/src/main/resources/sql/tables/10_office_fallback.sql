-- Replicated and append-only. FallbackRow describes the columns.
CREATE TABLE rowship.office_fallback (
  id bigint PRIMARY KEY,
  revision int NOT NULL,
  office_id int NOT NULL,
  fallback_ids int[] NOT NULL,
  is_default boolean NOT NULL,
  is_standby boolean NOT NULL
);
