package org.rowship.simulation;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Futures;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.rowship.coordination.recovery.HistoryContext;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.coordination.recovery.RecoveryStateReader;
import org.rowship.coordination.recovery.SampleClient;
import org.rowship.coordination.token.Suspension;
import org.rowship.core.change.Change;
import org.rowship.core.conflict.MergeBarrier;
import org.rowship.core.route.Route;
import org.rowship.core.route.RouteTable;
import org.rowship.core.subset.Scope;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.token.LinkPeers;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.task.TaskStarter;
import org.rowship.replication.progress.OfficeProgress;
import org.rowship.replication.ship.LocalOffice;
import org.rowship.replication.ship.Peers;
import org.rowship.replication.ship.SubsetContext;
import org.rowship.replication.snapshot.SnapshotReceiver;
import org.rowship.replication.snapshot.SnapshotSender;
import org.rowship.replication.snapshot.TransferContext;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.CommitTimer;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/** One session of an office's agent: the production classes, connected to fake storage and time. */
final class Agent implements OfficeProgress {
  private static final int FILTERED_CHUNK_BYTES = 16;

  final Server server;
  final LogWriter writer;
  final Capture capture;
  final FakeApplier applier;
  final Retention retention;
  final FakeHistoryStore historyStore;
  final HistoryGuard historyGuard;
  final Peers peers;
  final RowRecoveryModel rowRecovery;
  final RouteTable routes;
  final Suspension suspension;
  final ContinuityProof continuity;
  private final MergeBarrier mergeBarrier = new MergeBarrier();
  private final Environment environment;
  private final FakeLogStorage storage;
  private final FakeResumptionStore resumptionStore;
  private final AppliedVersionVector applied;
  private final SegmentLog log;
  private final LogFlusher flusher;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;
  private final FakeSnapshotTarget snapshotTarget;
  private final List<QueuedTask> tasks = new ArrayList<>();
  private Topology storedTopology;
  private Topology topology;
  private int fallbackId = Office.NONE;

  private record QueuedTask(String name, TaskGroup.Task task) {}

  Agent(Server server, ContinuityProof continuity, SampleClient sampleClient) throws SQLException {
    this.server = server;
    this.continuity = continuity;
    environment = server.environment;
    int officeId = server.getOfficeId();
    Disk disk = server.getDisk();
    Ticker ticker = environment.ticker();
    TaskStarter taskStarter = (name, task) -> tasks.add(new QueuedTask(name, task));
    refreshTopology();
    routes = new RouteTable(officeId, this::getTopology);

    storage = new FakeLogStorage(server.database);
    historyStore =
        new FakeHistoryStore(server.database, environment.membership(), environment.fault());
    Marks marks = new Marks(disk.marks);
    applied = new AppliedVersionVector(disk.applied, disk.hasRows);
    log = new SegmentLog(storage, disk.applied, marks.get(officeId), disk.logStart);
    writer = new LogWriter(officeId, log, applied, new CommitTimer(() -> false, () -> Office.NONE));
    flusher = new LogFlusher(log, applied);
    capture = new Capture(server, log, writer);

    TransferContext context =
        new TransferContext(officeId, log, applied, marks, routes, taskStarter, ticker);
    applier = new FakeApplier(server, context);
    retention = new Retention(server, context, historyStore);
    snapshotSender =
        new SnapshotSender(context, new FakeSnapshotSource(server, storage, historyStore));
    snapshotTarget = new FakeSnapshotTarget(server, context, storage, historyStore);
    snapshotReceiver = new SnapshotReceiver(context, snapshotSender, snapshotTarget);
    historyGuard =
        new HistoryGuard(
            new HistoryContext(this, log, marks, historyStore, sampleClient, ticker),
            this::captureCommitted,
            peerId -> awaitLog(),
            environment.random()::nextLong);
    SubsetContext subsets =
        new SubsetContext(
            getTopology().getSubscription(officeId),
            this::getTopology,
            () -> this::findScope,
            FILTERED_CHUNK_BYTES);
    rowRecovery =
        new RowRecoveryModel(
            this, context, new RecoveryStateReader(this, subsets.surplus, snapshotReceiver));
    // Only the session with a retired office reads the catalog.
    LocalOffice local =
        new LocalOffice(
            server.origin,
            /* catalogs= */ null,
            log,
            writer,
            flusher,
            applied,
            marks,
            (peerId, peerLogged) -> {},
            snapshotSender,
            snapshotReceiver,
            new ObservedHistoryCheck(officeId, historyGuard, marks, environment),
            subsets,
            FakeBaseReader.createContext(server, applied::get),
            environment.hasThinLinks(),
            ticker);
    peers = new Peers(local, routes, link -> null, taskStarter);

    continuity.startSession(this::getSeenVersionVector);
    resumptionStore =
        new FakeResumptionStore(server.database, server.origin, environment.membership());
    if (environment.hasFault(Fault.SKIP_SUSPENSION)) {
      resumptionStore.writeCaughtUp();
    }
    ReportClient reports = new ReportClient(peers.getRouter(), environment.random());
    suspension =
        new Suspension(
            resumptionStore,
            this,
            continuity,
            reports::requestReport,
            ticker,
            environment.random().nextLong());
    reports.serveReports(suspension::createReport);
  }

  /** A scope is sometimes unknown, as before the migration that adds its table. */
  private Scope findScope(Change change) {
    Scope scope = TableId.findScope(change);
    if (scope.isShared() || environment.hasFault(Fault.SKIP_SEGMENT_FILTER)) {
      return Scope.SHARED;
    } else if (applier.isBlocked(getOfficeId())) {
      return null;
    }
    return environment.hasFault(Fault.FILTER_BY_FIRST_COLUMN)
        ? new Scope(scope.keyIndexes().subList(0, 1))
        : scope;
  }

  void commitLog() throws SQLException {
    writer.commitQueuedRequests(storage);
    environment.trace().checkPayloads(server.getDisk());
    environment.history().checkAppliedVersionVector(server.getDisk());
  }

  /** Logs each commit, for which the production code would wait. */
  Future<?> captureCommitted() {
    while (server.publishCommit()) {}
    try {
      do {
        commitLog();
      } while (capture.captureTransactions(Integer.MAX_VALUE));
      return Futures.immediateVoidFuture();
    } catch (SQLException e) {
      return Futures.immediateFailedFuture(e);
    }
  }

  /** Logs all that is queued, for which the production code would wait. */
  private Future<?> awaitLog() {
    try {
      commitLog();
      return Futures.immediateVoidFuture();
    } catch (SQLException e) {
      return Futures.immediateFailedFuture(e);
    }
  }

  void flushLog() throws SQLException {
    flusher.run(environment.hasFault(Fault.SKIP_FLUSH) ? () -> {} : storage::flushCommits);
    capture.advanceSlot(flusher.getFlushed());
  }

  void startBatches() throws SQLException {
    if (!snapshotTarget.isMergeQueued() || environment.isOneIn(4)) {
      applier.startBatches();
    }
  }

  /** Runs a task of the snapshot sender or a step of the merge. Returns whether one was pending. */
  boolean advanceSnapshots() throws Exception {
    // The relay blocks until its snapshot has arrived.
    List<QueuedTask> runnable =
        tasks.stream()
            .filter(
                queued ->
                    !(queued.name().equals("snapshot-relay") && snapshotTarget.isAwaitingChunks()))
            .toList();
    if (runnable.isEmpty()) {
      return snapshotTarget.advanceMerge(applier.isIdle());
    }
    QueuedTask next = environment.pickItem(runnable);
    tasks.remove(next);
    next.task().run();
    return true;
  }

  void deleteFinishedSnapshots() throws SQLException {
    snapshotSender.deleteFinishedSnapshots(storage);
  }

  void updateSuspension() throws SQLException {
    suspension.updateState(resumptionStore, List.of());
  }

  boolean mayMerge() {
    return mergeBarrier.isPassed(suspension.isCaughtUp(), log.getLogged(), applied.get());
  }

  void refreshTopology() {
    Topology latest = environment.membership().readTopology(server.getDisk());
    if (!latest.equals(storedTopology)) {
      boolean keepsParent =
          storedTopology != null
              && storedTopology.getParentId(getOfficeId()) == latest.getParentId(getOfficeId());
      storedTopology = latest;
      setParentId((keepsParent ? topology : latest).getParentId(getOfficeId()));
    }
  }

  /** Stands in for route selection, with any candidate at any time. */
  void selectRandomUplink() {
    if (getParentId() != Office.NONE) {
      fallbackId = environment.pickItem(topology.getCandidateIds(getOfficeId()));
    }
  }

  void selectParent() {
    fallbackId = Office.NONE;
  }

  int getSelectedUplinkId() {
    return topology.getFallbackIds(getOfficeId()).contains(fallbackId) ? fallbackId : getParentId();
  }

  /** Overrides the stored parent, for an office that has missed its own move. */
  void setParentId(int parentId) {
    topology =
        storedTopology.withOffices(
            storedTopology.offices().stream()
                .map(office -> office.id() == getOfficeId() ? office.withParent(parentId) : office)
                .toList());
  }

  @Override
  public int getOfficeId() {
    return server.getOfficeId();
  }

  @Override
  public long getOrigin() {
    return server.origin;
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public Route getRoute() {
    return routes.get();
  }

  @Override
  public VersionVector getLoggedVersionVector() {
    return log.getLogged();
  }

  @Override
  public VersionVector getAppliedVersionVector() {
    return applied.get();
  }

  @Override
  public VersionVector getSnapshotVersionVector() {
    return snapshotSender.getSentVersionVector().union(snapshotReceiver.getUnmergedVersionVector());
  }

  @Override
  public boolean hasRows() {
    return applied.hasRows();
  }

  @Override
  public List<Integer> getConnectedIds() {
    return peers.getConnectedIds();
  }

  @Override
  public LinkPeers getLinkPeers() {
    return peers.getLinkPeers();
  }
}
