-- Only the currval() of these sequences is used. It belongs to the session, and an application cannot set it.

-- The value of change_counter before the first draw of the transaction in counter_owner. See routines/25_counter.sql.
CREATE UNLOGGED SEQUENCE rowship.window_start MINVALUE 0;

-- The last counter that the session has drawn from a block.
CREATE UNLOGGED SEQUENCE rowship.block_position;

-- Only the routines of formats 2 to 4 use this sequence. Where they exist, upgrade/format5/after drops it.
DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM rowship.installed_script WHERE name LIKE 'routines/%') THEN
    DROP SEQUENCE rowship.block_offset;
  END IF;
END $$;
