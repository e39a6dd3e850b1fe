package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * Changes a table's fillfactor temporarily. The original is stored in the same transaction, so it
 * is restored after a crash too, unless a user has set another one meanwhile. Both methods take an
 * auto-commit connection.
 */
final class Fillfactors {
  /**
   * The lock conflicts with maintenance and DDL, but not with readers or writers. An autovacuum is
   * cancelled at the deadlock check. The replica role skips the DDL guard.
   */
  private static final String ALTER =
      """
      SELECT set_config('lock_timeout', '400', true), set_config('deadlock_timeout', '1', true),
        set_config('session_replication_role', 'replica', true);
      %s; %s
      """;

  private static final String CURRENT_FILLFACTOR =
      "(SELECT option_value::int FROM pg_options_to_table(reloptions) WHERE option_name = 'fillfactor')";

  private static final String LOWER =
      """
      INSERT INTO rowship.original_fillfactor AS o SELECT oid, %4$s, %3$s FROM pg_class WHERE oid = %1$s::regclass
      ON CONFLICT (relation) DO UPDATE SET temporary_fillfactor = %3$s,
        fillfactor = CASE excluded.fillfactor WHEN o.temporary_fillfactor THEN o.fillfactor ELSE excluded.fillfactor END;
      ALTER TABLE %2$s SET (fillfactor = %3$s)
      """;

  private static final String RESTORE_SCRIPTS =
      """
      SELECT format('DELETE FROM rowship.original_fillfactor WHERE relation::oid = %s', relation::oid)
        || CASE WHEN current_fillfactor IS DISTINCT FROM temporary_fillfactor THEN ''
          WHEN fillfactor IS NULL THEN format('; ALTER TABLE %s RESET (fillfactor)', relation)
          ELSE format('; ALTER TABLE %s SET (fillfactor = %s)', relation, fillfactor) END
      FROM rowship.original_fillfactor LEFT JOIN pg_class c ON c.oid = relation
      """
          + "LEFT JOIN LATERAL "
          + CURRENT_FILLFACTOR
          + " f (current_fillfactor) ON true";

  private Fillfactors() {}

  static void setTemporarily(Connection connection, String tableName, int fillfactor)
      throws SQLException {
    alterTable(
        connection,
        LOWER.formatted(Sql.quoteLiteral(tableName), tableName, fillfactor, CURRENT_FILLFACTOR));
  }

  static void restoreOriginals(Connection connection) throws SQLException {
    for (String script : Sql.query(connection, RESTORE_SCRIPTS, row -> row.getString(1))) {
      alterTable(connection, script);
    }
  }

  private static void alterTable(Connection connection, String script) throws SQLException {
    Sql.execute(connection, ALTER.formatted(script, SnapshotMerge.KEEP_CATALOG_VERSION));
  }
}
