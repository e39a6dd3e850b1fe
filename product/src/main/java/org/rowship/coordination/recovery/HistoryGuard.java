package org.rowship.coordination.recovery;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.snapshot.OutgoingSnapshots;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.store.ComparisonRequests;

/**
 * Compares histories when a link opens, before anything is shipped. It halts an office that went
 * back in time without a new incarnation. What it cannot prove to be the same becomes an {@link
 * UnprovenHistory}.
 */
public final class HistoryGuard implements HistoryCheck {
  private final long origin;
  private final int officeId;
  private final SegmentLog log;
  private final Marks marks;
  private final ConnectionPool pool;
  private final SampleSelector samples;
  private final Replication replication;

  /** What each rebuilt neighbor had acknowledged before its empty hello reset its mark. */
  private final Map<Integer, VersionVector> formerMarks = new ConcurrentHashMap<>();

  private final PendingSamples pendingSamples;

  public HistoryGuard(
      long origin, SegmentLog log, Marks marks, ConnectionPool pool, Replication replication) {
    this.origin = origin;
    officeId = ChangeId.getOfficeId(origin);
    this.log = log;
    this.marks = marks;
    this.pool = pool;
    samples = new SampleSelector(replication, log, pool);
    this.replication = replication;
    pendingSamples = new PendingSamples(log);
  }

  /** Lets this office and the others ask each other for samples. */
  public void startSampleExchange(Rpc rpc) {
    samples.startExchange(rpc);
  }

  /** Must succeed before the rows that were staged for {@code peerId} are published. */
  public void deleteProvenRows(int peerId) throws IOException, SQLException, InterruptedException {
    try {
      new StagedRowProof(replication, pool, samples).deleteProvenRows(peerId);
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    if (log.getLogged().getCounters(origin).isEmpty()) {
      replication.captureCommitted().get();
    }
  }

  @Override
  public History readHistory(int peerId) throws SQLException {
    List<History.Sample> selected = samples.selectSamples(peerId);
    // An office without rows gets no segments, and its first copy repeats the handshake.
    if (replication.hasRows()) {
      selected.addAll(pendingSamples.listSamples(peerId));
    }
    VersionVector requested =
        pool.call(connection -> new UnprovenHistory(connection, peerId).readChanges());
    selected.addAll(History.encodeContradictedChanges(filterRelayedChanges(requested, peerId)));
    requested
        .filterOffice(officeId)
        .forEach(
            (unproven, counters) ->
                selected.add(
                    new History.Sample(
                        new ChangeId(unproven, counters.getMax()), History.Sample.CLOSED_GAP)));
    return new History(selected, readMovedOfficeIds(marks.get(peerId)));
  }

  @Override
  public void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    if (!hello.hasRows()) {
      formerMarks.merge(peerId, mark.versionVector().filterOffice(officeId), VersionVector::union);
    }
    VersionVector claimed = hello.logged().filterOffice(officeId);
    pendingSamples.recordHello(peerId, hello);
    List<History.Sample> forwarded = PendingSamples.findForwardedSamples(hello, officeId);
    VersionVector running =
        claimed.union(HistorySamples.collectIds(forwarded)).filterOrigin(origin);
    if (!log.getLogged().containsAll(running)) {
      // A snapshot transfer includes rows that are not captured yet.
      replication.captureCommitted().get();
    }
    HistoryProof proof =
        new HistoryProof(
            officeId,
            log,
            claimed,
            pool.call(
                connection -> ComparisonRequests.findHiddenChanges(connection, peerId, claimed)));
    proof.checkSamples(
        hello.history().samples().stream().filter(sample -> !forwarded.contains(sample)).toList(),
        pool.call(connection -> SampleArchive.readSamples(connection, officeId)),
        mark);
    if (!log.getLogged().containsAll(running)
        || proof.isContradicted()
        || contradictsLog(forwarded, mark)) {
      haltOffice(
          Halt.Kind.ROLLBACK,
          "office "
              + peerId
              + " has changes of this office that this database does not, under the same counters; it was rolled back or cloned while running, as by a memory snapshot",
          peerId,
          mark);
    }
    if (stageContradictedChanges(peerId, hello, mark)) {
      throw new LinkException(
          "office %d has other changes under IDs that this office relays; reconnecting to keep both"
              .formatted(peerId));
    }
    Set<Integer> movedIds = new HashSet<>(readMovedOfficeIds(mark));
    movedIds.addAll(hello.history().movedOfficeIds());
    boolean isNewLink = movedIds.contains(peerId) || movedIds.contains(officeId);
    samples.prepareOlderSamples(peerId, hello, isNewLink ? mark.versionVector() : log.getLogged());
    if (replication.hasRows()
        && pendingSamples.requestOlderSamples(peerId, hello, samples.getRemoteSamples())) {
      throw new LinkException(
          "office %d may have gone back in time; reconnecting to compare its changes with another neighbor's"
              .formatted(peerId));
    }
    VersionVector delivered = readDeliveredChanges(peerId, !movedIds.isEmpty());
    if (pool.call(
        connection ->
            recordUnprovenChanges(
                new UnprovenHistory(connection, peerId), claimed, delivered, proof))) {
      throw new LinkException(
          "office "
              + peerId
              + " has not proved this office's history; reconnecting to ask for more history samples");
    }
  }

  @Override
  public void checkFirstCopy(int peerId, VersionVector received) {
    // A child that has taken its first copy from below may have a rolled-back office's second
    // history.
    if (!formerMarks
            .getOrDefault(peerId, VersionVector.EMPTY)
            .containsAll(received.filterOffice(officeId))
        || (replication.getTopology().getParentId(peerId) == officeId
            && !received.filterOffices(id -> id != peerId).isEmpty())) {
      throw new LinkException(
          "office %d has got this office's changes with its first copy; reconnecting to compare them"
              .formatted(peerId));
    }
  }

  @Override
  public void checkUnsentChanges(int peerId, CounterSet counters) {
    if (!counters.isEmpty()) {
      throw new LinkException(
          "office %d has got changes of this office's origin from another office; reconnecting to compare them"
              .formatted(peerId));
    }
  }

  /** A gap is no evidence, because a restored office can have closed it over a lost change. */
  private boolean contradictsLog(List<History.Sample> forwarded, Mark mark) throws SQLException {
    VersionVector ids =
        HistorySamples.collectIds(forwarded)
            .intersect(log.getLogged())
            .subtract(log.getLogStart())
            .subtract(mark.versionVector());
    List<History.Sample> own =
        new RelayedHistory(log, pool, samples)
            .readLoggedSamples(officeId, ids, mark).stream()
                .filter(History.Sample::hasEditTime)
                .toList();
    return !HistorySamples.findContradictedOrigins(forwarded, own).isEmpty();
  }

  /**
   * Returns those {@code changes} that reach {@code peerId} from other offices through this one.
   */
  private VersionVector filterRelayedChanges(VersionVector changes, int peerId) {
    Set<Integer> peerSideIds = replication.getOfficeIdsBehind(peerId);
    return changes.filterOffices(id -> id != officeId && !peerSideIds.contains(id));
  }

  /** Returns whether the peer has yet to learn that it must stage its rows too. */
  private boolean stageContradictedChanges(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector shared =
        filterRelayedChanges(hello.logged().subtract(mark.versionVector()), peerId)
            .intersect(log.getLogged());
    VersionVector found =
        new RelayedHistory(log, pool, samples)
            .findContradictedChanges(shared, hello.history().samples(), mark);
    VersionVector contradicted =
        found.union(hello.history().getContradictedChanges().intersect(log.getLogged()));
    return !contradicted.isEmpty()
        && pool.call(
            connection -> {
              connection.setAutoCommit(false);
              UnprovenHistory history = new UnprovenHistory(connection, peerId);
              boolean isNew = !history.readChanges().containsAll(found);
              history.recordChanges(contradicted, /* needsStaging= */ true);
              history.stageRows(contradicted);
              connection.commit();
              connection.setAutoCommit(true);
              return isNew;
            });
  }

  /** Returns whether the peer has yet to learn that this office needs samples. */
  private synchronized boolean recordUnprovenChanges(
      UnprovenHistory history, VersionVector claimed, VersionVector delivered, HistoryProof proof)
      throws SQLException {
    Connection connection = history.connection();
    connection.setAutoCommit(false);
    VersionVector requested = history.readChanges();
    VersionVector unproven =
        proof
            .getWrittenChanges()
            .union(OwnHistory.DISCARDED.readChanges(connection))
            .intersect(claimed)
            .subtract(delivered)
            .subtract(OwnHistory.CHECKED.readChanges(connection))
            .union(history.withdrawRequests(proof::hasMatchIn))
            .subtract(proof.getProvenChanges());
    VersionVector own = log.getLogged().filterOffice(officeId);
    // A retired office gets no snapshot that could replace its changes.
    history.recordChanges(
        unproven,
        /* needsStaging= */ !Sql.queryBoolean(
            connection, "SELECT is_called FROM rowship.retirement"));
    if (!own.containsAll(claimed)) {
      // This peer has the history that went on, so the other neighbors can prove nothing more.
      OwnHistory.CHECKED.addChanges(connection, claimed);
    }
    history.stageRows(claimed);
    connection.commit();
    connection.setAutoCommit(true);
    return !requested.containsAll(unproven);
  }

  /** Returns the offices with a move that {@code mark} lacks. */
  private List<Integer> readMovedOfficeIds(Mark mark) throws SQLException {
    return pool
        .call(
            connection ->
                Sql.query(
                    connection,
                    "SELECT _origin, _origin_counter, office_id FROM rowship.office_move WHERE new_parent_id <> 0",
                    row -> Map.entry(new ChangeId(row.getLong(1), row.getLong(2)), row.getInt(3))))
        .stream()
        .filter(move -> !mark.versionVector().contains(move.getKey()))
        .map(Map.Entry::getValue)
        .distinct()
        .toList();
  }

  /**
   * Returns the changes that the peer can have got from this history. A former neighbor may have
   * passed on what it had acknowledged. So may each other neighbor, if {@code hasMove} since the
   * peer's last acknowledgement.
   */
  private VersionVector readDeliveredChanges(int peerId, boolean hasMove) throws SQLException {
    VersionVector.Builder delivered =
        formerMarks.getOrDefault(peerId, VersionVector.EMPTY).toBuilder();
    Map<Integer, SnapshotHeader> sentSnapshots =
        pool.call(connection -> new OutgoingSnapshots(connection).readHeaders());
    List<Integer> neighborIds = replication.getNeighborIds();
    for (int readerId : Sets.union(marks.getReaderIds(), Set.of(peerId))) {
      if (readerId != officeId
          && (readerId == peerId || hasMove || !neighborIds.contains(readerId))) {
        delivered.add(marks.get(readerId).versionVector());
        SnapshotHeader sent = sentSnapshots.get(readerId);
        if (sent != null) {
          delivered.add(sent.covered());
        }
      }
    }
    return delivered.build();
  }

  private void haltOffice(Halt.Kind kind, String message, int peerId, Mark mark)
      throws SQLException {
    Halt.Fork fork = new Halt.Fork(officeId, mark.versionVector().filterOffice(officeId));
    Halt halt = new Halt(kind, message, origin, mark.versionVector(), peerId, fork);
    pool.run(halt::write);
    throw halt.toException();
  }
}
