package org.rowship.app.agent;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.LateEditSession;
import org.rowship.coordination.membership.UnacceptedEdits;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.coordination.recovery.PromotionGuard;
import org.rowship.coordination.recovery.RecoveryStateReader;
import org.rowship.coordination.recovery.RowRecovery;
import org.rowship.coordination.recovery.RpcSampleClient;
import org.rowship.core.delta.DeltaContext;
import org.rowship.core.route.Route;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Mark;
import org.rowship.core.token.LinkPeers;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.ForcedThinLinks;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.link.CloneHandler;
import org.rowship.platform.link.EnrolmentHandler;
import org.rowship.platform.link.Link;
import org.rowship.platform.link.LinkConfig;
import org.rowship.platform.link.LinkListener;
import org.rowship.platform.link.LinkManager;
import org.rowship.platform.routing.Router;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.replication.apply.ChannelDryRun;
import org.rowship.replication.capture.CaptureMaintenance;
import org.rowship.replication.capture.SegmentWriter;
import org.rowship.replication.capture.UnloggedChanges;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.replication.progress.HeadProgress;
import org.rowship.replication.progress.Receipts;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.LocalOffice;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.replication.ship.Peers;
import org.rowship.replication.ship.SubsetContext;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.TransactionProgress;
import org.rowship.storage.store.BaseLookups;

/** Loads an office's durable state, and connects capture, log, links and apply. */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
final class Engine implements Replication {

  private final OfficeContext office;
  private final ApplyWiring apply;
  final SnapshotWiring snapshots;
  final HistoryGuard historyGuard;
  final PromotionGuard promotionGuard;
  final RpcSampleClient sampleClient = new RpcSampleClient();
  private final TokenWiring tokens;
  private final SegmentWriter segmentWriter;
  private final LocalOffice local;
  private final Peers peers;
  private final HeadProgress headProgress = new HeadProgress(this);
  private final BlockingQueue<CompletableFuture<MigrationProgress>> captureRequests =
      new LinkedBlockingQueue<>();
  private final BlockingQueue<CompletableFuture<Void>> flushRequests = new LinkedBlockingQueue<>();
  private final CompletableFuture<LinkManager> links = new CompletableFuture<>();
  private final CompletableFuture<LateEditSession.LossProbe> lossProbe = new CompletableFuture<>();
  private volatile VersionVector initialVersionVector = VersionVector.EMPTY;

  /** Claims the database and starts all threads. */
  Engine(OfficeDirectory directory, DatabaseHealth health, TaskGroup tasks) throws Exception {
    office = new OfficeContext(directory, health, tasks, this::isCatchingUp);
    apply = new ApplyWiring(office);
    tokens = new TokenWiring(office, apply);
    snapshots = new SnapshotWiring(office, apply.applier);
    UnloggedChanges unlogged =
        new UnloggedChanges(office.origin, office.log, office.applied, office.pool);
    segmentWriter =
        new SegmentWriter(
            office.officeId, office.log, office.writer, office.pool, unlogged, apply.constraints);
    historyGuard = EntropyWiring.createHistoryGuard(office, this, sampleClient);
    promotionGuard = new PromotionGuard(historyGuard, this, office.pool, office.claimConnection);
    local =
        new LocalOffice(
            office.origin,
            office.catalogs,
            office.log,
            office.writer,
            office.flusher,
            office.applied,
            office.marks,
            unlogged::recordHello,
            snapshots.sender,
            snapshots.receiver,
            promotionGuard,
            new SubsetContext(
                office.subscription,
                office.topology,
                office.catalogs::get,
                ChunkedPayload.CHUNK_BYTES),
            new DeltaContext(
                new BaseLookups(office.database, tasks, office.catalogs), office.applied::get),
            ForcedThinLinks.isEnabled(),
            Ticker.systemTicker());
    peers = new Peers(local, office.routes, this::startLateEditSession, tasks);
    UnacceptedEdits.serveColumnNames(peers.getRouter(), office.catalogs);

    tasks.start("startup", () -> start(tasks));
  }

  private void start(TaskGroup tasks) throws Exception {
    LogWiring.startWriter(office);
    // Capture may need the disk space that an interrupted exchange has left in use.
    office.pool.run(ShadowCleaner::tryDropShadows);
    segmentWriter.start(office.database, tasks);
    tasks.start("capture-requests", this::serveCaptureRequests);
    tasks.start("flush-requests", this::serveFlushRequests);
    if (office.pool.call(this::isNewIncarnation)) {
      // A restored office must know all that its disk holds before it meets a neighbor.
      // A marker waits until the slot has read its WAL again, which takes seconds after a crash.
      if (!office.pool.call(
          connection -> CaptureMaintenance.isOutboxCaptured(connection, office.log.getLogged()))) {
        office.pool.call(segmentWriter::writeMarker).get();
      }
      office.pool.run(
          connection ->
              Sql.update(
                  connection, "UPDATE rowship.local_state SET started_origin = ?", office.origin));
    }
    initialVersionVector = office.log.getLogged();
    apply.start();
    apply.startRelaxer(this::hasWaitingRows);
    LinkManager manager =
        new LinkManager(
            getLinkConfig(office.directory),
            office.topology,
            RouteWiring.start(office, peers, historyGuard),
            peers);
    tasks.<AutoCloseable>register(() -> manager.closeAfterFailure(tasks.getCloseCause()));
    links.complete(manager);
    LogWiring.start(office, peers, headProgress);
    CaptureWiring.start(office, segmentWriter);
    snapshots.start();
    SetupWiring.startAdoption(office);
    ConflictWiring.start(office);
  }

  private boolean isNewIncarnation(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT started_origin IS DISTINCT FROM ? FROM rowship.local_state",
        office.origin);
  }

  private void serveCaptureRequests() throws SQLException, InterruptedException {
    while (true) {
      CompletableFuture<MigrationProgress> request = captureRequests.take();
      // Read before the marker, so that the marker follows the commit of each applied migration.
      MigrationProgress versions = office.pool.call(MigrationProgress::readWithRemoval);
      office.pool.call(segmentWriter::writeMarker).thenRun(() -> request.complete(versions));
    }
  }

  private void serveFlushRequests() throws SQLException, InterruptedException {
    while (true) {
      CompletableFuture<Void> request = flushRequests.take();
      office.pool.run(LogFlusher::flushWal);
      request.complete(null);
    }
  }

  void startReceipts(Rpc rpc) {
    office.scheduler.schedule(
        "receipts",
        OfficeContext.REFRESH_INTERVAL,
        new Receipts(this, rpc, office.flusher, peers::getAppliedVersionVector)::run);
    if (office.subscription.isPartial()) {
      office.tasks.startPeriodic(
          "head-progress", HeadProgress.INTERVAL, () -> headProgress.requestProgress(rpc));
    }
  }

  RowRecovery startRowRecovery(Rpc rpc) {
    RowRecovery recovery =
        new RowRecovery(
            this,
            new RecoveryStateReader(this, local.subsets().surplus, snapshots.receiver),
            rpc,
            apply.applier,
            office.log,
            office.pool);
    office.tasks.startPeriodic("row-recovery", RowRecovery.INTERVAL, recovery::runPass);
    return recovery;
  }

  OfficeContext getContext() {
    return office;
  }

  static LinkConfig getLinkConfig(OfficeDirectory directory) {
    OfficeSettings settings = directory.getSettings();
    long maxBytesPerSecond =
        settings.bandwidthMbitS() == null
            ? 0
            : (long) (settings.bandwidthMbitS() * 1e6 / Byte.SIZE);
    return new LinkConfig(
        settings.id(),
        directory.getTlsDirectory(),
        toSocketAddress(settings.listen()),
        toSocketAddress(settings.socksProxy()),
        maxBytesPerSecond);
  }

  private static @Nullable InetSocketAddress toSocketAddress(@Nullable HostAndPort address) {
    return address == null ? null : new InetSocketAddress(address.getHost(), address.getPort());
  }

  private boolean isCatchingUp() {
    return apply.applier.isCatchingUp();
  }

  Router getRouter() {
    return peers.getRouter();
  }

  void setEnrolmentHandler(EnrolmentHandler handler) {
    links.thenAccept(manager -> manager.setEnrolmentHandler(handler));
  }

  void closeLink(int peerId, String reason) {
    peers.closeLink(peerId, reason);
  }

  void setCloneHandler(CloneHandler handler) {
    links.thenAccept(manager -> manager.setCloneHandler(handler));
  }

  void setLossProbe(LateEditSession.LossProbe probe) {
    lossProbe.complete(probe);
  }

  TokenWiring getTokenWiring() {
    return tokens;
  }

  private LinkListener startLateEditSession(Link link) {
    LateEditSession session =
        new LateEditSession(
            local,
            office.pool,
            link,
            office.topology,
            this::getPromotions,
            changes -> lossProbe.get().findLostChanges(changes));
    office.tasks.start("late-edits-" + link.getPeerId(), session::run);
    return session;
  }

  /** Returns a search for rejected rows in each selected blocked channel or failing snapshot. */
  List<ApplyDryRun> createDryRuns(Predicate<ChannelStatus> isSelected) {
    Mark mark = office.marks.get(office.officeId);
    return Stream.concat(
            apply.applier.getBlockedChannels().stream()
                .filter(isSelected)
                .map(
                    blocked ->
                        new ChannelDryRun(office.log, blocked.officeId(), mark, office.applied)),
            snapshots.receiver.getFailures().stream().anyMatch(isSelected)
                ? Stream.ofNullable(snapshots.receiver.createDryRun())
                : Stream.empty())
        .toList();
  }

  private boolean hasWaitingRows() {
    return !hasRows()
        || !getBlockedChannels().isEmpty()
        || !getLargeTransactions().isEmpty()
        || getPeerStatuses().stream().anyMatch(peer -> peer.snapshotTransfer() != null);
  }

  Applier getApplier() {
    return apply.applier;
  }

  @Override
  public int getOfficeId() {
    return office.officeId;
  }

  @Override
  public long getOrigin() {
    return office.origin;
  }

  @Override
  public Topology getTopology() {
    return office.topology.get();
  }

  @Override
  public Route getRoute() {
    return office.routes.get();
  }

  @Override
  public RouteStatus getRouteStatus() {
    return office.routes.getStatus();
  }

  @Override
  public Promotions getPromotions() {
    return office.topology.getPromotions();
  }

  @Override
  public VersionVector getLoggedVersionVector() {
    return office.log.getLogged();
  }

  @Override
  public VersionVector getInitialVersionVector() {
    return initialVersionVector;
  }

  @Override
  public VersionVector getAppliedVersionVector() {
    return office.applied.get();
  }

  @Override
  public VersionVector getSnapshotVersionVector() {
    return snapshots
        .sender
        .getSentVersionVector()
        .union(snapshots.receiver.getUnmergedVersionVector());
  }

  @Override
  public VersionVector getCheckedVersionVector() {
    return apply.constraintMonitor.getCheckedVersionVector();
  }

  @Override
  public void requestConstraintCheck(VersionVector target) {
    apply.constraintMonitor.requestCheck(target);
  }

  @Override
  public CompletableFuture<MigrationProgress> captureCommitted() {
    CompletableFuture<MigrationProgress> request = new CompletableFuture<>();
    captureRequests.add(request);
    return request;
  }

  @Override
  public CompletableFuture<Void> flushCommits() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    flushRequests.add(request);
    return request;
  }

  @Override
  public boolean hasRows() {
    return office.applied.hasRows();
  }

  @Override
  public List<Integer> getUnmergedNeighborIds() {
    return peers.getUnmergedNeighborIds();
  }

  @Override
  public List<Integer> getConnectedIds() {
    return peers.getConnectedIds();
  }

  @Override
  public LinkPeers getLinkPeers() {
    return peers.getLinkPeers();
  }

  @Override
  public List<PeerStatus> getPeerStatuses() {
    LinkManager manager = links.getNow(null);
    return peers.getStatuses(peerId -> manager == null ? null : manager.getLastError(peerId));
  }

  @Override
  public @Nullable CloseReason getLastCloseReason(int peerId) {
    LinkManager manager = links.getNow(null);
    return manager == null ? null : manager.getLastCloseReason(peerId);
  }

  @Override
  public List<ChannelStatus> getBlockedChannels() {
    return Stream.concat(apply.getFailures(), snapshots.receiver.getFailures().stream()).toList();
  }

  @Override
  public List<TransactionProgress> getLargeTransactions() {
    return apply.applier.getLargeTransactions();
  }

  @Override
  public void addApplyListener(Runnable listener) {
    apply.applier.addListener(listener);
  }
}
