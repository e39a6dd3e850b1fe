package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.token.RecoveryProgress;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.RecoveryReports;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;

/**
 * Asks the offices of a {@link RecoveryScope} for their version vector, and answers such requests.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed request is repeated.
final class RecoveryCheck {
  static final Endpoint<Boolean, RecoveryReport> REPORT =
      new Endpoint<>("token/recovery", Boolean.class, RecoveryReport.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);

  private final Replication replication;
  private final Rpc rpc;
  private final Supplier<RecoveryReport> localReport;
  private final RecoveryReports reports = new RecoveryReports();
  private final Map<Integer, Long> requestedAtNanos = new HashMap<>();
  private Set<Integer> requiredIds = Set.of();

  RecoveryCheck(Replication replication, Rpc rpc, Supplier<RecoveryReport> localReport) {
    this.replication = replication;
    this.rpc = rpc;
    this.localReport = localReport;
    rpc.register(REPORT, (senderId, request) -> localReport.get());
  }

  /** Returns the progress by the reports so far, and sends due requests. */
  RecoveryProgress readProgress(Connection connection) throws SQLException {
    // The membership is read second, so it includes each move in this version vector.
    VersionVector applied = replication.getAppliedVersionVector();
    RecoveryScope scope =
        new RecoveryScope(
            OfficeTable.readTopology(connection).orElseThrow(), OfficeTable.readMoves(connection));
    synchronized (this) {
      Map<Integer, RecoveryReport> known = new HashMap<>(reports.getReports());
      known.put(replication.getOfficeId(), localReport.get());
      requiredIds = scope.findRequiredIds(replication.getOfficeId(), known);
      sendDueRequests();
      return scope.getProgress(replication.getOfficeId(), known, applied);
    }
  }

  /** An office that has answered is asked again too, since it can restart or resume. */
  private void sendDueRequests() {
    for (int officeId : requiredIds) {
      long nowNanos = System.nanoTime();
      Long previousNanos = requestedAtNanos.get(officeId);
      if (previousNanos == null || nowNanos - previousNanos >= REQUEST_INTERVAL.toNanos()) {
        requestedAtNanos.put(officeId, nowNanos);
        int generation = reports.getGeneration();
        rpc.callAsync(officeId, REPORT, true, REQUEST_TIMEOUT)
            .thenAccept(report -> recordReport(officeId, generation, report));
      }
    }
  }

  private synchronized void recordReport(int officeId, int generation, RecoveryReport report) {
    int previousGeneration = reports.getGeneration();
    reports.recordReport(officeId, generation, report);
    if (previousGeneration != reports.getGeneration()) {
      // The obsolete requests are replaced without waiting for REQUEST_INTERVAL.
      requestedAtNanos.clear();
      sendDueRequests();
    }
  }
}
