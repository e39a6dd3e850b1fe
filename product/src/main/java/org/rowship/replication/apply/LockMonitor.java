package org.rowship.replication.apply;

import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Blockers;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Signal;
import org.rowship.storage.catalog.SchemaScripts;

/**
 * Cancels the lock waits of queued apply transactions that must not continue. One that is in a
 * deadlock is cancelled before the application's own check makes the application the victim, unless
 * its {@link LockPolicy} says otherwise. One whose blockers do not change is cancelled so that it
 * releases its rows and its connection.
 */
final class LockMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
  private static final Duration MIN_WAIT = Duration.ofSeconds(1);
  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  /**
   * Returns no row unless the backend waits: whether for itself, for which transactions, and for
   * which processes.
   */
  private static final String BLOCKERS =
      """
      WITH RECURSIVE waiter (pid) AS (SELECT ?::int),
        direct (pid) AS (SELECT unnest(pg_blocking_pids(pid)) FROM waiter),
        blocker (pid) AS (TABLE direct UNION SELECT unnest(pg_blocking_pids(pid)) FROM blocker)
      SELECT pid IN (TABLE blocker), ARRAY(
        SELECT virtualxid FROM pg_locks JOIN direct USING (pid) WHERE virtualxid = virtualtransaction ORDER BY 1)::text,
        ARRAY(TABLE direct)
      FROM waiter WHERE EXISTS (TABLE direct)
      """;

  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final Signal signal = new Signal();

  /** Outlives the attempts, so that a long transaction costs each channel no second full wait. */
  private final Map<String, Long> firstSeenNanosByBlockers =
      CacheBuilder.newBuilder().expireAfterAccess(MAX_WAIT).<String, Long>build().asMap();

  /** One monitored transaction. No cancellation is sent after {@link #close()} returns. */
  final class Watch implements AutoCloseable {
    private final int backendPid;
    private final LockPolicy policy;
    private ApplyFailure.@Nullable Kind cancellation;
    private String blockerDescription = "";

    private Watch(int backendPid, LockPolicy policy) {
      this.backendPid = backendPid;
      this.policy = policy;
    }

    synchronized ApplyFailure.@Nullable Kind getCancellation() {
      return cancellation;
    }

    synchronized String getBlockerDescription() {
      return blockerDescription;
    }

    @Override
    public synchronized void close() {
      watches.remove(this);
    }

    private synchronized void checkWait(Connection connection) throws SQLException {
      if (!watches.contains(this)) {
        return;
      }
      Sql.forEachRow(
          connection,
          BLOCKERS,
          row -> {
            if (row.getBoolean(1)
                && policy.winsDeadlocks()
                && SchemaScripts.isInstalled(connection, "superuser/50_deadlock.sql")) {
              Sql.queryLong(connection, "SELECT rowship.cancel_deadlocked_blockers(?)", backendPid);
            } else if (row.getBoolean(1) || isOverdue(row.getString(2), System.nanoTime())) {
              cancellation =
                  row.getBoolean(1) ? ApplyFailure.Kind.DEADLOCK : ApplyFailure.Kind.LOCK_TIMEOUT;
              blockerDescription = Blockers.describeProcesses(row.getArray(3));
              Sql.queryBoolean(connection, "SELECT pg_cancel_backend(?)", backendPid);
            }
          },
          backendPid);
    }

    /** New blockers get as long as the changes had already waited, so the limit keeps doubling. */
    private boolean isOverdue(String blockers, long nowNanos) {
      long firstSeenNanos = firstSeenNanosByBlockers.computeIfAbsent(blockers, key -> nowNanos);
      return nowNanos - firstSeenNanos
          > Longs.constrainToRange(
              firstSeenNanos - policy.firstAttemptNanos(), MIN_WAIT.toNanos(), MAX_WAIT.toNanos());
    }
  }

  Watch watchBackend(int backendPid, LockPolicy policy) {
    Watch watch = new Watch(backendPid, policy);
    if (policy.isQueued()) {
      watches.add(watch);
      signal.notifyWaiter();
    }
    return watch;
  }

  void run(ConnectionPool pool) throws SQLException, InterruptedException {
    while (true) {
      if (watches.isEmpty()) {
        signal.await(MAX_WAIT);
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
      for (Watch watch : watches) {
        pool.run(watch::checkWait);
      }
    }
  }
}
