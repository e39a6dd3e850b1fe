package org.rowship.storage.catalog;

import com.google.common.collect.Comparators;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Schedules the attempts of a transaction that takes strong table locks. Applications queue behind
 * a waiting lock request, so each wait is short and the delay between attempts grows.
 */
public final class LockBackoff {
  /** Below PostgreSQL's default deadlock_timeout, so that an application is never the victim. */
  public static final Duration DEADLOCK_SAFE_TIMEOUT = Duration.ofMillis(800);

  private static final Duration MAX_DELAY = Duration.ofSeconds(40);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Repeated attempts block applications for at most a sixth of the time. */
  private static final int DELAY_TO_TIMEOUT_RATIO = 5;

  /** A prepared transaction has no process. A call that waits for a receipt blocks no attempt. */
  private static final String BLOCKERS =
      """
      SELECT CASE WHEN l.pid IS NULL THEN format('a prepared transaction on %s (see pg_prepared_xacts)', min(l.relation::regclass::text))
        ELSE format('process %1$s on %2$s (end its transaction, or run SELECT pg_terminate_backend(%1$s))', l.pid, min(l.relation::regclass::text)) END
      FROM pg_locks l JOIN pg_database d ON d.oid = l.database JOIN pg_class c ON c.oid = l.relation LEFT JOIN pg_stat_activity a USING (pid)
      WHERE d.datname = current_database() AND l.granted AND l.mode <> 'SIReadLock' AND c.relkind IN ('r', 'p', 'v')
        AND (l.pid IS NULL OR a.backend_type = 'client backend' AND a.xact_start < now() - ? * interval '1 ms')
        AND (c.relnamespace = 'rowship'::regnamespace OR coalesce(pg_partition_root(c.oid), c.oid) IN (SELECT relation FROM rowship.replicated_table))
        AND NOT (c.relnamespace = 'rowship'::regnamespace
          AND c.relname IN ('confirmed_receipt', 'confirmed_epoch_receipt', 'local_state', 'office', 'replicated_table'))
      GROUP BY l.pid ORDER BY min(a.xact_start) NULLS FIRST LIMIT 3
      """;

  private final Duration maxTimeout;
  private Duration timeout = Duration.ofMillis(400);
  private Duration delay = Duration.ofMillis(250);
  private long attemptStartNanos = System.nanoTime();
  private boolean hasYielded;

  public LockBackoff(Duration maxTimeout) {
    this.maxTimeout = maxTimeout;
  }

  /** Limits the lock waits of the current transaction. */
  public void limitLockWaits(Connection connection) throws SQLException {
    attemptStartNanos = System.nanoTime();
    // PostgreSQL cancels a blocking autovacuum only at the waiter's deadlock check.
    Sql.execute(
        connection,
        "SET LOCAL deadlock_timeout = 1; SET LOCAL lock_timeout = " + timeout.toMillis());
  }

  /** Returns whether an attempt may roll back for another transaction's sake, which one may. */
  public boolean tryYield() {
    boolean mayYield = !hasYielded;
    hasYielded = true;
    return mayYield;
  }

  /** Names the transactions that have held locks since before the last attempt. */
  public String describeBlockers(Connection connection) throws SQLException {
    List<String> blockers = findBlockers(connection);
    return blockers.isEmpty() ? "other transactions" : String.join(", ", blockers);
  }

  /**
   * Waits after a failed attempt. A longer timeout does not help against a transaction that stays
   * open, so it grows only if the blockers have ended.
   */
  public void waitForRetry(Connection connection) throws SQLException, InterruptedException {
    long endNanos = System.nanoTime() + delay.toNanos();
    Thread.sleep(Comparators.min(delay, timeout.multipliedBy(DELAY_TO_TIMEOUT_RATIO)).toMillis());
    if (findBlockers(connection).isEmpty()) {
      timeout = Comparators.min(timeout.multipliedBy(2), maxTimeout);
    }
    while (System.nanoTime() - endNanos < 0 && !findBlockers(connection).isEmpty()) {
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    delay = Comparators.min(delay.multipliedBy(3), MAX_DELAY);
  }

  private List<String> findBlockers(Connection connection) throws SQLException {
    long ageMillis = Duration.ofNanos(System.nanoTime() - attemptStartNanos).toMillis();
    return Sql.queryStrings(connection, BLOCKERS, ageMillis);
  }
}
