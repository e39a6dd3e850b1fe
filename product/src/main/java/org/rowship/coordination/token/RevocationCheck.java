package org.rowship.coordination.token;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Set;
import org.rowship.core.token.RevocationGate;
import org.rowship.core.topology.Topology;
import org.rowship.replication.progress.Replication;

/** Asks the active offices for the changes of retired ones, for a {@link RevocationGate}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed request is repeated.
final class RevocationCheck {
  private final TokenContext context;
  private final Replication replication;
  private final Suspension suspension;
  private RevocationGate gate;

  RevocationCheck(TokenContext context, Suspension suspension) {
    this.context = context;
    this.suspension = suspension;
    replication = context.replication();
    gate = new RevocationGate(replication.getTopology(), Set.of());
  }

  /**
   * Returns the retired offices whose tokens this office may revoke now, and sends due requests.
   */
  synchronized Set<Integer> findRevocableIds() {
    if (!replication.isHeadOffice() || suspension.isSuspended()) {
      return Set.of();
    }
    Topology topology = replication.getTopology();
    // The promotion has fetched the changes of these offices, and so does each resumption.
    Set<Integer> revocableIds = new HashSet<>(replication.getPromotions().getRetiredIds());
    Set<Integer> otherIds = Sets.difference(RetiredHolders.getRetiredIds(topology), revocableIds);
    if (!otherIds.isEmpty()) {
      if (!gate.getRetiredIds().equals(otherIds)) {
        gate = new RevocationGate(topology, otherIds);
      }
      sendDueRequests(gate);
      revocableIds.addAll(
          gate.findRevocableIds(
              replication.getConnectedIds(),
              replication.getSeenVersionVector(),
              replication.getAppliedVersionVector(),
              System.nanoTime()));
    }
    return revocableIds;
  }

  private void sendDueRequests(RevocationGate requester) {
    for (int id : requester.takeDueIds(replication.getAppliedVersionVector(), System.nanoTime())) {
      context
          .rpc()
          .callAsync(id, RecoveryCheck.REPORT, true, RecoveryCheck.REQUEST_TIMEOUT)
          .thenAccept(
              report -> {
                synchronized (this) {
                  requester.recordAnswer(id, report.versionVector());
                }
              });
    }
  }
}
