package org.rowship.simulation;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.MarkerExchange;
import org.rowship.storage.log.Marks;

/** Passes each call to the production {@code guard}, and reports the handshakes that it repeats. */
record ObservedHistoryCheck(int officeId, HistoryGuard guard, Marks marks, Environment environment)
    implements HistoryCheck {
  @Override
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    guard.captureEarlierOrigins();
  }

  @Override
  public org.rowship.core.shipping.History readHistory(int peerId) throws SQLException {
    return guard.readHistory(peerId);
  }

  @Override
  public void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector acknowledged =
        marks.getReaderIds().stream()
            .filter(readerId -> readerId != officeId)
            .map(marks::getAcknowledged)
            .reduce(VersionVector.EMPTY, VersionVector::union);
    environment
        .history()
        .recordAmbiguousChanges(
            hello
                .logged()
                .union(hello.history().pendingClaims())
                .filterOffice(officeId)
                .subtract(acknowledged));
    environment.history().recordRedelivery(officeId, hello.history().unacknowledged());
    try {
      guard.checkHello(peerId, hello, mark);
    } catch (LinkException e) {
      environment.trace().recordEvent(Trace.Event.HANDSHAKE_REPEATED);
      throw e;
    }
    if (environment.hasFault(Fault.KEEP_MARK_AFTER_RESTORE)) {
      // Each hello covers an empty version vector, so all positions stay valid.
      marks.set(peerId, mark.withVersionVector(VersionVector.EMPTY));
    }
  }

  @Override
  public MarkerExchange getMarkerExchange(int peerId) {
    return guard.getMarkerExchange(peerId);
  }

  @Override
  public void checkOpenLink(int peerId) {
    guard.checkOpenLink(peerId);
  }

  @Override
  public void recordOpenedLink(int peerId) throws SQLException {
    guard.recordOpenedLink(peerId);
  }

  @Override
  public void recordClosedLink(int peerId) {
    guard.recordClosedLink(peerId);
  }

  @Override
  public void checkFirstCopy(int peerId, VersionVector received) {
    guard.checkFirstCopy(peerId, received);
  }

  @Override
  public void checkUnsentChanges(int peerId, CounterSet counters) {
    if (!counters.isEmpty()) {
      environment.trace().recordEvent(Trace.Event.HANDSHAKE_REPEATED);
    }
    guard.checkUnsentChanges(peerId, counters);
  }
}
