CREATE OR REPLACE VIEW rowship.network_status AS
SELECT s.office, s.severity, s.open_conflicts, s.seconds_to_converge, snapshot.updated_at
FROM rowship.status_snapshot snapshot,
  json_to_record(snapshot.status) s(office text, severity text, open_conflicts bigint, seconds_to_converge float8);

CREATE OR REPLACE VIEW rowship.status_problem AS
SELECT p.*, snapshot.updated_at
FROM rowship.status_snapshot snapshot,
  json_to_recordset(snapshot.status -> 'problems') p(severity text, office text, message text);

CREATE OR REPLACE VIEW rowship.office_status AS
SELECT o.id AS office_id, o.name AS office, o.parent, o.reachable, o.report_age_seconds, o.has_rows,
  o.link ->> 'state' AS link_state,
  (o.link ->> 'last_contact_seconds')::float8 AS last_contact_seconds,
  o.link ->> 'last_error' AS last_error,
  (o.link #>> '{from_parent,backlog_rows}')::bigint AS from_parent_rows,
  (o.link #>> '{from_parent,backlog_bytes}')::bigint AS from_parent_bytes,
  (o.link #>> '{to_parent,backlog_rows}')::bigint AS to_parent_rows,
  (o.link #>> '{to_parent,backlog_bytes}')::bigint AS to_parent_bytes,
  o.apply_backlog_rows, o.lag_seconds, o.bottleneck, o.seconds_to_converge,
  o.state_transfers, o.blocked_lanes, o.tokens_suspended_by, snapshot.updated_at, o.release, o.uplink, o.fallbacks
FROM rowship.status_snapshot snapshot,
  json_to_recordset(snapshot.status -> 'offices') o(
    id int, name text, parent text, reachable boolean, report_age_seconds float8, has_rows boolean,
    link jsonb, apply_backlog_rows bigint, lag_seconds float8, bottleneck text, seconds_to_converge float8,
    state_transfers jsonb, blocked_lanes jsonb, tokens_suspended_by text[], release text, uplink text, fallbacks jsonb);

GRANT SELECT ON rowship.network_status, rowship.status_problem, rowship.office_status TO PUBLIC;
