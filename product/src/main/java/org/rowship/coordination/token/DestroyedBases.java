package org.rowship.coordination.token;

import java.time.Duration;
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
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** One round misses a change that moves to an office that has answered, and is lost behind it. */
  private static final int ROUND_COUNT = 2;

  private final TokenContext context;
  private VersionVector previouslyAwaited = VersionVector.EMPTY;

  DestroyedBases(TokenContext context) {
    this.context = context;
  }

  /** Asks all active offices for the bases that were already awaited at the previous call. */
  void checkAwaitedBases() throws InterruptedException {
    Replication replication = context.replication();
    VersionVector awaited =
        context
            .gate()
            .getAwaitedBases(replication.getAppliedVersionVector())
            .subtract(replication.getLoggedVersionVector());
    VersionVector missing = awaited.subtract(awaited.subtract(previouslyAwaited));
    previouslyAwaited = awaited;
    try {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (Office office : replication.getTopology().getActiveOffices()) {
          if (missing.isEmpty()) {
            return;
          }
          missing =
              missing.subtract(
                  context
                      .rpc()
                      .call(office.id(), RecoveryCheck.REPORT, true, REQUEST_TIMEOUT)
                      .versionVector());
        }
      }
    } catch (RpcException e) {
      LOG.debug("an office that may have an awaited base did not answer", e);
      return;
    }
    LOG.warn(
        "token transfers no longer wait for {} changes that no office has", missing.getCount());
    context.gate().recordDestroyed(missing);
  }
}
