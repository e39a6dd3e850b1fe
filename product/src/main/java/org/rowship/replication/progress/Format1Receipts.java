package org.rowship.replication.progress;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;

/**
 * A head office of format 1 has no endpoint for receipts, so it gets the probe of {@code rowship
 * wait}.
 */
final class Format1Receipts {
  private static final Endpoint<Probe, Result> PROBE =
      new Endpoint<>("convergence/probe", Probe.class, Result.class);

  /** How long the head office waits until it has applied and flushed the target. */
  private static final long PROBE_TIMEOUT_MILLIS = 4000;

  private record Probe(VersionVector target, long timeoutMillis, List<Integer> visitedIds) {}

  private record Result(List<Integer> doneIds) {}

  private Format1Receipts() {}

  /**
   * Returns {@code target} if the head office has applied and flushed it, and otherwise no changes.
   */
  static CompletableFuture<VersionVector> probeHeadOffice(
      Rpc rpc, Topology topology, VersionVector target, Duration timeout) {
    int headOfficeId = topology.getHead().id();
    // The probe is not forwarded to visited offices.
    List<Integer> visitedIds = topology.offices().stream().map(Office::id).toList();
    return rpc.callAsync(
            headOfficeId, PROBE, new Probe(target, PROBE_TIMEOUT_MILLIS, visitedIds), timeout)
        .thenApply(
            result -> result.doneIds().contains(headOfficeId) ? target : VersionVector.EMPTY);
  }
}
