-- This office's ID and origin. The installer substitutes the office ID.

CREATE OR REPLACE FUNCTION rowship.get_office_id() RETURNS int LANGUAGE sql IMMUTABLE RETURN ${office_id};

-- The office ID and 48 bits that change with each server start, database copy and restored dump.
-- They are constant for the life of a session, so IMMUTABLE lets each plan compute them once.
CREATE OR REPLACE FUNCTION rowship.get_origin() RETURNS bigint
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (${office_id}::bigint << 48) | ('x' || left(md5(
    timestamptz_send(pg_postmaster_start_time())
      || oidsend((SELECT oid FROM pg_database WHERE datname = current_database()))
      || oidsend('rowship.local_state'::regclass)), 12))::bit(48)::bigint;
END $$;

CREATE OR REPLACE FUNCTION rowship.get_office_name(office_id bigint) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT name FROM rowship.office WHERE id = office_id);
