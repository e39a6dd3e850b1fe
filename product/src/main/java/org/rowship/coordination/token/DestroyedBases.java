package org.rowship.coordination.token;

import java.time.Duration;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.progress.Replication;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a transfer's wait for a base that was lost with each disk that had it. */
final class DestroyedBases {
  static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(DestroyedBases.class);

  /** One round misses a change that moves to an office that has answered, and is lost behind it. */
  private static final int ROUND_COUNT = 2;

  private final TokenContext context;
  private VersionVector previouslyAwaited = VersionVector.EMPTY;

  DestroyedBases(TokenContext context) {
    this.context = context;
  }

  /**
   * Asks all active offices for their changes, if a base was already awaited at the previous call.
   * One such probe decides for all logged transfers, since a lost disk can take many bases with it.
   */
  void checkAwaitedBases() throws InterruptedException {
    Replication replication = context.replication();
    VersionVector logged = replication.getLoggedVersionVector();
    VersionVector awaited =
        context.gate().getAwaitedBases(replication.getAppliedVersionVector()).subtract(logged);
    VersionVector missing = awaited.intersect(previouslyAwaited);
    previouslyAwaited = awaited;
    VersionVector surviving = VersionVector.EMPTY;
    try {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (Office office : replication.getTopology().getActiveOffices()) {
          if (surviving.containsAll(missing)) {
            return;
          } else if (replication.getPromotions().findFence(office.id()) != null) {
            // The promotion that has fenced it can be waiting for the transfer.
            continue;
          }
          RecoveryReport report =
              context
                  .rpc()
                  .call(office.id(), RecoveryCheck.REPORT, true, RecoveryCheck.REQUEST_TIMEOUT);
          surviving = surviving.union(report.versionVector());
        }
      }
    } catch (RpcException e) {
      LOG.debug("an office that may have an awaited base did not answer", e);
      return;
    }
    if (!surviving.containsAll(missing)) {
      LOG.warn("token transfers no longer wait for changes that no office has");
      context.gate().recordProbe(logged, surviving);
    }
  }
}
