package org.rowship.simulation;

import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.storage.log.Marks;

/** Accepts each hello, since no simulated office is cloned or rolled back under the same origin. */
record FakeHistoryCheck(Marks marks, Environment environment) implements HistoryCheck {
  @Override
  public void captureEarlierOrigins() {}

  @Override
  public org.rowship.core.shipping.History readHistory(int peerId) {
    return org.rowship.core.shipping.History.EMPTY;
  }

  @Override
  public void checkHello(int peerId, Message.Hello hello, Mark mark) {
    if (environment.hasFault(Fault.KEEP_MARK_AFTER_RESTORE)) {
      // Each hello covers an empty version vector, so all positions stay valid.
      marks.set(peerId, mark.withVersionVector(VersionVector.EMPTY));
    }
  }
}
