package org.rowship.coordination.recovery;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.progress.OfficeProgress;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/**
 * Compares histories when a link opens, before anything is shipped. It halts an office that went
 * back in time without a new incarnation. What it cannot prove to be the same becomes an {@link
 * UnprovenHistory}.
 */
public final class HistoryGuard implements HistoryCheck {
  private final HistoryContext context;
  private final OfficeProgress office;
  private final long origin;
  private final int officeId;
  private final SegmentLog log;
  private final Marks marks;
  private final HistoryStore.Pool stores;
  private final Supplier<Future<?>> capture;
  private final SampleSelector samples;

  private final PendingSamples pendingSamples;

  /** The result of {@code capture} completes once the log has each earlier local commit. */
  public HistoryGuard(HistoryContext context, Supplier<Future<?>> capture) {
    this.context = context;
    this.capture = capture;
    office = context.office();
    origin = office.getOrigin();
    officeId = office.getOfficeId();
    log = context.log();
    marks = context.marks();
    stores = context.stores();
    samples = new SampleSelector(context);
    pendingSamples = new PendingSamples(log);
  }

  /** Answers another office's request for samples of {@code candidates} in {@code channel}. */
  public List<History.Sample> findSamples(int channel, VersionVector candidates)
      throws SQLException {
    return samples.findLoggedSamples(channel, candidates);
  }

  /** Must succeed before the rows that were staged for {@code peerId} are published. */
  public void deleteProvenRows(int peerId) throws IOException, SQLException, InterruptedException {
    try {
      new StagedRowProof(context, samples).deleteProvenRows(peerId);
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    if (log.getLogged().getCounters(origin).isEmpty()) {
      capture.get().get();
    }
  }

  @Override
  public History readHistory(int peerId) throws SQLException {
    List<History.Sample> selected = samples.selectSamples(peerId);
    // An office without rows gets no segments, and its first copy repeats the handshake.
    if (office.hasRows()) {
      selected.addAll(pendingSamples.listSamples(peerId));
    }
    VersionVector requested =
        stores.call(store -> new UnprovenHistory(store, peerId).readChanges());
    selected.addAll(History.encodeContradictedChanges(filterRelayedChanges(requested, peerId)));
    requested
        .filterOffice(officeId)
        .forEach(
            (unproven, counters) ->
                selected.add(
                    new History.Sample(
                        new ChangeId(unproven, counters.getMax()), History.Sample.CLOSED_GAP)));
    return new History(selected, readUnacknowledgedMoves(peerId));
  }

  @Override
  public void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector claimed = hello.logged().filterOffice(officeId);
    pendingSamples.recordHello(peerId, hello);
    List<History.Sample> forwarded = PendingSamples.findForwardedSamples(hello, officeId);
    VersionVector running =
        claimed.union(HistorySamples.collectIds(forwarded)).filterOrigin(origin);
    if (!log.getLogged().containsAll(running)) {
      // A snapshot transfer includes rows that are not captured yet.
      capture.get().get();
    }
    HistoryProof proof =
        new HistoryProof(
            officeId, log, claimed, stores.call(store -> store.findHiddenChanges(peerId, claimed)));
    proof.checkSamples(
        hello.history().samples().stream().filter(sample -> !forwarded.contains(sample)).toList(),
        context.readArchivedSamples(officeId),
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
    Set<Integer> movedIds = new HashSet<>(readUnacknowledgedMoves(peerId));
    movedIds.addAll(hello.history().movedOfficeIds());
    boolean isNewLink = movedIds.contains(peerId) || movedIds.contains(officeId);
    samples.prepareOlderSamples(peerId, hello, isNewLink ? mark.versionVector() : log.getLogged());
    if (office.hasRows()
        && pendingSamples.requestOlderSamples(peerId, hello, new RemoteSamples(context))) {
      throw new LinkException(
          "office %d may have gone back in time; reconnecting to compare its changes with another neighbor's"
              .formatted(peerId));
    }
    VersionVector delivered = readDeliveredChanges(peerId, !movedIds.isEmpty());
    if (commitUnprovenChanges(peerId, claimed, delivered, proof)) {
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
    if (!marks.getAcknowledged(peerId).containsAll(received.filterOffice(officeId))
        || (office.getTopology().getParentId(peerId) == officeId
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
        new RelayedHistory(context)
            .readLoggedSamples(officeId, ids, mark).stream()
                .filter(History.Sample::hasEditTime)
                .toList();
    return !HistorySamples.findContradictedOrigins(forwarded, own).isEmpty();
  }

  /**
   * Returns those {@code changes} that reach {@code peerId} from other offices through this one.
   */
  private VersionVector filterRelayedChanges(VersionVector changes, int peerId) {
    Set<Integer> peerSideIds = office.getOfficeIdsBehind(peerId);
    return changes.filterOffices(id -> id != officeId && !peerSideIds.contains(id));
  }

  /** Returns whether the peer has yet to learn that it must stage its rows too. */
  private boolean stageContradictedChanges(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector shared =
        filterRelayedChanges(hello.logged().subtract(mark.versionVector()), peerId)
            .intersect(log.getLogged());
    VersionVector found =
        new RelayedHistory(context)
            .findContradictedChanges(shared, hello.history().samples(), mark);
    VersionVector contradicted =
        found.union(hello.history().getContradictedChanges().intersect(log.getLogged()));
    return !contradicted.isEmpty()
        && stores.callInTransaction(
            store -> {
              UnprovenHistory history = new UnprovenHistory(store, peerId);
              boolean isNew = !history.readChanges().containsAll(found);
              history.recordChanges(contradicted, /* needsStaging= */ true);
              history.stageRows(contradicted);
              return isNew;
            });
  }

  /** Returns whether the peer has yet to learn that this office needs samples. */
  private synchronized boolean commitUnprovenChanges(
      int peerId, VersionVector claimed, VersionVector delivered, HistoryProof proof)
      throws SQLException {
    return stores.callInTransaction(
        store ->
            recordUnprovenChanges(new UnprovenHistory(store, peerId), claimed, delivered, proof));
  }

  private boolean recordUnprovenChanges(
      UnprovenHistory history, VersionVector claimed, VersionVector delivered, HistoryProof proof)
      throws SQLException {
    HistoryStore store = history.store();
    VersionVector requested = history.readChanges();
    VersionVector unproven =
        proof
            .getWrittenChanges()
            .union(store.readOwnChanges(OwnHistory.DISCARDED))
            .intersect(claimed)
            .subtract(delivered)
            .subtract(store.readOwnChanges(OwnHistory.CHECKED))
            .union(history.withdrawRequests(proof::hasMatchIn))
            .subtract(proof.getProvenChanges());
    VersionVector own = log.getLogged().filterOffice(officeId);
    // A retired office gets no snapshot that could replace its changes.
    history.recordChanges(unproven, /* needsStaging= */ !store.isRetired());
    if (!own.containsAll(claimed)) {
      // This peer has the history that went on, so the other neighbors can prove nothing more.
      store.addOwnChanges(OwnHistory.CHECKED, claimed);
    }
    history.stageRows(claimed);
    return !requested.containsAll(unproven);
  }

  private List<Integer> readUnacknowledgedMoves(int peerId) throws SQLException {
    return stores.call(store -> store.readMovedOfficeIds(marks.getAcknowledged(peerId)));
  }

  /**
   * Returns the changes that the peer can have got from this history. A former neighbor may have
   * passed on what it had acknowledged. So may each other neighbor, if {@code hasMove} since the
   * peer's last acknowledgement.
   */
  private VersionVector readDeliveredChanges(int peerId, boolean hasMove) throws SQLException {
    VersionVector.Builder delivered = new VersionVector.Builder();
    Map<Integer, SnapshotHeader> sentSnapshots = stores.call(HistoryStore::readSentSnapshots);
    List<Integer> neighborIds = office.getNeighborIds();
    for (int readerId : Iterables.concat(marks.getReaderIds(), List.of(peerId))) {
      if (readerId != officeId
          && (readerId == peerId || hasMove || !neighborIds.contains(readerId))) {
        delivered.add(marks.getAcknowledged(readerId));
        SnapshotHeader sent = sentSnapshots.get(readerId);
        if (sent != null) {
          delivered.add(sent.covered());
        }
      }
    }
    if (hasMove) {
      // The stored snapshot of a former neighbor is deleted.
      delivered.add(office.getSnapshotVersionVector());
    }
    return delivered.build();
  }

  private void haltOffice(Halt.Kind kind, String message, int peerId, Mark mark)
      throws SQLException {
    Halt.Fork fork = new Halt.Fork(officeId, mark.versionVector().filterOffice(officeId));
    Halt halt = new Halt(kind, message, origin, mark.versionVector(), peerId, fork);
    stores.run(store -> store.writeHalt(halt));
    throw halt.toException();
  }
}
