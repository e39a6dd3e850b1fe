package org.rowship.operations.status;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.ConflictCounter;
import org.rowship.operations.status.OfficeReport.Aged;
import org.rowship.operations.status.OfficeReport.Batch;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;

/**
 * Counts the open conflicts and writes the snapshot behind the SQL views. It runs in its own
 * thread, so that a database that does not respond delays no status request.
 */
final class StatusStore {
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(10);

  private final Semaphore requests = new Semaphore(0);
  private volatile CountDownLatch nextPass = new CountDownLatch(1);
  private volatile @Nullable Long openConflictCount;
  private volatile long lastPassNanos = System.nanoTime();
  private final ConflictCounter conflictCounter = new ConflictCounter();

  /** Runs until it is interrupted or the connection fails. */
  void run(ConnectionPool pool, ReportExchange exchange, Supplier<NetworkStatus> status)
      throws SQLException, InterruptedException {
    exchange.mergeReports(pool.call(StatusStore::readReports));
    boolean requested = true;
    while (true) {
      CountDownLatch pass = nextPass;
      nextPass = new CountDownLatch(1);
      update(pool, exchange, status, requested);
      lastPassNanos = System.nanoTime();
      pass.countDown();
      requested = requests.tryAcquire(WRITE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      requests.drainPermits();
    }
  }

  private void update(
      ConnectionPool pool,
      ReportExchange exchange,
      Supplier<NetworkStatus> status,
      boolean requested)
      throws SQLException {
    pool.run(
        connection -> {
          openConflictCount = conflictCounter.countOpen(connection, requested);
          writeSnapshot(connection, status.get(), exchange.getReports());
        });
  }

  /** Updates the count and the views, and returns false if that takes longer than the timeout. */
  boolean requestUpdate(Duration timeout) throws InterruptedException {
    CountDownLatch pass = nextPass;
    requests.release();
    return pass.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Nullable Long getOpenConflictCount() {
    return openConflictCount;
  }

  /** Returns for how long an update has been overdue; negative if none is. */
  Duration getOverdueTime() {
    return Duration.ofNanos(System.nanoTime() - lastPassNanos).minus(WRITE_INTERVAL);
  }

  private static List<Aged> readReports(Connection connection) throws SQLException {
    return Sql.query(
            connection,
            """
            SELECT reports, greatest(0, extract(epoch FROM now() - updated_at) * 1000)::bigint
            FROM rowship.status_snapshot
            """,
            row -> {
              long snapshotAgeMillis = row.getLong(2);
              return Json.decode(row.getBytes(1), Batch.class).reports().stream()
                  .map(aged -> new Aged(aged.ageMillis() + snapshotAgeMillis, aged.report()))
                  .toList();
            })
        .stream()
        .findAny()
        .orElse(List.of());
  }

  private static void writeSnapshot(Connection connection, NetworkStatus status, List<Aged> reports)
      throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.status_snapshot (updated_at, status, reports) VALUES (now(), ?::json, ?)
        ON CONFLICT (is_singleton) DO UPDATE
        SET updated_at = excluded.updated_at, status = excluded.status, reports = excluded.reports
        """,
        new String(Json.encode(status), StandardCharsets.UTF_8),
        Json.encode(new Batch(reports)));
  }
}
