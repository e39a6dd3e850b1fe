package org.rowship.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.rowship.core.codec.Decoder;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.database.Sql;
import org.rowship.log.SegmentLog;
import org.rowship.ship.LinkException;

/**
 * Compares histories when a link opens, before anything is shipped. It halts an office that went
 * back in time without a new incarnation, and the older of two live copies of one office.
 */
public final class HistoryGuard {
  private static final int WITNESS_COUNT = 8;
  private static final int MAX_ORIGIN_COUNT = 16;

  private final long origin;
  private final SegmentLog log;
  private final Connection connection;
  private final Supplier<CompletableFuture<Void>> sealCommitted;

  /** Takes over the auto-commit {@code connection}. */
  public HistoryGuard(
      long origin,
      SegmentLog log,
      Connection connection,
      Supplier<CompletableFuture<Void>> sealCommitted) {
    this.origin = origin;
    this.log = log;
    this.connection = connection;
    this.sealCommitted = sealCommitted;
  }

  /** Returns what this office remembers of {@code peerId}. */
  public synchronized History readHistory(int peerId) throws SQLException {
    List<History.Witness> witnesses = new ArrayList<>();
    for (Segment segment :
        Sql.query(
            connection,
            "SELECT encoded FROM rowship.segment WHERE lane = ? ORDER BY position DESC LIMIT ?",
            row -> Segment.decode(new Decoder(row.getBytes(1))),
            peerId,
            WITNESS_COUNT)) {
      witnesses.add(Witnesses.createWitness(log.getStore(), segment));
    }
    return new History(witnesses, readSupersededOrigins(peerId));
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
          mark);
    }
    CounterSet stated = hello.logged().getCounters(origin);
    if (!log.getLogged().getCounters(origin).containsAll(stated)) {
      // A state transfer includes rows that are not sealed yet.
      sealCommitted.get().get();
    }
    if (!log.getLogged().getCounters(origin).containsAll(stated)
        || Witnesses.isContradicted(
            log, ChangeId.getOfficeId(origin), mark, hello.history().witnesses())) {
      halt(
          Halt.Kind.ROLLBACK,
          "office "
              + peerId
              + " has changes of this office that this database does not, under the same counters; it was rolled back or cloned while running, as by a memory snapshot",
          mark);
    }
    recordOrigin(peerId, hello.origin());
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

  private synchronized void halt(Halt.Kind kind, String message, Mark mark) throws SQLException {
    Halt halt = new Halt(kind, message, origin, mark.knowledge());
    halt.write(connection);
    throw halt.toException();
  }
}
