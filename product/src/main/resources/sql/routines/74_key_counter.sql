-- next_key() calls this while its counter is ahead of the clock, which then cannot keep a restored counter above its earlier keys.
CREATE OR REPLACE FUNCTION rowship.skip_earlier_keys(clock_micros bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  key_floor bigint;
BEGIN
  IF pg_sequence_last_value('rowship.key_floor_origin') IS DISTINCT FROM rowship.get_origin() THEN
    -- The exception releases the lock at once.
    BEGIN
      LOCK TABLE rowship.key_counter_lock IN SHARE UPDATE EXCLUSIVE MODE;
      IF pg_sequence_last_value('rowship.key_floor_origin') IS DISTINCT FROM rowship.get_origin() THEN
        key_floor := nextval('rowship.key_counter') + 100000
          + rowship.compute_counter_jump(clock_micros,
            coalesce(pg_sequence_last_value('rowship.key_floor_clock'), pg_sequence_last_value('rowship.key_floor')), 1::int8 << 36);
        PERFORM setval('rowship.key_counter', key_floor);
        PERFORM rowship.record_key_floor(key_floor);
        PERFORM setval('rowship.key_floor_clock', clock_micros) WHERE clock_micros > 0;
      END IF;
      RAISE SQLSTATE 'RS999';
    EXCEPTION WHEN SQLSTATE 'RS999' THEN
    END;
  END IF;
END $$;
REVOKE ALL ON FUNCTION rowship.skip_earlier_keys FROM PUBLIC;
