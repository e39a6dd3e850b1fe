package org.rowship.operations.status;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.merge.MergeStatus;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.replication.constraint.LocalOrphans;
import org.rowship.replication.progress.Replication;

/**
 * Measures this office's {@link OfficeHealth}. Each query has a statement timeout, so one that
 * takes longer shows that the server does not respond.
 */
final class HealthMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(200);
  private static final String BEGIN =
      "BEGIN; SET LOCAL statement_timeout = '2s'; SET LOCAL lock_timeout = '50ms'";

  /** Counting a large merge queue takes at most 1/20 of the time. */
  private static final int MERGE_PAUSE_FACTOR = 20;

  private final Replication replication;
  private final Supplier<List<String>> waitObstacles;
  private final UpdateLoop loop = new UpdateLoop();
  private final Stopwatch session = Stopwatch.createStarted();
  private volatile @Nullable Stopwatch runningQuery;
  private volatile @Nullable Long retainedWalBytes;
  private volatile @Nullable OfficeCredentials credentials;
  private volatile @Nullable MergeStatus merge;
  private volatile Map<String, Stopwatch> waitsByCause = Map.of();
  private volatile boolean hasUnadoptedRows;
  private volatile List<String> warnings = List.of();
  private Duration nextMergeReadTime = Duration.ZERO;

  HealthMonitor(Replication replication, Supplier<List<String>> waitObstacles) {
    this.waitObstacles = waitObstacles;
    this.replication = replication;
  }

  void run(ConnectionPool pool, Supplier<List<String>> taskFailures)
      throws SQLException, InterruptedException {
    loop.run(INTERVAL, isRequested -> measureDatabase(pool, taskFailures.get()));
  }

  void readCertificates(Path tlsDirectory) throws IOException {
    credentials = OfficeCredentials.read(tlsDirectory);
  }

  void requestUpdate() throws InterruptedException {
    loop.requestUpdate(REQUEST_TIMEOUT);
  }

  OfficeHealth getHealth() {
    Stopwatch query = runningQuery;
    long queryWaitSeconds = query == null ? 0 : query.elapsed().toSeconds();
    boolean isMeasured = queryWaitSeconds < OfficeHealth.UNRESPONSIVE_SECONDS;
    OfficeCredentials current = credentials;
    return new OfficeHealth(
        session.elapsed().toSeconds(),
        queryWaitSeconds,
        isMeasured ? retainedWalBytes : null,
        current == null ? null : getSecondsLeft(current.certificate()),
        current == null ? null : getSecondsLeft(current.authorityCertificate()),
        isMeasured ? merge : null,
        waitsByCause.entrySet().stream()
            .filter(wait -> isMeasured)
            .map(
                wait ->
                    new OfficeHealth.Wait(
                        wait.getValue().elapsed().toSeconds(),
                        ReportSampler.shortenText(wait.getKey())))
            .toList(),
        hasUnadoptedRows,
        waitObstacles.get(),
        warnings);
  }

  private void measureDatabase(ConnectionPool pool, List<String> taskFailures) throws SQLException {
    List<String> causes = new ArrayList<>(taskFailures);
    tryQuery(pool, DatabaseProbes::findServerWaits).ifPresent(causes::addAll);
    tryQuery(pool, DatabaseProbes::findMigrationWaits).ifPresent(causes::addAll);
    tryQuery(pool, DatabaseProbes::findCaptureWaits).ifPresent(causes::addAll);
    hasUnadoptedRows = tryQuery(pool, DatabaseProbes::hasUnadoptedRows).orElse(hasUnadoptedRows);
    warnings = tryQuery(pool, this::findWarnings).orElse(warnings);
    waitsByCause =
        Maps.toMap(causes, cause -> waitsByCause.getOrDefault(cause, Stopwatch.createStarted()));
    retainedWalBytes =
        tryQuery(pool, DatabaseProbes::readRetainedWalBytes).flatMap(bytes -> bytes).orElse(null);
    Duration startTime = session.elapsed();
    if (replication.isHeadOffice() && startTime.compareTo(nextMergeReadTime) >= 0) {
      merge = tryQuery(pool, MergeStatus::read).orElse(null);
      nextMergeReadTime =
          startTime.plus(session.elapsed().minus(startTime).multipliedBy(MERGE_PAUSE_FACTOR));
    }
  }

  private List<String> findWarnings(Connection connection) throws SQLException {
    List<String> found = new ArrayList<>(LocalOrphans.describeOrphans(connection));
    if (replication.isHeadOffice()) {
      found.addAll(DatabaseProbes.describeDiscardedEdits(connection));
    }
    return found;
  }

  /** The result is empty after a timeout. */
  private <T> Optional<T> tryQuery(ConnectionPool pool, ConnectionPool.Query<T> query)
      throws SQLException {
    runningQuery = Stopwatch.createStarted();
    try (ConnectionPool.Lease lease = pool.borrow()) {
      Sql.execute(lease.getConnection(), BEGIN);
      return Optional.of(query.run(lease.getConnection()));
    } catch (SQLException e) {
      if (SqlStates.isCancellation(e) || SqlStates.isLockFailure(e)) {
        return Optional.empty();
      }
      throw e;
    } finally {
      runningQuery = null;
    }
  }

  private static long getSecondsLeft(X509Certificate certificate) {
    return Duration.between(Instant.now(), certificate.getNotAfter().toInstant()).toSeconds();
  }
}
