package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.SegmentLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares histories when a link opens, before anything is shipped. It halts an office that went
 * back in time without a new incarnation, one that has received its changes since, and the older of
 * two live copies of one office.
 */
public final class HistoryGuard {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);

  private static final int WITNESS_COUNT = 8;
  private static final int MAX_ORIGIN_COUNT = 16;

  private static final int PAGE_SEGMENT_COUNT = 200;

  /** Witnesses from where the log of a peer that went back in time ends, for {@code peerOrigin}. */
  private record OlderWitnesses(long peerOrigin, List<History.Witness> witnesses) {
    static final OlderWitnesses NONE = new OlderWitnesses(0, List.of());
  }

  private final Map<Integer, OlderWitnesses> olderWitnesses = new HashMap<>();
  private final long origin;
  private final SegmentLog log;
  private final Connection connection;
  private final Supplier<CompletableFuture<?>> captureCommitted;

  /** Takes over the auto-commit {@code connection}. */
  public HistoryGuard(
      long origin,
      SegmentLog log,
      Connection connection,
      Supplier<CompletableFuture<?>> captureCommitted) {
    this.origin = origin;
    this.log = log;
    this.connection = connection;
    this.captureCommitted = captureCommitted;
  }

  /** Returns once the log has the changes of all earlier incarnations, which a hello must state. */
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    if (log.getLogged().getCounters(origin).isEmpty()) {
      captureCommitted.get().get();
    }
  }

  /** Returns what this office remembers of {@code peerId}. */
  public synchronized History readHistory(int peerId) throws SQLException {
    List<History.Witness> witnesses = new ArrayList<>();
    for (Map.Entry<Long, Segment> entry : readSegments(peerId, Long.MAX_VALUE, WITNESS_COUNT)) {
      witnesses.add(Witnesses.createWitness(log.getStore(), entry.getValue()));
    }
    witnesses.addAll(olderWitnesses.getOrDefault(peerId, OlderWitnesses.NONE).witnesses());
    return new History(
        witnesses,
        readSupersededOrigins(peerId),
        SuspectPeers.readConfirmedForks(connection, peerId));
  }

  /**
   * Throws {@code FatalAgentException} if this office must halt, and {@link LinkException} if the
   * peer must.
   *
   * @param mark the peer's mark from before this link
   */
  public void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    if (hello.history().supersededOrigins().contains(origin)) {
      halt(
          Halt.Kind.CLONE,
          "another copy of this office's database has connected to office "
              + peerId
              + " since this one did",
          peerId,
          mark);
    }
    checkForks(peerId, hello);
    CounterSet stated = hello.logged().getCounters(origin);
    if (!log.getLogged().getCounters(origin).containsAll(stated)) {
      // A snapshot transfer includes rows that are not captured yet.
      captureCommitted.get().get();
    }
    if (!log.getLogged().getCounters(origin).containsAll(stated)
        || Witnesses.isContradicted(
            log, ChangeId.getOfficeId(origin), mark, hello.history().witnesses())) {
      halt(
          Halt.Kind.ROLLBACK,
          "office "
              + peerId
              + " has changes of this office that this database does not, under the same counters; it was rolled back or cloned while running, as by a memory snapshot",
          peerId,
          mark);
    }
    recordOrigin(peerId, hello.origin());
    prepareOlderWitnesses(peerId, hello);
  }

  /**
   * A peer that lacks changes of an earlier incarnation was restored, or rolled back and then
   * restarted. It cannot check the newest witnesses, so the link is reopened with ones that it can.
   */
  private synchronized void prepareOlderWitnesses(int peerId, Message.Hello hello)
      throws SQLException {
    if (olderWitnesses.getOrDefault(peerId, OlderWitnesses.NONE).peerOrigin() == hello.origin()) {
      return;
    }
    VersionVector lost = log.getLogged().filterOffice(peerId).subtract(hello.logged());
    List<Long> superseded = readSupersededOrigins(peerId);
    VersionVector candidates =
        hello
            .logged()
            .filterOrigins(
                earlier -> superseded.contains(earlier) && !lost.getCounters(earlier).isEmpty());
    List<History.Witness> witnesses = findWitnesses(peerId, candidates);
    olderWitnesses.put(peerId, new OlderWitnesses(hello.origin(), witnesses));
    if (!witnesses.isEmpty()) {
      throw new LinkException(
          "office " + peerId + " went back in time; reconnecting to compare its earlier changes");
    } else if (!candidates.isEmpty()) {
      LOG.warn(
          "office {} went back in time, beyond the segments that this office retains; unless it was restored from a backup, run 'rowship verify'",
          peerId);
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
          Witnesses.findWitness(log.getStore(), segment, candidates.getCounters(segment.origin()))
              .ifPresent(witnesses::add);
        }
      }
    }
    return witnesses;
  }

  /** Returns the segments before {@code endPosition} with their positions, newest first. */
  private List<Map.Entry<Long, Segment>> readSegments(int channel, long endPosition, int maxCount)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT position, encoded FROM rowship.segment WHERE lane = ? AND position < ? ORDER BY position DESC LIMIT ?",
        row -> Map.entry(row.getLong(1), Segment.decode(new Decoder(row.getBytes(2)))),
        channel,
        endPosition,
        maxCount);
  }

  /** Precedes the check of witnesses, which a discarded history would contradict. */
  private synchronized void checkForks(int peerId, Message.Hello hello) throws SQLException {
    for (History.Fork fork : hello.history().forks()) {
      if (!fork.isExceededBy(log.getLogged())) {
        continue;
      }
      if (!hello.hasRows()) {
        // Until then, the peer's version vector does not tell which of this office's edits survive.
        throw new LinkException(
            "office " + peerId + " is waiting for its first copy after a rollback");
      }
      halt(
          new Halt(
              Halt.Kind.ROLLBACK,
              "this office may have changes that office %d made after a rollback, under counters that it had used before"
                  .formatted(fork.officeId()),
              origin,
              hello.logged(),
              peerId,
              fork));
    }
    SuspectPeers.checkPeer(connection, peerId, hello);
  }

  private synchronized void recordOrigin(int peerId, long peerOrigin) throws SQLException {
    if (readSupersededOrigins(peerId).contains(peerOrigin)) {
      throw new LinkException(
          "two copies of office " + peerId + " are running; the older one is refused");
    }
    if (Sql.update(
            connection,
            "INSERT INTO rowship.peer_origin (origin, peer_id) VALUES (?, ?) ON CONFLICT DO NOTHING",
            peerOrigin,
            peerId)
        > 0) {
      Sql.update(
          connection,
          "DELETE FROM rowship.peer_origin WHERE origin IN (SELECT origin FROM rowship.peer_origin WHERE peer_id = ? ORDER BY arrival_number DESC OFFSET ?)",
          peerId,
          MAX_ORIGIN_COUNT);
    }
  }

  private List<Long> readSupersededOrigins(int peerId) throws SQLException {
    return Sql.query(
        connection,
        "SELECT origin FROM rowship.peer_origin WHERE peer_id = ? ORDER BY arrival_number DESC OFFSET 1",
        row -> row.getLong(1),
        peerId);
  }

  private void halt(Halt.Kind kind, String message, int peerId, Mark mark) throws SQLException {
    int officeId = ChangeId.getOfficeId(origin);
    History.Fork fork = new History.Fork(officeId, mark.versionVector().filterOffice(officeId));
    halt(new Halt(kind, message, origin, mark.versionVector(), peerId, fork));
  }

  private synchronized void halt(Halt halt) throws SQLException {
    halt.write(connection);
    throw halt.toException();
  }
}
