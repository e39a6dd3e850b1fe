package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Signal;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.RelaxedChecks.Check;
import org.rowship.storage.catalog.RelaxedChecks.Rejection;
import org.rowship.storage.catalog.RelaxedChecks.Relaxation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relaxes each {@code CHECK} or {@code NOT NULL} constraint that rejects a replicated row, so that
 * the writer's next attempt succeeds, and restores it once no row violates it. Neither step changes
 * a row, so each office acts alone. See {@link RelaxedChecks}.
 */
public final class CheckRelaxer {
  private static final Logger LOG = LoggerFactory.getLogger(CheckRelaxer.class);
  private static final Duration RESTORE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

  /** A blocked writer repeats its attempt more often than this. */
  private static final Duration REJECTION_LIFETIME = Duration.ofMinutes(2);

  /** A scan that finds a violating row is repeated, which may take a fiftieth of the time. */
  private static final int SCAN_PAUSE_FACTOR = 50;

  /** A scan during which the agent was stopped must not delay the next one for hours. */
  private static final Duration MAX_SCAN_PAUSE = Duration.ofMinutes(10);

  /** The replica role turns off the DDL guard, and the lock excludes a migration. */
  private static final String BEGIN_CHANGE =
      "SET LOCAL session_replication_role = replica; LOCK TABLE rowship.migration_column IN ACCESS SHARE MODE";

  /** The first and the last report of one rejection. */
  private record Reports(long firstNanos, long lastNanos) {}

  private final Map<Rejection, Reports> reportsByRejection = new ConcurrentHashMap<>();
  private final Signal signal = new Signal();
  private final LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
  private long restoreAtNanos = System.nanoTime() + RESTORE_INTERVAL.toNanos();
  private String loggedFailure = "";

  /** Takes any failure of a write in the replica role. Thread-safe. */
  public void recordFailure(Exception failure) {
    Optional<Rejection> rejection = RelaxedChecks.findRejection(failure);
    if (rejection.isPresent()) {
      long nowNanos = System.nanoTime();
      reportsByRejection.merge(
          rejection.get(),
          new Reports(nowNanos, nowNanos),
          (earlier, unused) -> new Reports(earlier.firstNanos(), nowNanos));
      signal.notifyWaiter();
    }
  }

  /**
   * Runs until it is interrupted.
   *
   * @param hasWaitingRows whether a blocked channel or a snapshot may still need a relaxed check
   */
  public void run(ConnectionPool pool, BooleanSupplier hasWaitingRows)
      throws SQLException, InterruptedException {
    while (true) {
      signal.await(RESTORE_INTERVAL);
      try {
        relaxChecks(pool);
        if (System.nanoTime() - restoreAtNanos >= 0 && !hasWaitingRows.getAsBoolean()) {
          restoreChecks(pool);
        }
      } catch (SQLException e) {
        waitAfterFailure(pool, e);
      }
    }
  }

  private void waitAfterFailure(ConnectionPool pool, SQLException failure)
      throws SQLException, InterruptedException {
    if (SqlStates.isLockFailure(failure)) {
      try (ConnectionPool.Lease lease = pool.borrow()) {
        backoff.waitForRetry(lease.getConnection());
      }
      signal.notifyWaiter();
      return;
    }
    String message = String.valueOf(failure.getMessage());
    if (!message.equals(loggedFailure)) {
      LOG.warn("relaxing or restoring a constraint fails and will be retried: {}", message);
      loggedFailure = message;
    }
    Thread.sleep(FAILURE_DELAY.toMillis());
  }

  private void relaxChecks(ConnectionPool pool) throws SQLException {
    reportsByRejection
        .values()
        .removeIf(
            reports -> System.nanoTime() - reports.lastNanos() > REJECTION_LIFETIME.toNanos());
    for (Map.Entry<Rejection, Reports> entry : Map.copyOf(reportsByRejection).entrySet()) {
      if (pool.call(connection -> tryRelax(connection, entry.getKey(), entry.getValue()))) {
        reportsByRejection.remove(entry.getKey());
      }
    }
  }

  /**
   * Returns false while a direct constraint has rejected rows for less than the policy's delay. Its
   * office has chosen that rule, so the rows' origin and the operator may act first.
   */
  private boolean tryRelax(Connection connection, Rejection rejection, Reports reports)
      throws SQLException {
    beginChange(connection);
    Relaxation relaxation = RelaxedChecks.findRelaxation(connection, rejection).orElse(null);
    if (relaxation == null) {
      return true;
    } else if (relaxation.isDirect()
        && reports.lastNanos() - reports.firstNanos()
            < RejectionPolicy.readDelay(connection).toNanos()) {
      return false;
    }
    Sql.execute(connection, relaxation.statement());
    commitChange(connection);
    restoreAtNanos = System.nanoTime() + RESTORE_INTERVAL.toNanos();
    LOG.warn(
        "a replicated row violates {}, which binds only applications until no row violates it; see 'rowship conflict list'",
        relaxation.description());
    return true;
  }

  private void restoreChecks(ConnectionPool pool) throws SQLException {
    restoreAtNanos = System.nanoTime() + RESTORE_INTERVAL.toNanos();
    long scanNanos = 0;
    for (Check check : pool.call(RelaxedChecks::readChecks)) {
      scanNanos += pool.call(connection -> restoreCheck(connection, check));
    }
    restoreAtNanos += Math.min(SCAN_PAUSE_FACTOR * scanNanos, MAX_SCAN_PAUSE.toNanos());
  }

  /**
   * The first scan blocks no application. The validation scans again under the table's lock.
   * Returns the nanoseconds of a scan that has found a violating row, and otherwise 0.
   */
  private long restoreCheck(Connection connection, Check check) throws SQLException {
    beginChange(connection);
    if (!RelaxedChecks.readChecks(connection).contains(check)
        || hasOpenConflict(connection, check)) {
      return 0;
    }
    long startNanos = System.nanoTime();
    if (RelaxedChecks.isViolated(connection, check)) {
      return System.nanoTime() - startNanos;
    }
    ApplicationSettings.executeScript(connection, check.restoreStatement());
    commitChange(connection);
    LOG.info("restored the constraint {} of {}", check.name(), check.memberName());
    return 0;
  }

  private static boolean hasOpenConflict(Connection connection, Check check) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.violation WHERE is_head AND cause = 'orphan' AND table_id = ? AND ? = ANY (foreign_key_names))",
        check.tableId(),
        TableConstraints.RelaxedCheck.formatName(check));
  }

  private void beginChange(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    backoff.limitLockWaits(connection);
    Sql.execute(connection, BEGIN_CHANGE);
  }

  private static void commitChange(Connection connection) throws SQLException {
    Sql.execute(connection, "INSERT INTO rowship.catalog_change DEFAULT VALUES");
    connection.commit();
  }
}
