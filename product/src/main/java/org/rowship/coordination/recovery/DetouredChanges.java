package org.rowship.coordination.recovery;

import org.rowship.core.route.Route;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.Message;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;

/**
 * Remembers the changes that may have arrived through a fallback link, here or elsewhere. Until a
 * peer has acknowledged them, the history checks treat its link as after a move, because it can
 * have them from any direction. They are stored as the mark of {@link Office#NONE}, and a hello
 * states them as a move of that ID. It is thread-safe.
 */
final class DetouredChanges {
  private final HistoryContext context;
  private boolean hadDetours;

  DetouredChanges(HistoryContext context) {
    this.context = context;
  }

  /** Must be called several times a second. Returns whether a fallback is in use. */
  synchronized boolean checkRoute() {
    Route route = context.office().getRoute();
    boolean hasDetours = !route.getDetours().isEmpty();
    if (hasDetours || hadDetours) {
      addChanges(context.log().getLogged());
    }
    hadDetours = hasDetours;
    return hasDetours;
  }

  /** A peer can deliver the changes of a detour that has ended before this office learned of it. */
  synchronized void recordHello(Message.Hello hello) {
    if (hello.history().movedOfficeIds().contains(Office.NONE)) {
      addChanges(hello.logged());
    }
  }

  boolean isUnacknowledgedBy(int peerId) {
    return checkRoute()
        || !context
            .marks()
            .getAcknowledged(peerId)
            .containsAll(getChanges().intersect(context.log().getLogged()));
  }

  private VersionVector getChanges() {
    return context.marks().get(Office.NONE).versionVector();
  }

  private void addChanges(VersionVector changes) {
    context.marks().set(Office.NONE, Mark.START.withVersionVector(getChanges().union(changes)));
  }
}
