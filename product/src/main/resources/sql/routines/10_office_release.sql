-- Returns the names of the active offices that may have a format before min_version. An office without an entry has never connected,
-- and cannot join with an earlier format than its parent's. That proves nothing before this office has received the others' entries.
CREATE OR REPLACE FUNCTION rowship.get_outdated_offices(min_version int) RETURNS text[] LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT o.name FROM rowship.office o LEFT JOIN rowship.office_release r ON r.office_id = o.id
  WHERE NOT o.retired AND o.id <> ${office_id} AND coalesce(r.format_version < min_version,
    o.parent_id = 0 OR NOT EXISTS (SELECT FROM rowship.office_release WHERE office_id <> ${office_id})) ORDER BY o.name);

-- For operators. A feature passes the format that introduced it instead.
CREATE OR REPLACE FUNCTION rowship.get_outdated_offices() RETURNS text[] LANGUAGE sql STABLE
RETURN rowship.get_outdated_offices(${format_version});
