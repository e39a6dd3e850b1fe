-- Format 1 let default privileges apply to its objects. This removes what they added, and restores what they revoked.
-- The routines then state their own privileges. A SELECT that an operator granted on purpose stays.
DO $$
DECLARE
  relations name[] := '{
    adopted_row, adopted_value, approved_adoption, catalog_change, change_counter, confirmed_change, conflict, conflict_detail,
    conflict_entry, conflict_log, discarded_entry, discarded_value, discarded_witness, earlier_shape, guarded_table, halt,
    initial_table, key_counter, key_floor, key_floor_origin, knowledge, local_state, mark, migration, migration_column,
    migration_failure, migration_sync, missing_base, network_status, office, office_move, office_status, original_fillfactor,
    outbox, outbox_0, outbox_1, outbox_2, outbox_index, outgoing_state, part, peer_origin, pending_check, replicated_table,
    resolution, retention, schema_version, segment, settled_move, status_problem, status_snapshot, suspect_peer, token_request,
    token_resumption, token_wait, token_watermark, tombstone, violation}';
  public_tables name[] := '{confirmed_change, local_state, office, replicated_table}';
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, c.oid::regclass, role)
    FROM pg_class c, aclexplode(relacl) a, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') role
    WHERE relnamespace = 'rowship'::regnamespace AND (relname = ANY (relations) OR relname ~ '_seq$')
      AND grantee <> relowner AND role !~ '^"?rowship_guard_'
      AND CASE WHEN privilege_type <> 'SELECT' THEN true WHEN grantee = 0 THEN relname <> ALL (public_tables)
        ELSE a.grantee IN (SELECT d.grantee FROM pg_default_acl, aclexplode(nullif(defaclacl, '{}')) d WHERE defaclnamespace IN (0, relnamespace)) END
    UNION ALL
    SELECT format('REVOKE ALL ON ROUTINE %s FROM %s CASCADE', p.oid::regprocedure, grantee::regrole) FROM pg_proc p, aclexplode(proacl)
    WHERE pronamespace = 'rowship'::regnamespace AND grantee NOT IN (0, proowner) AND pg_has_role(proowner, 'USAGE')
    UNION ALL
    SELECT format('GRANT EXECUTE ON ROUTINE %s TO PUBLIC', oid::regprocedure) FROM pg_proc
    WHERE pronamespace = 'rowship'::regnamespace AND proname !~ '_\d+$' AND pg_has_role(proowner, 'USAGE')
      AND NOT has_function_privilege('public', 'rowship.get_origin()', 'EXECUTE')
  ) LOOP
    EXECUTE command;
  END LOOP;
END $$;
