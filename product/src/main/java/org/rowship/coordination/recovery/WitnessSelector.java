package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.SegmentLog;

/** Chooses the witnesses by which each neighbor can check its own history. */
final class WitnessSelector {
  static final int WITNESS_COUNT = 8;
  private static final int PAGE_SEGMENT_COUNT = 200;

  /**
   * Witnesses from where the log of the peer with {@code peerOrigin} ends in each of {@code
   * origins}.
   */
  private record OlderWitnesses(
      long peerOrigin, Set<Long> origins, List<History.Witness> witnesses) {}

  /** Has the last two for each peer, because two copies of it can connect in turn. */
  private final Map<Integer, List<OlderWitnesses>> olderWitnesses = new ConcurrentHashMap<>();

  private final SegmentLog log;
  private final ConnectionPool pool;

  WitnessSelector(SegmentLog log, ConnectionPool pool) {
    this.log = log;
    this.pool = pool;
  }

  List<History.Witness> selectWitnesses(int peerId) throws SQLException {
    List<History.Witness> witnesses = new ArrayList<>();
    for (Map.Entry<Long, Segment> entry : readSegments(peerId, Long.MAX_VALUE, WITNESS_COUNT)) {
      if (!entry.getValue().counters().isEmpty()) {
        witnesses.add(Witnesses.createWitness(log.getStore(), entry.getValue()));
      }
    }
    if (witnesses.size() < WITNESS_COUNT) {
      witnesses.addAll(pool.call(connection -> WitnessArchive.readWitnesses(connection, peerId)));
    }
    olderWitnesses
        .getOrDefault(peerId, List.of())
        .forEach(older -> witnesses.addAll(older.witnesses()));
    return witnesses;
  }

  /**
   * A peer that lacks changes of an earlier incarnation was restored, or rolled back and then
   * restarted. It cannot check the newest witnesses, so the link is reopened with ones that it can.
   * A peer asks for the same by naming its own origins among its witnesses.
   */
  void prepareOlderWitnesses(int peerId, Message.Hello hello) throws SQLException {
    VersionVector known = log.getLogged().filterOffice(peerId);
    Set<Long> origins = new HashSet<>(known.subtract(hello.logged()).asMap().keySet());
    origins.remove(hello.origin());
    hello.history().witnesses().forEach(witness -> origins.add(witness.id().origin()));
    VersionVector candidates = known.intersect(hello.logged()).filterOrigins(origins::contains);
    List<OlderWitnesses> previous = olderWitnesses.getOrDefault(peerId, List.of());
    if (previous.stream()
        .anyMatch(
            older ->
                older.peerOrigin() == hello.origin()
                    && older.origins().containsAll(candidates.asMap().keySet()))) {
      return;
    }
    List<History.Witness> witnesses = findWitnesses(peerId, candidates);
    List<ChangeId> ids = witnesses.stream().map(History.Witness::id).toList();
    VersionVector unwitnessed =
        candidates.filterOrigins(
            earlier ->
                !ids.contains(
                    new ChangeId(
                        earlier,
                        candidates
                            .getCounters(earlier)
                            .subtract(CounterBlocks.BLOCK_COUNTERS)
                            .getMax())));
    if (!unwitnessed.isEmpty()) {
      witnesses.addAll(
          pool.call(connection -> Witnesses.findStoredWitnesses(connection, unwitnessed)));
    }
    olderWitnesses.put(
        peerId,
        Stream.concat(
                Stream.of(new OlderWitnesses(hello.origin(), origins, witnesses)),
                previous.stream())
            .limit(2)
            .toList());
    if (!witnesses.isEmpty()) {
      throw new LinkException(
          "office "
              + peerId
              + " may have gone back in time; reconnecting to compare its earlier changes");
    }
  }

  private List<History.Witness> findWitnesses(int channel, VersionVector candidates)
      throws SQLException {
    List<History.Witness> witnesses = new ArrayList<>();
    long position = Long.MAX_VALUE;
    while (!candidates.isEmpty() && witnesses.size() < WITNESS_COUNT) {
      List<Map.Entry<Long, Segment>> page = readSegments(channel, position, PAGE_SEGMENT_COUNT);
      if (page.isEmpty()) {
        break;
      }
      for (Map.Entry<Long, Segment> entry : page) {
        position = entry.getKey();
        Segment segment = entry.getValue();
        if (witnesses.size() < WITNESS_COUNT) {
          witnesses.addAll(
              Witnesses.findWitnesses(
                  log.getStore(), segment, candidates.getCounters(segment.origin())));
        }
      }
    }
    return witnesses;
  }

  /** Returns the segments before {@code endPosition} with their positions, newest first. */
  private List<Map.Entry<Long, Segment>> readSegments(int channel, long endPosition, int maxCount)
      throws SQLException {
    return pool.call(
        connection ->
            Sql.query(
                connection,
                "SELECT position, encoded FROM rowship.segment WHERE lane = ? AND position < ? ORDER BY position DESC LIMIT ?",
                row -> Map.entry(row.getLong(1), Segment.decode(new Decoder(row.getBytes(2)))),
                channel,
                endPosition,
                maxCount));
  }
}
