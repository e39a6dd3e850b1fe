package org.rowship.coordination.token;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.rowship.core.token.OwnChangeReport;
import org.rowship.core.token.RecoveryProgress;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.RecoveryReports;
import org.rowship.core.token.RecoveryRequests;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Endpoint;
import org.rowship.replication.progress.OfficeProgress;

/** Asks the offices of a {@link RecoveryScope} for their version vectors. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed request is repeated.
final class RecoveryCheck {
  static final Endpoint<Boolean, RecoveryReport> REPORT =
      new Endpoint<>("token/recovery", Boolean.class, RecoveryReport.class);
  static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  private final OfficeProgress office;
  private final IntFunction<CompletableFuture<RecoveryReport>> reportRequester;
  private final Ticker ticker;
  private final Supplier<RecoveryReport> localReport;
  private final RecoveryReports reports = new RecoveryReports();
  private final RecoveryRequests requests;
  private Set<Integer> requiredIds = Set.of();
  private volatile OwnChangeReport ownChanges;

  RecoveryCheck(
      OfficeProgress office,
      IntFunction<CompletableFuture<RecoveryReport>> reportRequester,
      Supplier<RecoveryReport> localReport,
      Ticker ticker) {
    this.office = office;
    this.reportRequester = reportRequester;
    this.localReport = localReport;
    this.ticker = ticker;
    requests = new RecoveryRequests(office.getOfficeId(), ticker.read());
    ownChanges =
        new OwnChangeReport(
            VersionVector.EMPTY,
            Set.copyOf(office.getTopology().getCandidateNeighborIds(office.getOfficeId())),
            Set.of());
  }

  /** Returns the result as of the last {@link #readProgress}. */
  OwnChangeReport getOwnChangeReport() {
    return ownChanges;
  }

  /** Returns the progress by the reports so far, and sends due requests. */
  RecoveryProgress readProgress(ResumptionStore store) throws SQLException {
    // The membership is read second, so it includes each move in this version vector.
    VersionVector applied = office.getAppliedVersionVector();
    RecoveryScope scope = new RecoveryScope(store.readTopology().orElseThrow(), store.readMoves());
    synchronized (this) {
      Map<Integer, RecoveryReport> known =
          reports.getReportsWith(office.getOfficeId(), localReport.get());
      requiredIds = scope.findRequiredIds(office.getOfficeId(), known);
      sendDueRequests();
      ownChanges = scope.collectOwnChanges(office.getOfficeId(), known, ownChanges.changes());
      return scope.getProgress(office.getOfficeId(), known, applied);
    }
  }

  private void sendDueRequests() {
    Set<Integer> neededIds = Sets.union(requiredIds, reports.getStalePeerIds());
    for (int officeId : requests.takeDueIds(neededIds, office.getTopology(), ticker.read())) {
      RecoveryReports.Request request =
          reports.createRequest(office.getOfficeId(), localReport.get());
      reportRequester.apply(officeId).thenAccept(report -> recordReport(officeId, request, report));
    }
  }

  private synchronized void recordReport(
      int officeId, RecoveryReports.Request request, RecoveryReport report) {
    int previousGeneration = reports.getGeneration();
    reports.recordAnswer(officeId, request, report);
    if (previousGeneration != reports.getGeneration()) {
      requests.markObsolete();
      sendDueRequests();
    }
  }
}
