-- Refuses the writes of a table at the offices that its list of writers omits.

CREATE OR REPLACE FUNCTION rowship.refuse_non_writer(relation regclass, writers jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE SQLSTATE 'RS004' USING
    MESSAGE = format('the table %s is read-only at this office; its writers are: %s', coalesce(pg_partition_root(relation), relation),
      (SELECT string_agg(writer ->> 'name', ', ') FROM jsonb_array_elements(writers -> 'offices') writer)),
    HINT = 'Make this change at one of those offices, or run "rowship table set-writers" at the head office.';
END $$;

-- The list is the trigger's argument, because the transaction's MVCC snapshot can be older than the list.
CREATE OR REPLACE FUNCTION rowship.refuse_non_writer_row() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM rowship.refuse_non_writer(TG_RELID, TG_ARGV[0]::jsonb);
END $$;
