-- Returns the names of the active offices that are not known to have format min_version or a later one.
CREATE OR REPLACE FUNCTION rowship.get_outdated_offices(min_version int) RETURNS text[] LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT o.name FROM rowship.office o LEFT JOIN rowship.office_release r ON r.office_id = o.id
  WHERE NOT o.retired AND o.id <> ${office_id} AND coalesce(r.format_version, 1) < min_version ORDER BY o.name);

-- For operators. A feature passes the format that introduced it instead.
CREATE OR REPLACE FUNCTION rowship.get_outdated_offices() RETURNS text[] LANGUAGE sql STABLE
RETURN rowship.get_outdated_offices(${format_version});
