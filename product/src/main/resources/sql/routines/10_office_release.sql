-- Returns the names of the active offices that are not known to have this office's format version.
CREATE OR REPLACE FUNCTION rowship.get_outdated_offices() RETURNS text[] LANGUAGE sql STABLE
RETURN ARRAY(
  SELECT o.name FROM rowship.office o LEFT JOIN rowship.office_release r ON r.office_id = o.id
  WHERE NOT o.retired AND o.id <> ${office_id} AND coalesce(r.format_version, 1) < ${format_version} ORDER BY o.name);
