-- Gives this office's range to the sequences that next_key() has replaced. Any other sequence stays as it is,
-- because the application may store its values in narrower columns.
DO $$
DECLARE
  range_start bigint := ${office_id}::int8 << 51;
  sequence regclass;
BEGIN
  FOR sequence IN
    SELECT k.sequence FROM rowship.get_key_sequences(ARRAY(SELECT relation FROM rowship.replicated_table)) k
      JOIN rowship.replicated_table t USING (relation)
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = k.sequence AND classid = 'pg_attrdef'::regclass)
    GROUP BY k.sequence HAVING bool_and(k.is_assignable AND t.restore_actions ? k.column_name)
  LOOP
    EXECUTE format('ALTER SEQUENCE %s AS bigint MINVALUE %s MAXVALUE %s START %2$s RESTART', sequence, range_start, range_start + (1::int8 << 44) - 1);
  END LOOP;
  PERFORM rowship.assign_sequence_ranges('{}');
END $$;
