package org.rowship.coordination.promotion;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.core.promotion.FenceReport;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.platform.routing.Endpoint;
import org.rowship.storage.catalog.MigrationProgress;

/**
 * Passes an office's promotions to other offices, and answers theirs with a {@link FenceReport}.
 */
final class FenceService {
  private static final Endpoint<Promotions, FenceReport> FENCE =
      new Endpoint<>("promotion/fence", Promotions.class, FenceReport.class);

  /** It exceeds a round trip over four links of 600 ms. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final PromotionContext context;

  FenceService(PromotionContext context) {
    this.context = context;
    context.rpc().register(FENCE, (senderId, promotions) -> createReport(promotions));
  }

  /** Returns the answers that arrive in time, and merges their promotions into this office's. */
  Map<Integer, FenceReport> requestReports(Set<Integer> officeIds)
      throws IOException, InterruptedException {
    Map<Integer, FenceReport> reports =
        callOffices(officeIds, FENCE, context.replication().getPromotions());
    for (FenceReport report : reports.values()) {
      context.file().recordPromotions(report.promotions());
    }
    return reports;
  }

  /** Returns those of {@code officeIds} whose agents answer on any route. */
  Set<Integer> findRunningIds(Set<Integer> officeIds) throws InterruptedException {
    return callOffices(officeIds, ParentFinder.PING, true).keySet();
  }

  private <Q, R> Map<Integer, R> callOffices(
      Set<Integer> officeIds, Endpoint<Q, R> endpoint, Q request) throws InterruptedException {
    Map<Integer, CompletableFuture<R>> calls = new HashMap<>();
    officeIds.forEach(
        id -> calls.put(id, context.rpc().callAsync(id, endpoint, request, CALL_TIMEOUT)));
    Map<Integer, R> responses = new HashMap<>();
    for (Map.Entry<Integer, CompletableFuture<R>> call : calls.entrySet()) {
      try {
        responses.put(call.getKey(), call.getValue().get());
      } catch (ExecutionException e) {
        // The caller reports the office as silent, and asks again.
      }
    }
    return responses;
  }

  private FenceReport createReport(Promotions promotions)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    context.file().recordPromotions(promotions);
    while (hasFencedSession()) {
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    context.writer().append(Office.NONE, List.of(), List.of()).get();
    return new FenceReport(
        context.replication().getPromotions(),
        context.recoveryReport().get(),
        context.pool().call(MigrationProgress::read).maxReceived(),
        context.guard().getInitialHeadId());
  }

  private boolean hasFencedSession() {
    return context.replication().getPromotions().listPending().stream()
        .map(Promotion::retiredIds)
        .flatMap(Set::stream)
        .anyMatch(context.guard()::hasSession);
  }
}
