package org.rowship.coordination.recovery;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.SegmentLog;

/** Chooses the samples by which each neighbor can check its own history. */
final class SampleSelector {
  static final int SAMPLE_COUNT = 8;

  /** A hello has these for each office behind the peer. */
  private static final int RELAYED_SAMPLE_COUNT = 3;

  private static final int PAGE_SEGMENT_COUNT = 200;

  /**
   * Samples from where the log of the peer with {@code peerOrigin} ends in each of {@code origins}.
   *
   * @param requestedIds the IDs by which the peer has asked for them, if this office had those
   */
  private record OlderSamples(
      long peerOrigin,
      Set<Long> origins,
      VersionVector requestedIds,
      List<History.Sample> samples) {}

  /** Has the last two for each peer, because two copies of it can connect in turn. */
  private final Map<Integer, List<OlderSamples>> olderSamples = new ConcurrentHashMap<>();

  private final HistoryContext context;
  private final SegmentLog log;

  SampleSelector(HistoryContext context) {
    this.context = context;
    log = context.log();
  }

  List<History.Sample> findLoggedSamples(VersionVector candidates) throws SQLException {
    List<History.Sample> samples = new ArrayList<>();
    for (int channel : candidates.countByOffice().keySet()) {
      samples.addAll(findLoggedSamples(channel, candidates.filterOffice(channel)));
    }
    return samples;
  }

  List<History.Sample> findLoggedSamples(int channel, VersionVector candidates)
      throws SQLException {
    // A segment that was only partly new can have another history's changes under known IDs.
    List<History.Sample> samples = findSamples(channel, candidates.subtract(log.getLogStart()));
    context.readArchivedSamples(channel).stream()
        .filter(sample -> candidates.contains(sample.id()))
        .forEach(samples::add);
    return samples;
  }

  /** Returns those {@code candidates} that the log has as gaps. */
  VersionVector findLoggedGaps(VersionVector candidates) throws SQLException {
    // A segment that was only partly new can have a gap over a change that a snapshot has brought.
    VersionVector logged = candidates.intersect(log.getLogged()).subtract(log.getLogStart());
    VersionVector.Builder gaps = new VersionVector.Builder();
    for (int channel : logged.countByOffice().keySet()) {
      VersionVector remaining = logged.filterOffice(channel);
      long position = Long.MAX_VALUE;
      while (!remaining.isEmpty()) {
        List<Map.Entry<Long, Segment>> page = readSegments(channel, position, PAGE_SEGMENT_COUNT);
        if (page.isEmpty()) {
          break;
        }
        for (Map.Entry<Long, Segment> entry : page) {
          position = entry.getKey();
          VersionVector changes = entry.getValue().getVersionVector();
          if (!changes.intersect(remaining).isEmpty()) {
            gaps.add(HistorySamples.findGaps(log.getStore(), entry.getValue()));
            remaining = remaining.subtract(changes);
          }
        }
      }
    }
    return gaps.build().intersect(logged);
  }

  List<History.Sample> selectSamples(int peerId) throws SQLException {
    List<History.Sample> samples = selectNewestSamples(peerId, SAMPLE_COUNT);
    for (int channel : context.office().getOfficeIdsBehind(peerId)) {
      if (channel != peerId) {
        selectNewestSamples(channel, RELAYED_SAMPLE_COUNT).stream()
            .sorted(Comparator.comparingLong(History.Sample::editedAtMicros).reversed())
            .limit(RELAYED_SAMPLE_COUNT)
            .forEach(samples::add);
      }
    }
    olderSamples.getOrDefault(peerId, List.of()).forEach(older -> samples.addAll(older.samples()));
    return samples;
  }

  private List<History.Sample> selectNewestSamples(int channel, int segmentCount)
      throws SQLException {
    List<History.Sample> samples = new ArrayList<>();
    for (Map.Entry<Long, Segment> entry : readSegments(channel, Long.MAX_VALUE, segmentCount)) {
      History.Sample sample = HistorySamples.createSample(log, entry.getValue());
      if (sample != null) {
        samples.add(sample);
      }
    }
    if (samples.size() < segmentCount) {
      samples.addAll(context.readArchivedSamples(channel));
    }
    return samples;
  }

  /**
   * A peer that lacks changes of an earlier incarnation was restored, or rolled back and then
   * restarted. It cannot check the newest samples, so the link is reopened with ones that it can. A
   * peer asks for the same by naming its own origins among its samples. The same holds for a peer
   * that lacks changes of an office behind it.
   *
   * @param expected the changes of the offices behind the peer that it has unless it went back in
   *     time. On a new link, this office can have got the others first
   */
  void prepareOlderSamples(int peerId, Message.Hello hello, VersionVector expected)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector known =
        log.getLogged().filterOffices(context.office().getOfficeIdsBehind(peerId)::contains);
    VersionVector lost =
        known.intersect(expected).union(known.filterOffice(peerId)).subtract(hello.logged());
    Set<Long> origins = new HashSet<>(lost.asMap().keySet());
    origins.remove(hello.origin());
    VersionVector requested =
        HistorySamples.collectIds(hello.history().samples()).filterOffice(peerId);
    origins.addAll(requested.asMap().keySet());
    VersionVector requestedIds = requested.intersect(known);
    VersionVector candidates = known.intersect(hello.logged()).filterOrigins(origins::contains);
    List<OlderSamples> previous = olderSamples.getOrDefault(peerId, List.of());
    if (previous.stream()
        .anyMatch(
            older ->
                older.peerOrigin() == hello.origin()
                    && older.requestedIds().containsAll(requestedIds)
                    && older.origins().containsAll(candidates.asMap().keySet()))) {
      return;
    }
    List<History.Sample> samples = findLoggedSamples(candidates);
    List<ChangeId> ids = samples.stream().map(History.Sample::id).toList();
    VersionVector unsampled =
        candidates.filterOrigins(
            earlier ->
                !ids.contains(
                    new ChangeId(
                        earlier,
                        candidates
                            .getCounters(earlier)
                            .subtract(CounterBlocks.BLOCK_COUNTERS)
                            .getMax())));
    if (!unsampled.isEmpty()) {
      samples.addAll(context.stores().call(store -> store.findStoredSamples(unsampled)));
      samples.addAll(
          new RemoteSamples(context)
              .requestSamples(peerId, unsampled.filterOffice(peerId).intersect(log.getLogStart())));
    }
    olderSamples.put(
        peerId,
        Stream.concat(
                Stream.of(new OlderSamples(hello.origin(), origins, requestedIds, samples)),
                previous.stream())
            .limit(2)
            .toList());
    if (!samples.isEmpty()) {
      throw new LinkException(
          "office "
              + peerId
              + " may have gone back in time; reconnecting to compare its earlier changes");
    }
  }

  private List<History.Sample> findSamples(int channel, VersionVector candidates)
      throws SQLException {
    List<History.Sample> samples = new ArrayList<>();
    long position = Long.MAX_VALUE;
    long startPosition =
        log.skipEntriesWithout(candidates, Mark.START).getPosition(channel).position();
    while (!candidates.isEmpty() && samples.size() < SAMPLE_COUNT && position > startPosition) {
      List<Map.Entry<Long, Segment>> page = readSegments(channel, position, PAGE_SEGMENT_COUNT);
      if (page.isEmpty()) {
        break;
      }
      for (Map.Entry<Long, Segment> entry : page) {
        position = entry.getKey();
        Segment segment = entry.getValue();
        if (samples.size() < SAMPLE_COUNT) {
          samples.addAll(
              HistorySamples.findSamples(
                  log.getStore(), segment, candidates.getCounters(segment.origin())));
        }
      }
    }
    return samples;
  }

  /** Returns the segments before {@code endPosition} with their positions, newest first. */
  private List<Map.Entry<Long, Segment>> readSegments(int channel, long endPosition, int maxCount)
      throws SQLException {
    List<Long> positions =
        context.stores().call(store -> store.readPositions(channel, endPosition, maxCount));
    if (positions.isEmpty()) {
      return List.of();
    }
    return Lists.reverse(
            log.getStore()
                .readEntries(
                    channel, Collections.min(positions) - 1, positions.size(), Integer.MAX_VALUE))
        .stream()
        .filter(entry -> entry.end().position() < endPosition)
        .map(entry -> Map.entry(entry.end().position(), entry.segment()))
        .toList();
  }
}
