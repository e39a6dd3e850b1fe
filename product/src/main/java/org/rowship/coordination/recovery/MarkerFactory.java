package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.List;
import java.util.function.LongSupplier;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * Creates this office's markers.
 *
 * @param random must not repeat its values after a resumed memory snapshot
 * @param initialEnd the end of this office's channel before this agent has captured anything
 */
record MarkerFactory(HistoryContext context, LongSupplier random, ChannelPosition initialEnd) {
  /**
   * Only the first marker of an incarnation needs the earlier origins. What the log gets of them
   * later has come back from a neighbor. Counter 1, which no rollback reuses, records that marker.
   */
  VersionVector readMarkableChanges() throws SQLException {
    long origin = context.office().getOrigin();
    ChangeId firstId = new ChangeId(origin, 1);
    VersionVector changes = context.readShippableChanges().union(VersionVector.of(firstId));
    return context.stores().call(store -> store.readOwnChanges(OwnHistory.MARKED)).contains(firstId)
        ? changes.filterOrigin(origin)
        : changes;
  }

  /**
   * Returns those {@code changes} of the running origin that the next marker would have to name.
   */
  VersionVector filterUnmarkedChanges(VersionVector changes) throws SQLException {
    return subtractSafeChanges(changes.filterOrigin(context.office().getOrigin()));
  }

  /**
   * Marks those {@code ownChanges} that no neighbor has acknowledged, and all later ones of this
   * origin. What the log had at the previous marker is equal in each history with that marker, and
   * needs no second one.
   */
  Marker createOwnMarker(VersionVector ownChanges) throws SQLException {
    VersionVector changes =
        subtractSafeChanges(
            ownChanges.union(
                VersionVector.of(
                    context.office().getOrigin(),
                    CounterSet.ofRange(1, CounterBlocks.MAX_COUNTER))));
    MarkerSampler sampler = new MarkerSampler(context, changes);
    sampler.readSegments(findStartPosition(changes), initialEnd);
    return new Marker(createId(), false, changes, sampler.getSamples(), sampler.getGaps());
  }

  Marker createDispute(VersionVector changes, List<Sample> samples) {
    return new Marker(createId(), true, changes, samples, VersionVector.EMPTY);
  }

  /** Returns a position of this office's channel that precedes all {@code changes}. */
  private ChannelPosition findStartPosition(VersionVector changes) {
    int officeId = context.office().getOfficeId();
    return listPeerIds().stream()
        .map(peerId -> context.marks().getAcknowledgedPosition(peerId, officeId))
        .reduce(
            context.log().skipEntriesWithout(changes, Mark.START).getPosition(officeId),
            ChannelPosition::selectLater);
  }

  private VersionVector subtractSafeChanges(VersionVector changes) throws SQLException {
    return listPeerIds().stream()
        .map(context.marks()::getAcknowledged)
        .reduce(
            changes.subtract(
                context.stores().call(store -> store.readOwnChanges(OwnHistory.MARKED))),
            VersionVector::subtract);
  }

  private List<Integer> listPeerIds() {
    return context.marks().getReaderIds().stream()
        .filter(readerId -> readerId != context.office().getOfficeId())
        .toList();
  }

  private long createId() {
    return (long) context.office().getOfficeId() << ChangeId.INCARNATION_BITS
        | random.getAsLong() >>> (Long.SIZE - ChangeId.INCARNATION_BITS);
  }
}
