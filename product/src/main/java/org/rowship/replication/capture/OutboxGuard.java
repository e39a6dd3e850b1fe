package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.exchange.SnapshotHorizon;

/**
 * Keeps a truncation of the outbox from making a dump incomplete. pg_dump takes its snapshot before
 * its locks, and TRUNCATE ignores snapshots. So a dump could get a change in its table, but neither
 * in the outbox nor in the log. A truncation therefore either follows a proof that no such snapshot
 * remains, or makes each dump with an older snapshot fail. See journal/outbox-truncation.md.
 */
final class OutboxGuard {
  private static final String NAME_PREFIX = "outbox_guard_";

  /** The changes that the log had at the last update of the guard's row. */
  private @Nullable VersionVector marked;

  private @Nullable VersionVector visible;

  /**
   * Returns changes whose segments each MVCC snapshot sees, or null before the first proof. A later
   * call proves that for {@code logged}. A standby that is disconnected ends its older snapshots
   * before it replays the proof.
   */
  @Nullable VersionVector advanceHorizon(Connection connection, VersionVector logged)
      throws SQLException {
    String table = "rowship." + NAME_PREFIX + readNumber(connection);
    if (marked == null || SnapshotHorizon.isAllVisible(connection, table)) {
      // VACUUM counts only a flushed commit as visible.
      Sql.execute(
          connection,
          "BEGIN; SET LOCAL synchronous_commit = local; UPDATE %s SET generation = generation + 1; COMMIT"
              .formatted(table));
      visible = marked;
      marked = logged;
    }
    return visible;
  }

  /**
   * Renames the guard in the caller's transaction. A dump with an older snapshot then cannot lock
   * it by the name that it sees.
   */
  static void invalidateOlderDumps(Connection connection) throws SQLException {
    long number = readNumber(connection);
    // The replica role turns off the DDL guard.
    Sql.execute(
        connection,
        "SET LOCAL session_replication_role = replica; LOCK TABLE rowship.%1$s NOWAIT; ALTER TABLE rowship.%1$s RENAME TO %2$s"
            .formatted(NAME_PREFIX + number, NAME_PREFIX + (number + 1)));
  }

  private static long readNumber(Connection connection) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT split_part(relname, '_', -1)::int8 FROM pg_class WHERE relnamespace = 'rowship'::regnamespace AND relkind = 'r' AND starts_with(relname, ?)",
        NAME_PREFIX);
  }
}
