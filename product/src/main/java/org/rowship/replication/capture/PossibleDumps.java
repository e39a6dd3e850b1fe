package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaScripts;

/**
 * Finds the dumps that have not locked the outbox yet, so that {@link OutboxGuard} need not make
 * them fail.
 *
 * <p>pg_dump reads pg_extension before it locks any user table, and keeps that lock. Before that
 * query it cannot be told from any other snapshot that has locked no user table, so such a snapshot
 * counts too, as does an exported one, until the outbox reaches MAX_OUTBOX_BYTES. See
 * journal/outbox-recovery.md.
 */
final class PossibleDumps {
  private static final long MAX_OUTBOX_BYTES = 1L << 30;

  /** User relations have an OID of at least 16384. */
  private static final String QUERY =
      """
      SELECT l.virtualtransaction FROM pg_stat_activity a JOIN pg_locks l USING (pid)
      WHERE a.datname = current_database() AND a.backend_xmin IS NOT NULL AND pid <> pg_backend_pid()
      GROUP BY 1 HAVING bool_or(l.relation = 'pg_catalog.pg_extension'::regclass)
        OR ? AND bool_or(l.relation >= 16384) IS NOT TRUE
      """;

  /** A base backup and {@code pg_receivewal} report no replay position. */
  private static final String HAS_STANDBY =
      """
      SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND active AND xmin IS NOT NULL)
        OR EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname IS NULL
          AND (backend_xmin IS NOT NULL OR pid IN (SELECT pid FROM pg_stat_replication WHERE replay_lsn IS NOT NULL)))
      """;

  private PossibleDumps() {}

  /**
   * Returns whether a connected standby may run a dump, which the replay of a {@code TRUNCATE}
   * would cancel. Its feedback is absent or seconds old, so it cannot rule one out.
   */
  static boolean mayRunOnStandby(Connection connection, long outboxBytes) throws SQLException {
    return outboxBytes < MAX_OUTBOX_BYTES && Sql.queryBoolean(connection, HAS_STANDBY);
  }

  /** {@code outboxBytes} is the size of all outbox tables. */
  static boolean mayRunLocally(Connection connection, long outboxBytes) throws SQLException {
    List<String> ids = findTransactions(connection, outboxBytes);
    // The second sample excludes statements that had merely not taken their first lock yet.
    return !ids.isEmpty() && !Collections.disjoint(ids, findTransactions(connection, outboxBytes));
  }

  /** Returns the IDs of virtual transactions and exported snapshots. */
  private static List<String> findTransactions(Connection connection, long outboxBytes)
      throws SQLException {
    boolean isBelowLimit = outboxBytes < MAX_OUTBOX_BYTES;
    List<String> ids = new ArrayList<>();
    // These come first, because the exporter can end as soon as a dump has imported its snapshot.
    if (isBelowLimit
        && SchemaScripts.isInstalled(connection, "superuser/34_exported_snapshots.sql")) {
      ids.addAll(Sql.queryStrings(connection, "SELECT rowship.list_exported_snapshots()"));
    }
    Sql.execute(connection, "SELECT pg_stat_clear_snapshot()");
    ids.addAll(Sql.queryStrings(connection, QUERY, isBelowLimit));
    return ids;
  }
}
