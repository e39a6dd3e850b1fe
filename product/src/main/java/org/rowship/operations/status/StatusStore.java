package org.rowship.operations.status;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.ConflictCounter;
import org.rowship.operations.status.OfficeReport.Aged;
import org.rowship.operations.status.OfficeReport.Batch;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;

/** Counts the open conflicts and writes the snapshot behind the SQL views. */
final class StatusStore {
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_COUNT_AGE = Duration.ofSeconds(30);

  private final UpdateLoop loop = new UpdateLoop();
  private final ConflictCounter conflictCounter = new ConflictCounter();
  private volatile @Nullable ConflictCounts conflictCounts;

  record ConflictCounts(long total, Map<String, Long> byTable, Stopwatch age) {}

  /** Runs until it is interrupted or the connection fails. */
  void run(ConnectionPool pool, ReportExchange exchange, Supplier<NetworkStatus> status)
      throws SQLException, InterruptedException {
    exchange.mergeReports(pool.call(StatusStore::readReports));
    loop.run(
        WRITE_INTERVAL,
        isRequested -> {
          long total = pool.call(connection -> conflictCounter.countOpen(connection, isRequested));
          conflictCounts =
              new ConflictCounts(
                  total, conflictCounter.getCountsByTable(), Stopwatch.createStarted());
          pool.run(connection -> writeSnapshot(connection, status.get(), exchange.getReports()));
        });
  }

  void requestUpdate() throws InterruptedException {
    loop.requestUpdate(REQUEST_TIMEOUT);
  }

  /** Returns null if there is no recent count. */
  @Nullable ConflictCounts getConflictCounts() {
    ConflictCounts counts = conflictCounts;
    return counts == null || counts.age().elapsed().compareTo(MAX_COUNT_AGE) > 0 ? null : counts;
  }

  private static List<Aged> readReports(Connection connection) throws SQLException {
    return Sql.queryFirst(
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
        StatusRedactor.redactJson(Json.encodeText(status)),
        Json.encode(new Batch(reports)));
  }
}
