package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  private static final int WITNESS_COUNT = 8;
  private static final int PAGE_SEGMENT_COUNT = 200;

  /** Witnesses from where the log of a peer that went back in time ends, for {@code peerOrigin}. */
  private record OlderWitnesses(long peerOrigin, List<History.Witness> witnesses) {
    static final OlderWitnesses NONE = new OlderWitnesses(0, List.of());
  }

  private final Map<Integer, OlderWitnesses> olderWitnesses = new ConcurrentHashMap<>();
  private final SegmentLog log;
  private final ConnectionPool pool;

  WitnessSelector(SegmentLog log, ConnectionPool pool) {
    this.log = log;
    this.pool = pool;
  }

  List<History.Witness> selectWitnesses(int peerId) throws SQLException {
    List<History.Witness> witnesses = new ArrayList<>();
    for (Map.Entry<Long, Segment> entry : readSegments(peerId, Long.MAX_VALUE, WITNESS_COUNT)) {
      witnesses.add(Witnesses.createWitness(log.getStore(), entry.getValue()));
    }
    witnesses.addAll(olderWitnesses.getOrDefault(peerId, OlderWitnesses.NONE).witnesses());
    return witnesses;
  }

  /**
   * A peer that lacks changes of an earlier incarnation was restored, or rolled back and then
   * restarted. It cannot check the newest witnesses, so the link is reopened with ones that it can.
   */
  void prepareOlderWitnesses(int peerId, Message.Hello hello, List<Long> superseded)
      throws SQLException {
    if (olderWitnesses.getOrDefault(peerId, OlderWitnesses.NONE).peerOrigin() == hello.origin()) {
      return;
    }
    VersionVector lost = log.getLogged().filterOffice(peerId).subtract(hello.logged());

    VersionVector candidates =
        hello
            .logged()
            .filterOrigins(
                earlier -> superseded.contains(earlier) && !lost.getCounters(earlier).isEmpty());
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
    olderWitnesses.put(peerId, new OlderWitnesses(hello.origin(), witnesses));
    if (!witnesses.isEmpty()) {
      throw new LinkException(
          "office " + peerId + " went back in time; reconnecting to compare its earlier changes");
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
