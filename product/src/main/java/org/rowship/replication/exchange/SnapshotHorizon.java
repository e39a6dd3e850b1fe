package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Tells when every MVCC snapshot includes the commits before a mark. That is so once VACUUM finds a
 * row that was updated at the mark all-visible. A standby reports its snapshots through {@code
 * hot_standby_feedback}, or else ends them before it replays that VACUUM.
 *
 * @param lockHolders the transactions that held a lock on one of the tables at the mark
 */
public record SnapshotHorizon(Connection connection, List<String> lockHolders) {
  private static final String BLOCKER =
      """
      SELECT description FROM (
        SELECT format('%s %s (application %L, database %s; end its transaction, or run SELECT pg_terminate_backend(%2$s))', backend_type, pid, application_name, datname),
          CASE WHEN pid IN (SELECT pid FROM pg_locks WHERE virtualtransaction = ANY (?)) THEN 2147483647
            ELSE greatest(age(backend_xmin) - 0.5, age(backend_xid)) END
        FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND backend_type <> 'autovacuum worker'
          AND (backend_xid IS NOT NULL OR coalesce(datname = current_database(), true))
        UNION ALL SELECT format('the prepared transaction %L', gid), age(transaction) FROM pg_prepared_xacts
        UNION ALL SELECT format('the standby of replication slot %s', slot_name), age(xmin) - 0.5 FROM pg_replication_slots
        UNION ALL SELECT 'older transactions', -1) blocker (description, age)
      ORDER BY age DESC NULLS LAST LIMIT 1
      """;

  /** The update is flushed, because only then can its row be marked as committed. */
  static SnapshotHorizon setMark(Connection connection, List<String> tableNames)
      throws SQLException {
    Sql.execute(
        connection,
        "BEGIN; SET LOCAL synchronous_commit = local; UPDATE rowship_shadow.horizon_marker SET generation = generation + 1; COMMIT");
    return new SnapshotHorizon(
        connection,
        Sql.queryStrings(
            connection,
            "SELECT DISTINCT virtualtransaction "
                + ExchangeLock.GRANTED_LOCKS
                + " AND NOT EXISTS (SELECT FROM pg_stat_activity a WHERE a.pid = l.pid AND backend_type = 'autovacuum worker')",
            (Object) tableNames.toArray(String[]::new)));
  }

  /**
   * Returns whether each MVCC snapshot includes all commits that wrote the small table {@code
   * tableName}.
   */
  public static boolean isAllVisible(Connection connection, String tableName) throws SQLException {
    Sql.execute(connection, "VACUUM (TRUNCATE off, INDEX_CLEANUP on) " + tableName);
    return Sql.queryBoolean(
        connection,
        "SELECT relallvisible = relpages FROM pg_class WHERE oid = ?::regclass",
        tableName);
  }

  boolean hasPassed() throws SQLException {
    return isAllVisible(connection, "rowship_shadow.horizon_marker")
        && Sql.queryBoolean(
            connection,
            "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE virtualtransaction = ANY (?) AND mode <> 'SIReadLock')",
            (Object) lockHolders.toArray(String[]::new));
  }

  String describeBlocker() throws SQLException {
    return Sql.queryString(connection, BLOCKER, (Object) lockHolders.toArray(String[]::new));
  }
}
