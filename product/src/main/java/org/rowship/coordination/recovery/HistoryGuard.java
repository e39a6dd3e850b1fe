package org.rowship.coordination.recovery;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.MarkerCounts;
import org.rowship.core.shipping.Message;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.progress.OfficeProgress;
import org.rowship.replication.ship.HistoryCheck;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.MarkerExchange;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/**
 * Compares histories when a link opens, before anything is shipped. It halts an office that went
 * back in time without a new incarnation. What it cannot prove to be the same becomes an {@link
 * UnprovenHistory}.
 */
public final class HistoryGuard implements HistoryCheck {
  /** Bounds the vectors that a hello adds to its own. */
  private static final int MAX_STATED_ORIGIN_COUNT = 256;

  private final HistoryContext context;
  private final OfficeProgress office;
  private final long origin;
  private final int officeId;
  private final SegmentLog log;
  private final Marks marks;
  private final HistoryStore.Pool stores;
  private final Supplier<Future<?>> capture;
  private final SampleSelector samples;
  private final RelayedHistory relayed;
  private final PendingSamples pendingSamples;
  private final PendingClaims pendingClaims;
  private final LinkBaselines baselines;
  private final DetouredChanges detoured;
  private final StagedRowProof stagedRowProof;
  private final FirstCopySource firstCopySource;
  private final Disputes disputes;
  private final MarkerRegistry markers;

  /**
   * @param capture its result completes once the log has each earlier local commit
   * @param logBarrier takes a peer's ID. Its result completes once the log has all that links have
   *     queued
   * @param random must not repeat its values after a resumed memory snapshot
   */
  public HistoryGuard(
      HistoryContext context,
      Supplier<Future<?>> capture,
      IntFunction<Future<?>> logBarrier,
      LongSupplier random) {
    this.context = context;
    this.capture = capture;
    office = context.office();
    origin = office.getOrigin();
    officeId = office.getOfficeId();
    log = context.log();
    marks = context.marks();
    stores = context.stores();
    samples = new SampleSelector(context);
    relayed = new RelayedHistory(context);
    pendingSamples = new PendingSamples(log);
    baselines = new LinkBaselines(context);
    detoured = new DetouredChanges(context);
    pendingClaims = new PendingClaims(context, baselines);
    stagedRowProof = new StagedRowProof(context, samples);
    firstCopySource = new FirstCopySource(context);
    MarkerFactory markerFactory =
        new MarkerFactory(
            context, random, log.getChannelEnds().getOrDefault(officeId, ChannelPosition.START));
    disputes = new Disputes(context, samples, markerFactory, this::checkDrawnCounters);
    markers = new MarkerRegistry(context, markerFactory, disputes, logBarrier);
  }

  /** Answers another office's request for samples of {@code candidates} in {@code channel}. */
  public List<History.Sample> findSamples(int channel, VersionVector candidates)
      throws SQLException {
    return samples.findLoggedSamples(channel, candidates);
  }

  public MarkerCounts countOwnMarkers() throws SQLException {
    return markers.countOwnMarkers();
  }

  /** Must be called several times a second, to notice each use of a fallback. */
  public void checkRoute() {
    detoured.checkRoute();
  }

  /** Must succeed before the rows that were staged for {@code peerId} are published. */
  public void deleteProvenRows(int peerId) throws IOException, SQLException, InterruptedException {
    try {
      stagedRowProof.deleteProvenRows(peerId);
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  /** Must be called periodically. Returns whether a dispute has ended. */
  public boolean resolveDisputes() throws SQLException, InterruptedException, ExecutionException {
    return disputes.resolveDisputes();
  }

  @Override
  public MarkerExchange getMarkerExchange(int peerId) {
    return markers.getLink(peerId);
  }

  @Override
  public void captureEarlierOrigins() throws InterruptedException, ExecutionException {
    if (log.getLogged().getCounters(origin).isEmpty()) {
      capture.get().get();
    }
  }

  @Override
  public History readHistory(int peerId) throws SQLException {
    baselines.loadBaselines();
    List<History.Sample> selected = samples.selectSamples(peerId);
    // An office without rows gets no segments, and its first copy repeats the handshake.
    if (office.hasRows()) {
      selected.addAll(pendingSamples.listSamples(peerId));
    }
    VersionVector requested = readRequestedChanges(peerId);
    VersionVector discarded = stores.call(store -> store.readOwnChanges(OwnHistory.DISCARDED));
    // The peer's heads under any other own ID are samples, which this office can check.
    selected.addAll(
        History.encodeContradictedChanges(
            relayed.filterRelayedChanges(requested, peerId).union(requested.intersect(discarded))));
    requested
        .filterOffice(officeId)
        .forEach(
            (unproven, counters) ->
                selected.add(
                    new History.Sample(
                        new ChangeId(unproven, counters.getMax()), History.Sample.CLOSED_GAP)));
    VersionVector unacknowledged =
        context.readShippableChanges().subtract(marks.getAcknowledged(peerId));
    return new History(
        selected,
        readUnacknowledgedMoves(peerId),
        unacknowledged.limitOrigins(MAX_STATED_ORIGIN_COUNT),
        pendingClaims.stateClaims(peerId).limitOrigins(MAX_STATED_ORIGIN_COUNT),
        markers.addLink(peerId));
  }

  @Override
  public void checkHello(int peerId, Message.Hello hello, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    Set<Integer> movedIds = new HashSet<>(readUnacknowledgedMoves(peerId));
    movedIds.addAll(hello.history().movedOfficeIds());
    // After a move, a change can arrive from any direction.
    boolean hasMove = !movedIds.isEmpty();
    VersionVector claimed =
        hello.logged().union(hello.history().pendingClaims()).filterOffice(officeId);
    detoured.recordHello(hello);
    pendingSamples.recordHello(peerId, hello);
    firstCopySource.recordHello(peerId, hello);
    HistoryProof proof = checkOwnHistory(peerId, hello, claimed, mark);
    recordClaims(peerId, hello, hasMove);

    Deliveries deliveries = new Deliveries(context, stores.call(HistoryStore::readSentSnapshots));
    VersionVector merged = deliveries.getMergedSnapshot(peerId, hello);
    VersionVector baseline = baselines.getBaseline(peerId);
    VersionVector unsent =
        hasMove ? VersionVector.EMPTY : hello.logged().subtract(baseline).subtract(merged);
    stagedRowProof.recordHello(
        peerId,
        unsent.filterOffice(officeId).isEmpty()
            ? VersionVector.EMPTY
            : proof.getWrittenChanges().intersect(baseline));
    // Markers tell a second history from a plain restore, which unsent changes cannot.
    boolean hasMarkers =
        hello.history().passesMarkers() && !stores.call(HistoryStore::hasOutdatedOffices);
    relayed.checkRelayedChanges(peerId, hello, hasMarkers ? VersionVector.EMPTY : unsent, mark);
    requestOlderSamples(
        peerId, hello, movedIds.contains(peerId) || movedIds.contains(officeId), mark);
    // After a move, this link's marker checks what was in transit, without a second handshake.
    VersionVector delivered =
        hasMove && hasMarkers ? claimed : merged.union(deliveries.collectChanges(peerId, hasMove));
    if (commitUnprovenChanges(peerId, claimed, delivered, proof)) {
      throw new LinkException(
          "office %d has not proved this office's history; reconnecting to ask for more history samples"
              .formatted(peerId));
    }
    admitLink(peerId, hello);
    if (hello.history().passesMarkers()) {
      // The peer's samples were checked only against the changes that this log has as written.
      VersionVector staged = proof.getWrittenChanges().intersect(readRequestedChanges(peerId));
      VersionVector checked = proof.getProvenChanges().union(merged).union(staged);
      markers.getLink(peerId).openLink(hello, claimed.subtract(checked));
    }
  }

  @Override
  public void checkOpenLink(int peerId) {
    if (pendingClaims.isOutdated(peerId)) {
      throw new LinkException(
          "another neighbor has changes from the side of office %d that this office has lost; reconnecting to compare them"
              .formatted(peerId));
    }
  }

  @Override
  public void recordOpenedLink(int peerId) throws SQLException {
    baselines.recordOpenedLink(peerId);
  }

  @Override
  public void recordClosedLink(int peerId) {
    baselines.recordClosedLink(peerId);
    pendingClaims.recordClosedLink(peerId);
    markers.removeLink(peerId);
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

  /** Halts this office if the peer has other changes under its IDs. */
  private HistoryProof checkOwnHistory(
      int peerId, Message.Hello hello, VersionVector ownClaimed, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector forwarded =
        HistorySamples.collectIds(PendingSamples.findForwardedSamples(hello, officeId));
    VersionVector claimed = ownClaimed.union(forwarded);
    VersionVector running = claimed.filterOrigin(origin);
    if (!log.getLogged().containsAll(running)) {
      // A snapshot transfer includes rows that are not captured yet.
      capture.get().get();
    }
    // A restored office can have closed a gap over a change that the peer has yet to receive.
    VersionVector hidden =
        stores
            .call(store -> store.findHiddenChanges(peerId, hello.logged().filterOffice(officeId)))
            .union(forwarded);
    HistoryProof proof = new HistoryProof(officeId, log, claimed, hidden);
    proof.checkSamples(
        hello.history().listComparableSamples(),
        context.readArchivedSamples(officeId),
        mark,
        readRequestedChanges(peerId));
    if (!log.getLogged().containsAll(running) || proof.isContradicted()) {
      haltOffice(
          Halt.Kind.ROLLBACK,
          "office "
              + peerId
              + " has changes of this office that this database does not, under the same counters; it was rolled back or cloned while running, as by a memory snapshot",
          peerId,
          mark);
    }
    return proof;
  }

  private void checkDrawnCounters(int peerId, VersionVector changes)
      throws SQLException, InterruptedException, ExecutionException {
    VersionVector running = changes.filterOrigin(origin);
    if (!log.getLogged().containsAll(running)) {
      capture.get().get();
    }
    if (!log.getLogged().containsAll(running)) {
      haltOffice(
          Halt.Kind.ROLLBACK,
          "an office behind office %d has changes of this office that this database does not; it was rolled back or cloned while running, as by a memory snapshot"
              .formatted(peerId),
          peerId,
          marks.get(peerId));
    }
  }

  /** Throws if another link must end before this one opens. */
  private void recordClaims(int peerId, Message.Hello hello, boolean hasMove) throws SQLException {
    VersionVector unacknowledged = hello.history().unacknowledged();
    if (unacknowledged.getOriginCount() < MAX_STATED_ORIGIN_COUNT) {
      baselines.addRedeliveredChanges(
          hello.logged().subtract(log.getLogged()).filterOffice(peerId).subtract(unacknowledged));
    }
    if (hasMove) {
      pendingClaims.deleteClaims(peerId);
    } else if (pendingClaims.recordClaims(peerId, hello)) {
      throw new LinkException(
          "office %d has changes that this office has lost; reconnecting once the other neighbors know that"
              .formatted(peerId));
    }
  }

  private void requestOlderSamples(int peerId, Message.Hello hello, boolean isNewLink, Mark mark)
      throws SQLException, InterruptedException, ExecutionException {
    samples.prepareOlderSamples(peerId, hello, isNewLink ? mark.versionVector() : log.getLogged());
    if (office.hasRows()
        && pendingSamples.requestOlderSamples(peerId, hello, new RemoteSamples(context))) {
      throw new LinkException(
          "office %d may have gone back in time; reconnecting to compare its changes with another neighbor's"
              .formatted(peerId));
    }
  }

  private void admitLink(int peerId, Message.Hello hello) throws SQLException {
    if (!pendingClaims.tryAdmitLink(peerId)) {
      throw new LinkException(
          "office %d and another neighbor may have different changes under IDs that this office has lost; waiting for the other neighbor's"
              .formatted(peerId));
    }
    baselines.addReturnedChanges(
        peerId, relayed.filterNeighborChanges(hello.logged().subtract(log.getLogged()), peerId));
    if (hello.hasRows() && office.hasRows()) {
      baselines.recordOpenedLink(peerId);
    }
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

  private VersionVector readRequestedChanges(int peerId) throws SQLException {
    return stores.call(store -> new UnprovenHistory(store, peerId).readChanges());
  }

  private List<Integer> readUnacknowledgedMoves(int peerId) throws SQLException {
    List<Integer> movedIds =
        new ArrayList<>(
            stores.call(store -> store.readMovedOfficeIds(marks.getAcknowledged(peerId))));
    if (detoured.isUnacknowledgedBy(peerId)) {
      movedIds.addAll(List.of(Office.NONE, officeId));
    }
    return movedIds;
  }

  private void haltOffice(Halt.Kind kind, String message, int peerId, Mark mark)
      throws SQLException {
    int sourceId = peerId;
    VersionVector delivered = mark.versionVector();
    Topology topology = office.getTopology();
    if (topology.isPartial(peerId)) {
      // A partial office has no copy of what it has acknowledged, and gives no first copy.
      sourceId =
          office.getNeighborIds().stream()
              .filter(id -> !topology.isPartial(id))
              .findFirst()
              .orElse(Office.NONE);
      delivered = delivered.intersect(marks.get(sourceId).versionVector());
    }
    Halt.Fork fork = new Halt.Fork(officeId, delivered.filterOffice(officeId));
    Halt halt = new Halt(kind, message, origin, delivered, sourceId, fork);
    stores.run(store -> store.writeHalt(halt));
    throw halt.toException();
  }
}
