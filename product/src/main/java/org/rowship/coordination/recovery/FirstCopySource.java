package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.shipping.Message;
import org.rowship.replication.progress.OfficeProgress;

/**
 * Chooses the neighbor that gives a recovered office its first copy, which is the only one without
 * an unstaged request. {@link DiscardedHistory} chooses the neighbor that halted the office. If
 * that one has moved away or has no rows, the next full neighbor that connects replaces it.
 */
final class FirstCopySource {
  private final HistoryContext context;
  private final Set<Integer> emptyPeerIds = new HashSet<>();

  FirstCopySource(HistoryContext context) {
    this.context = context;
  }

  synchronized void recordHello(int peerId, Message.Hello hello) throws SQLException {
    OfficeProgress office = context.office();
    if (office.hasRows()) {
      return;
    } else if (!hello.hasRows()) {
      emptyPeerIds.add(peerId);
      return;
    }
    emptyPeerIds.remove(peerId);
    // An office without rows learns of a move only from a hello.
    List<Integer> movedIds = hello.history().movedOfficeIds();
    List<Integer> candidateIds = new ArrayList<>(office.getNeighborIds());
    candidateIds.removeIf(
        id ->
            (id != peerId && movedIds.contains(id))
                || emptyPeerIds.contains(id)
                || office.getTopology().isPartial(id));
    if (!candidateIds.contains(peerId)) {
      return;
    }
    for (int candidateId : candidateIds) {
      if (context
          .stores()
          .call(store -> new UnprovenHistory(store, candidateId).listUnstagedIds())
          .isEmpty()) {
        return;
      }
    }
    context.stores().run(store -> new UnprovenHistory(store, peerId).deleteUnstagedRequests());
  }
}
