-- Returns whether row_xmin is the ID of this transaction, or a later ID that is still in progress.
CREATE OR REPLACE FUNCTION rowship.is_running_xid(row_xmin xid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own_id int8 := pg_current_xact_id_if_assigned()::text::int8;
  id_offset int8 := (row_xmin::text::int8 - own_id) & ((1::int8 << 32) - 1);
BEGIN
  RETURN (id_offset < 1::int8 << 31 AND pg_xact_status((own_id + id_offset)::text::xid8) = 'in progress') IS TRUE;
EXCEPTION WHEN invalid_parameter_value THEN
  -- The ID has not been assigned in this epoch.
  RETURN false;
END $$;

-- Returns whether this transaction or one of its subtransactions wrote the visible row that has row_xmin; the rows of any other
-- running transaction are invisible. The age is only an inlined filter: a frozen row keeps its xmin, whose age is negative after
-- 2^31 transactions.
CREATE OR REPLACE FUNCTION rowship.is_own_xmin(row_xmin xid) RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.age(row_xmin) <= 0 AND rowship.is_running_xid(row_xmin);
