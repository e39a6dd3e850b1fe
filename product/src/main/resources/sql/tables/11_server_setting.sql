-- The server's defaults, as the agent read them right after the server last loaded its configuration.
CREATE TABLE rowship.server_setting (
  name text PRIMARY KEY,
  value text NOT NULL,
  server_started_at timestamptz NOT NULL,
  recorded_at timestamptz NOT NULL
);
GRANT SELECT ON rowship.server_setting TO PUBLIC;
