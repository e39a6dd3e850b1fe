package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.TaskGroup;

/**
 * One attempt to lock all exchanged tables without making an application a deadlock victim, which
 * waiting for one table while holding another would.
 *
 * <p>The exchange transaction holds {@code ACCESS SHARE} locks. One <i>barrier</i> connection for
 * each table requests {@code ACCESS EXCLUSIVE} and stays queued, so new transactions queue behind
 * it. The transactions that already hold a lock or an MVCC snapshot are moved ahead of the barriers
 * until none is left. The exchange transaction then gets all locks at once, since a holder precedes
 * all waiters.
 */
final class ExchangeLock implements AutoCloseable {
  static final String GRANTED_LOCKS =
      """
      FROM pg_locks l WHERE granted AND mode <> 'SIReadLock' AND relation = ANY (?::text[]::regclass[])
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())""";

  private static final String MARKER = "rowship_shadow.horizon_marker";

  private final Connection monitor;
  private final List<String> barrierTables;
  private final List<String> lockedTables;
  private final int timeoutMillis;
  private final ConnectionWorkers waiters;
  private volatile boolean hasBarrierEnded;
  private volatile boolean areOldSnapshotsGone;

  ExchangeLock(
      Database database,
      TaskGroup tasks,
      Connection monitor,
      ShadowSet shadows,
      boolean usesBarriers,
      int timeoutMillis)
      throws SQLException {
    this.monitor = monitor;
    this.timeoutMillis = timeoutMillis;
    barrierTables = usesBarriers ? getBarrierTables(shadows) : List.of();
    lockedTables = getLockedTables(shadows);
    Sql.execute(monitor, "DROP INDEX IF EXISTS " + MARKER + "_index");
    // With cold catalog caches, a waiting barrier holds an MVCC snapshot, for which the index build
    // would wait.
    String script =
        barrierTables.stream()
            .map(name -> "BEGIN; LOCK TABLE ONLY " + name + " IN ACCESS SHARE MODE; COMMIT;")
            .collect(
                Collectors.joining(
                    "",
                    "SET session_replication_role = replica;",
                    "SET lock_timeout = " + timeoutMillis));
    waiters =
        ConnectionWorkers.open(
            "exchange-barrier", database, tasks, barrierTables.size() + 1, script);
  }

  static List<String> getBarrierTables(ShadowSet shadows) {
    return shadows.getTables().stream()
        .filter(table -> !table.table().isInternal())
        .flatMap(table -> table.rows().members().stream())
        .map(ShadowRelation.Member::liveName)
        .toList();
  }

  /**
   * The agent locks {@code migration_column} before it reads rows together with their version
   * vector.
   */
  static List<String> getLockedTables(ShadowSet shadows) {
    return Stream.concat(
            shadows.getMembers().stream()
                .flatMap(member -> Stream.of(member.liveName(), member.shadowName())),
            Stream.of("rowship.migration_column"))
        .toList();
  }

  /**
   * Locks the tables in the open transaction of {@code exchange}, or throws {@link RetryException}.
   */
  void acquire(Connection exchange) throws SQLException, InterruptedException {
    if (waiters.getConnections().size() <= barrierTables.size()) {
      throw new RetryException((barrierTables.size() + 1) + " free database connections");
    }
    // The idle timeout frees the applications if the agent is frozen.
    Sql.execute(
        exchange,
        "SET LOCAL idle_in_transaction_session_timeout = %s; %s IN ACCESS SHARE MODE; SET LOCAL deadlock_timeout = 1; SET LOCAL lock_timeout = 2; SET LOCAL log_min_messages = fatal; SAVEPOINT unlocked"
            .formatted(10 * timeoutMillis, getLockStatement()));
    long deadlineNanos = System.nanoTime() + timeoutMillis * 1_000_000L;
    if (barrierTables.isEmpty()) {
      acquireWithoutBarriers(exchange, deadlineNanos);
    } else {
      acquireBehindBarriers(exchange, deadlineNanos);
    }
    Sql.execute(
        exchange,
        "RELEASE unlocked; SET LOCAL lock_timeout = 25; SET LOCAL idle_in_transaction_session_timeout = 900");
  }

  /**
   * The locks come first, so that no MVCC snapshot that survives the wait has read the old files.
   */
  private void acquireWithoutBarriers(Connection exchange, long deadlineNanos)
      throws SQLException, InterruptedException {
    while (!tryLock(exchange, getLockStatement())) {
      checkDeadline(deadlineNanos);
    }
    waiters.submit(this::awaitOldSnapshots);
    waiters.finish();
  }

  private void acquireBehindBarriers(Connection exchange, long deadlineNanos)
      throws SQLException, InterruptedException {
    for (String table : barrierTables) {
      waiters.submit(connection -> runBarrier(connection, table));
    }
    while (countWaiters(monitor, "relation") < barrierTables.size()) {
      checkDeadline(deadlineNanos);
    }
    waiters.submit(this::awaitOldSnapshots);
    // The exchange transaction must be idle while the index build lists the MVCC snapshots, or it
    // waits for that too.
    while (!areOldSnapshotsGone && countWaiters(monitor, "virtualxid") == 0) {
      checkDeadline(deadlineNanos);
    }
    while (true) {
      boolean mayLock = areOldSnapshotsGone;
      // The names are qualified, because the two connections can have different search paths.
      List<String> busyTables =
          Sql.queryStrings(
              monitor,
              "SELECT DISTINCT (pg_identify_object('pg_class'::regclass, relation, 0)).identity "
                  + GRANTED_LOCKS
                  + " AND pid IS DISTINCT FROM ?",
              Stream.concat(lockedTables.stream(), Stream.of(MARKER)).toArray(String[]::new),
              getProcessId(exchange));
      for (String table : busyTables) {
        // The deadlock check of this request moves the transactions that block it ahead of the
        // barriers.
        tryLock(exchange, "LOCK TABLE ONLY " + table + "; ROLLBACK TO unlocked");
      }
      if (mayLock
          && busyTables.isEmpty()
          && tryLock(
              exchange,
              getLockStatement() + "; SET LOCAL idle_in_transaction_session_timeout = 900")) {
        if (countWaiters(exchange, "relation") < barrierTables.size()) {
          throw createTimeout();
        }
        return;
      }
      checkDeadline(deadlineNanos);
    }
  }

  @Override
  public void close() throws SQLException {
    waiters.close();
  }

  private void checkDeadline(long deadlineNanos) throws SQLException {
    if (hasBarrierEnded || System.nanoTime() - deadlineNanos > 0) {
      throw createTimeout();
    }
  }

  private RetryException createTimeout() throws SQLException {
    return new RetryException(
        "transactions that last over "
            + timeoutMillis
            + " ms, such as "
            + new SnapshotHorizon(monitor, List.of()).describeBlocker());
  }

  private void runBarrier(Connection connection, String table) throws SQLException {
    try {
      Sql.execute(connection, "BEGIN; LOCK TABLE ONLY " + table + "; ROLLBACK");
    } finally {
      hasBarrierEnded = true;
    }
  }

  /**
   * A reader that has rolled back to a savepoint holds no lock, and would read both sets of files.
   * A concurrent index build waits for its MVCC snapshot, and holds a lock on the marker meanwhile.
   */
  private void awaitOldSnapshots(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "CREATE INDEX CONCURRENTLY horizon_marker_index ON " + MARKER + " (generation)");
    areOldSnapshotsGone = true;
  }

  private int countWaiters(Connection connection, String lockType) throws SQLException {
    int[] processIds = new int[barrierTables.size() + 1];
    for (int index = 0; index < processIds.length; index++) {
      processIds[index] = getProcessId(waiters.getConnections().get(index));
    }
    return Sql.queryInt(
        connection,
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = ? AND pid = ANY (?)",
        lockType,
        processIds);
  }

  private String getLockStatement() {
    return "LOCK TABLE ONLY " + String.join(", ONLY ", lockedTables);
  }

  /** After a timeout, it rolls back to the savepoint {@code unlocked}. */
  static boolean tryLock(Connection exchange, String script) throws SQLException {
    try {
      Sql.execute(exchange, script);
      return true;
    } catch (SQLException e) {
      // A timeout that fires as the lock is granted can be reported as a cancellation.
      if (!SqlStates.isLockFailure(e) && !SqlStates.isCancellation(e)) {
        throw e;
      }
      Sql.execute(exchange, "ROLLBACK TO unlocked");
      return false;
    }
  }

  private static int getProcessId(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }
}
