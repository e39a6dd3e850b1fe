-- Lets a restamp queue the constraint checks whose internal triggers start with ${prefix}, and apply those of deferrable indexes.
-- PostgreSQL skips the checks of the replaced row version, and the replica role would queue no new ones.
-- It queues a row's AFTER triggers in the order of their names, and for each one reads
-- session_replication_role and evaluates WHEN. These two triggers enclose the internal ones and switch
-- the role in WHEN, which is never true. See journal/restamp.md.
CREATE OR REPLACE TRIGGER "${prefix}!rowship" AFTER ${events} ON ${table} FOR EACH ROW
  WHEN (CASE WHEN pg_trigger_depth() > 0 AND current_setting('rowship.is_restamping', true) = 'on'${apply_condition}
    THEN set_config('session_replication_role', 'origin', true) IS NULL END)
  EXECUTE FUNCTION rowship.stamp_${table_id}();
ALTER TABLE ${table} ENABLE REPLICA TRIGGER "${prefix}!rowship";
CREATE OR REPLACE TRIGGER "${prefix}~rowship" AFTER ${events} ON ${table} FOR EACH ROW
  WHEN (CASE WHEN pg_trigger_depth() > 0 AND current_setting('rowship.is_restamping', true) = 'on'${apply_condition}
    THEN set_config('session_replication_role', 'replica', true) IS NULL END)
  EXECUTE FUNCTION rowship.stamp_${table_id}();
