package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.store.ComparisonRequests;

/**
 * Compares histories when a link opens, before anything is shipped. It halts an office that went
 * back in time without a new incarnation, and the older of two live copies of one office. What it
 * cannot prove to be the same becomes an {@link UnprovenHistory}.
 */
public final class HistoryGuard implements HistoryCheck {

  private static final int MAX_ORIGIN_COUNT = 16;

  private final long origin;
  private final SegmentLog log;
  private final ConnectionPool pool;
  private final WitnessSelector witnesses;
  private final Supplier<CompletableFuture<?>> captureCommitted;

  public HistoryGuard(
      long origin,
      SegmentLog log,
      ConnectionPool pool,
      Supplier<CompletableFuture<?>> captureCommitted) {
    this.origin = origin;
    this.log = log;
    this.pool = pool;
    witnesses = new WitnessSelector(log, pool);
    this.captureCommitted = captureCommitted;
  }

  @Override
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    if (log.getLogged().getCounters(origin).isEmpty()) {
      captureCommitted.get().get();
    }
  }

  @Override
  public History readHistory(int peerId) throws SQLException {
    return new History(witnesses.selectWitnesses(peerId), readSupersededOrigins(peerId), List.of());
  }

  @Override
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
    checkFormat1Forks(peerId, hello);
    CounterSet stated = hello.logged().getCounters(origin);
    if (!log.getLogged().getCounters(origin).containsAll(stated)) {
      // A snapshot transfer includes rows that are not captured yet.
      captureCommitted.get().get();
    }
    // Closing gaps without proof requests this comparison, which delivers what they hide.
    boolean willCompare =
        pool.call(connection -> ComparisonRequests.hasUrgentRequest(connection, peerId));
    Map<ChangeId, Boolean> matches =
        Witnesses.checkWitnesses(
            log,
            ChangeId.getOfficeId(origin),
            mark,
            hello.history().witnesses(),
            earlier -> willCompare && earlier != origin);
    pool.run(
        connection -> new UnprovenHistory(connection, peerId).withdrawRequests(matches.keySet()));
    if (!log.getLogged().getCounters(origin).containsAll(stated) || matches.containsValue(false)) {
      halt(
          Halt.Kind.ROLLBACK,
          "office "
              + peerId
              + " has changes of this office that this database does not, under the same counters; it was rolled back or cloned while running, as by a memory snapshot",
          peerId,
          mark);
    }
    if (readSupersededOrigins(peerId).contains(hello.origin())) {
      throw new LinkException(
          "two copies of office " + peerId + " are running; the older one is refused");
    }
    pool.run(connection -> recordOrigin(connection, peerId, hello.origin()));
    witnesses.prepareOlderWitnesses(peerId, hello, readSupersededOrigins(peerId));
    pool.run(
        connection ->
            recordUnprovenChanges(
                new UnprovenHistory(connection, peerId), hello.logged(), mark, matches.keySet()));
  }

  /**
   * A history is a sequence, so a matching witness proves the changes before it. If this office has
   * lost none of its changes, the witness is the peer's newest and proves all.
   */
  private void recordUnprovenChanges(
      UnprovenHistory history, VersionVector claimed, Mark mark, Set<ChangeId> provenIds)
      throws SQLException {
    int officeId = ChangeId.getOfficeId(origin);
    VersionVector own = log.getLogged().filterOffice(officeId);
    boolean hasLostChanges = !own.containsAll(claimed.filterOffice(officeId));
    if (hasLostChanges || provenIds.isEmpty()) {
      VersionVector unproven =
          own.subtract(own.subtract(claimed))
              .subtract(mark.versionVector())
              .subtract(log.getLogStart());
      if (!provenIds.isEmpty()) {
        unproven = unproven.subtract(Witnesses.findProvenChanges(log, officeId, mark, provenIds));
      }
      // Only the incarnation that went back in time can have two histories.
      history.recordChanges(
          hasLostChanges
              ? unproven.filterOrigins(
                  earlier -> !own.getCounters(earlier).containsAll(claimed.getCounters(earlier)))
              : unproven,
          hasLostChanges);
    }
    history.stageRows(
        claimed, own.union(VersionVector.of(origin, CounterSet.ofRange(1, Long.MAX_VALUE - 1))));
  }

  /**
   * A recovered office of format 1 refuses the neighbors that have its discarded history until they
   * halt.
   */
  private void checkFormat1Forks(int peerId, Message.Hello hello) throws SQLException {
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
  }

  private void recordOrigin(Connection connection, int peerId, long peerOrigin)
      throws SQLException {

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
    return pool.call(
        connection ->
            Sql.queryLongs(
                connection,
                "SELECT origin FROM rowship.peer_origin WHERE peer_id = ? ORDER BY arrival_number DESC OFFSET 1",
                peerId));
  }

  private void halt(Halt.Kind kind, String message, int peerId, Mark mark) throws SQLException {
    int officeId = ChangeId.getOfficeId(origin);
    History.Fork fork = new History.Fork(officeId, mark.versionVector().filterOffice(officeId));
    halt(new Halt(kind, message, origin, mark.versionVector(), peerId, fork));
  }

  private void halt(Halt halt) throws SQLException {
    pool.run(halt::write);
    throw halt.toException();
  }
}
