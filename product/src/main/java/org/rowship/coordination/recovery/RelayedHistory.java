package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Compares the changes that this office relays to a neighbor with that neighbor's samples. After a
 * restore or a move, this office can have accepted the second history of a rolled-back office, of
 * which the neighbor has the first.
 */
record RelayedHistory(HistoryContext context) {
  /** Returns those {@code changes} that a neighbor other than {@code peerId} has made. */
  VersionVector filterNeighborChanges(VersionVector changes, int peerId) {
    List<Integer> neighborIds = context.office().getNeighborIds();
    return changes.filterOffices(id -> id != peerId && neighborIds.contains(id));
  }

  /**
   * Returns those {@code changes} that reach {@code peerId} from other offices through this one.
   */
  VersionVector filterRelayedChanges(VersionVector changes, int peerId) {
    Set<Integer> peerSideIds = context.office().getOfficeIdsBehind(peerId);
    return changes.filterOffices(
        id -> id != context.office().getOfficeId() && !peerSideIds.contains(id));
  }

  /**
   * Stages the relayed changes that differ, or that a neighbor has delivered although the peer has
   * got those IDs before. Throws if the peer has yet to learn that it must stage its rows too.
   *
   * @param unsent what the peer claims, and this office cannot have sent to it
   */
  void checkRelayedChanges(int peerId, Message.Hello hello, VersionVector unsent, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector ambiguous =
        filterNeighborChanges(unsent, peerId).intersect(context.log().getLogged());
    VersionVector shared =
        filterRelayedChanges(hello.logged().subtract(mark.versionVector()), peerId)
            .intersect(context.log().getLogged())
            .union(ambiguous);
    VersionVector found =
        findUnprovenChanges(shared, ambiguous, hello.history().listComparableSamples(), mark);
    VersionVector unproven =
        found.union(hello.history().getContradictedChanges().intersect(context.log().getLogged()));
    if (!unproven.isEmpty()
        && context
            .stores()
            .callInTransaction(
                store -> {
                  UnprovenHistory history = new UnprovenHistory(store, peerId);
                  boolean isNew = !history.readChanges().containsAll(found);
                  history.recordChanges(unproven, /* needsStaging= */ true);
                  history.stageRows(unproven);
                  return isNew;
                })) {
      throw new LinkException(
          "office %d may have other changes under IDs that this office relays; reconnecting to keep both"
              .formatted(peerId));
    }
  }

  /**
   * Returns the part of {@code shared} whose origins have another change here under a sample's ID,
   * and the part of {@code ambiguous} that no sample proves.
   *
   * @param shared the relayed IDs that both offices claim, and that the neighbor has not
   *     acknowledged
   * @param ambiguous those of them that this office cannot have sent to the neighbor
   */
  private VersionVector findUnprovenChanges(
      VersionVector shared, VersionVector ambiguous, List<Sample> peerSamples, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    List<Sample> samples =
        peerSamples.stream().filter(sample -> shared.contains(sample.id())).toList();
    VersionVector ids = HistorySamples.collectIds(samples);
    VersionVector unlogged = ids.intersect(context.log().getLogStart());
    List<Sample> localSamples = new ArrayList<>();
    Mark start = context.log().skipEntriesWithout(ids, mark);
    for (int channel : ids.countByOffice().keySet()) {
      localSamples.addAll(
          readLoggedSamples(channel, ids.filterOffice(channel).subtract(unlogged), start));
      localSamples.addAll(context.readArchivedSamples(channel));
    }
    if (!unlogged.isEmpty()) {
      localSamples.addAll(new RemoteSamples(context).requestSenderSamples(unlogged));
      // Segments that retention has deleted during an ordinary outage are not worth a scan.
      if (!ambiguous.isEmpty() || hasSnapshotSample(shared)) {
        localSamples.addAll(context.stores().call(store -> store.findStoredSamples(unlogged)));
      }
    }
    List<Sample> matches =
        samples.stream()
            .filter(sample -> sample.hasEditTime() && localSamples.contains(sample))
            .toList();
    return shared
        .filterOrigins(HistorySamples.findContradictedOrigins(samples, localSamples)::contains)
        .union(subtractProvenChanges(ambiguous, matches, mark));
  }

  /** A match proves the lower counters, and the log's entries up to its own. */
  private VersionVector subtractProvenChanges(
      VersionVector changes, List<Sample> matches, Mark mark) throws SQLException {
    // The rows that a table had when it was added share one ID, which no rollback reuses.
    VersionVector.Builder seeds = new VersionVector.Builder();
    changes.forEach((origin, counters) -> seeds.add(origin, CounterSet.of(1)));
    VersionVector unproven = changes.subtract(seeds.build());
    for (Sample match : matches) {
      unproven = unproven.subtract(HistorySamples.getProvenRange(match.id()));
    }
    SegmentLog log = context.log();
    VersionVector logged = HistorySamples.collectIds(matches).subtract(log.getLogStart());
    for (int channel : unproven.countByOffice().keySet()) {
      VersionVector remaining = logged.filterOffice(channel);
      ChannelCursor cursor =
          new ChannelCursor(log.getSharedEntries(), channel, mark.getPosition(channel));
      for (LogEntry entry;
          !remaining.isEmpty() && (entry = cursor.peek()) != null;
          cursor.advance()) {
        if (!remaining.getCounters(entry.segment().origin()).isEmpty()) {
          unproven = unproven.subtract(entry.segment().getVersionVector());
          remaining = remaining.subtract(entry.segment().getVersionVector());
        }
      }
    }
    return unproven;
  }

  private boolean hasSnapshotSample(VersionVector changes) throws SQLException {
    for (int channel : changes.countByOffice().keySet()) {
      if (context.stores().call(store -> store.readArchive(channel)).headMap(0L).values().stream()
          .anyMatch(sample -> changes.contains(sample.id()))) {
        return true;
      }
    }
    return false;
  }

  private List<Sample> readLoggedSamples(int channel, VersionVector ids, Mark mark)
      throws SQLException {
    List<Sample> samples = new ArrayList<>();
    SegmentLog log = context.log();
    VersionVector remaining = ids;
    ChannelCursor cursor =
        new ChannelCursor(log.getSharedEntries(), channel, mark.getPosition(channel));
    for (LogEntry entry; !remaining.isEmpty() && (entry = cursor.peek()) != null; ) {
      Segment segment = entry.segment();
      List<Sample> found =
          HistorySamples.findSamples(
              log.getStore(), segment, remaining.getCounters(segment.origin()));
      samples.addAll(found);
      remaining = remaining.subtract(HistorySamples.collectIds(found));
      if (found.isEmpty()) {
        cursor.advance();
      }
    }
    return samples;
  }
}
