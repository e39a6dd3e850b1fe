-- This office's ID, origin and keys. The installer substitutes the office ID.

CREATE FUNCTION rowship.get_office_id() RETURNS int LANGUAGE sql IMMUTABLE RETURN ${office_id};

-- The office ID and 48 bits that change with each server start, database copy and restored dump.
-- They are constant for the life of a session, so IMMUTABLE lets each plan compute them once.
CREATE FUNCTION rowship.get_origin() RETURNS bigint
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (${office_id}::bigint << 48) | ('x' || left(md5(
    timestamptz_send(pg_postmaster_start_time())
      || oidsend((SELECT oid FROM pg_database WHERE datname = current_database()))
      || oidsend('rowship.local_state'::regclass)), 12))::bit(48)::bigint;
END $$;

CREATE FUNCTION rowship.get_office_name(office_id bigint) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT name FROM rowship.office WHERE id = office_id);

-- The office ID above a 51-bit counter. The counter is kept within 100 ms of the microseconds since
-- 2025, so a restored database continues above the keys that it issued after the backup.
CREATE FUNCTION rowship.next_key() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  counter bigint := nextval('rowship.key_counter');
  clock_micros bigint := (date_part('epoch', clock_timestamp()) - 1735689600) * 1e6;
BEGIN
  IF counter < clock_micros - 100000 THEN
    -- The lock keeps two callers from setting the counter back. The exception releases it at once.
    BEGIN
      PERFORM pg_advisory_xact_lock('rowship.key_counter'::regclass::int, 0);
      IF nextval('rowship.key_counter') < clock_micros - 100000 THEN
        PERFORM setval('rowship.key_counter', clock_micros);
      END IF;
      RAISE SQLSTATE 'RS999';
    EXCEPTION WHEN SQLSTATE 'RS999' THEN
      counter := nextval('rowship.key_counter');
    END;
  END IF;
  RETURN (${office_id}::bigint << 51) | counter;
END $$;
