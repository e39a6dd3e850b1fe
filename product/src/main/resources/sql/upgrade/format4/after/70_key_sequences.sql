DO $$ BEGIN
  EXECUTE coalesce((SELECT 'DROP FUNCTION ' || string_agg(oid::regprocedure::text, ', ') FROM pg_proc
    WHERE pronamespace = 'rowship'::regnamespace AND proname IN ('get_key_sequences', 'find_assigned_columns', 'is_qualified_number', 'is_local_sequence',
      'assign_sequence_range', 'assign_sequence_ranges', 'assign_bound_ranges', 'find_missing_bound_ranges', 'may_be_restored', 'record_original_sequence')), '');
END $$;
DROP FUNCTION IF EXISTS rowship.find_sequence_obstacles(regclass[]);
