-- An office that awaits its first copy gets the checks of FirstCopyGuard that format 2 lacks.
DO $$
DECLARE
  member oid;
BEGIN
  FOR member IN SELECT rowship.get_table_tree(relation) FROM rowship.guarded_table JOIN rowship.replicated_table USING (relation), rowship.local_state WHERE NOT has_rows LOOP
    EXECUTE format('CREATE STATISTICS IF NOT EXISTS rowship.%I ON (rowship.refuse_query_before_first_copy()) FROM %s', 'first_copy_check_' || member, member::regclass);
  END LOOP;
END $$;
