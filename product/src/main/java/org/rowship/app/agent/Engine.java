package org.rowship.app.agent;

import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.recovery.HistoryGuard;
import org.rowship.coordination.token.TokenGate;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.link.EnrolmentHandler;
import org.rowship.platform.link.LinkConfig;
import org.rowship.platform.link.LinkManager;
import org.rowship.platform.routing.Router;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.capture.SegmentWriter;
import org.rowship.replication.constraint.ConstraintMonitor;
import org.rowship.replication.constraint.Constraints;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.LocalOffice;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.replication.ship.Peers;
import org.rowship.replication.snapshot.Repacker;
import org.rowship.replication.snapshot.SnapshotReceiver;
import org.rowship.replication.snapshot.SnapshotSender;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.CommitTimer;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.LogRetention;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.SegmentStore;
import org.rowship.storage.log.VersionVectorStore;

/** Loads an office's durable state, and connects capture, log, links and apply. */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
final class Engine implements Replication {

  private final int officeId;
  private final Database database;
  private final TaskGroup tasks;
  private final TopologyCache topology;
  private final LocalOffice local;
  private final SegmentWriter segmentWriter;
  private final Applier applier;
  private final TokenGate tokenGate;
  private final ConstraintMonitor constraintMonitor;
  private final Peers peers;
  private final BlockingQueue<CompletableFuture<MigrationProgress>> captureRequests =
      new LinkedBlockingQueue<>();
  private final BlockingQueue<CompletableFuture<Void>> flushRequests = new LinkedBlockingQueue<>();
  private final CompletableFuture<LinkManager> links = new CompletableFuture<>();

  /** Claims the database and starts all threads. */
  Engine(OfficeDirectory directory, TaskGroup tasks) throws Exception {
    officeId = directory.getOfficeId();
    this.tasks = tasks;
    Connection connection = directory.getDatabase().connect(tasks);
    long origin = DatabaseClaim.acquire(connection, officeId);
    database = directory.getDatabase().bindTo(connection);
    Halt.checkAbsent(connection);
    topology = new TopologyCache(officeId, directory.getNetwork().topology());
    topology.refresh(connection);
    LogRetention.deleteAbandonedChunks(connection, officeId);
    CatalogCache catalogs = new CatalogCache(connection);
    Marks marks = new Marks(connection);
    AppliedVersionVector applied =
        new AppliedVersionVector(
            VersionVectorStore.APPLIED.read(connection), LocalState.hasRows(connection));
    SegmentLog log =
        new SegmentLog(
            new SegmentStore(database.connect(tasks)),
            applied.get(),
            marks.get(officeId),
            VersionVectorStore.LOG_START.read(connection));
    IntSupplier parentId = () -> topology.get().getParentId(officeId);
    LogWriter writer =
        new LogWriter(officeId, log, applied, new CommitTimer(this::isCatchingUp, parentId));
    Constraints constraints = new Constraints(officeId, applied, connection, catalogs.get());
    constraintMonitor = new ConstraintMonitor(constraints, catalogs);
    LogFlusher flusher = new LogFlusher(log, applied);
    segmentWriter = new SegmentWriter(officeId, log, writer, flusher, constraints);
    tokenGate = new TokenGate(log.getStore(), catalogs::get, topology);
    constraints.setUrgentChannels(channel -> tokenGate.isChannelAwaited(channel, applied.get()));
    applier = new Applier(origin, database, catalogs, log, applied, constraints, marks, tasks);
    applier.addGate(tokenGate);
    local =
        new LocalOffice(
            origin,
            catalogs,
            log,
            writer,
            flusher,
            applied,
            marks,
            new SnapshotSender(officeId, database, writer, tasks),
            new SnapshotReceiver(
                log, applied, applier, new Repacker(database, catalogs, tasks), parentId, tasks),
            new HistoryGuard(origin, log, database.connect(tasks), this::captureCommitted));
    peers = new Peers(local, topology, topology::acceptsLateEdits, tasks);
    tasks.start("log-writer", () -> writer.run(database.connect(tasks)));
    tasks.start("startup", () -> start(connection, directory));
  }

  private void start(Connection connection, OfficeDirectory directory) throws Exception {
    segmentWriter.start(database, connection, tasks);
    tasks.start("seal-requests", () -> serveCaptureRequests(connection));
    tasks.start("flush-requests", () -> serveFlushRequests(connection));
    captureEarlierIncarnations(connection);
    tasks.start("applier", applier::run);
    links.complete(tasks.register(new LinkManager(getLinkConfig(directory), topology, peers)));
    tasks.start("constraints", () -> constraintMonitor.run(database.connect(tasks)));
    new Maintenance(officeId, database, tasks, topology, local, segmentWriter, peers)
        .startTasks(connection);
  }

  /**
   * A restored office must know all that its disk holds before a neighbor sends the same changes.
   */
  private void captureEarlierIncarnations(Connection connection) throws Exception {
    if (Sql.queryBoolean(
        connection,
        "SELECT started_origin IS DISTINCT FROM ? FROM rowship.local_state",
        local.origin())) {
      segmentWriter.writeMarker(connection).get();
      Sql.update(connection, "UPDATE rowship.local_state SET started_origin = ?", local.origin());
    }
  }

  ParentFinder startParentFinder(OfficeDirectory directory, Rpc rpc) {
    ParentFinder finder =
        new ParentFinder(
            this, getRouter(), rpc, getLinkConfig(directory), topology::setFoundParent);
    tasks.start("parent-finder", finder::run);
    return finder;
  }

  private void serveCaptureRequests(Connection connection)
      throws SQLException, InterruptedException {
    while (true) {
      CompletableFuture<MigrationProgress> request = captureRequests.take();
      // Read before the marker, so that the marker follows the commit of each applied migration.
      MigrationProgress versions = MigrationProgress.read(connection);
      segmentWriter.writeMarker(connection).thenRun(() -> request.complete(versions));
    }
  }

  /** A new connection would not do, since it could open after a crash that lost the commits. */
  private void serveFlushRequests(Connection connection) throws SQLException, InterruptedException {
    while (true) {
      CompletableFuture<Void> request = flushRequests.take();
      LogFlusher.flushWal(connection);
      request.complete(null);
    }
  }

  /** Returns the database, which accepts connections only while this engine's claim lasts. */
  Database getDatabase() {
    return database;
  }

  private static LinkConfig getLinkConfig(OfficeDirectory directory) {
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
    return applier.isCatchingUp();
  }

  Router getRouter() {
    return peers.getRouter();
  }

  void setEnrolmentHandler(EnrolmentHandler handler) {
    links.thenAccept(manager -> manager.setEnrolmentHandler(handler));
  }

  TokenGate getTokenGate() {
    return tokenGate;
  }

  Applier getApplier() {
    return applier;
  }

  CatalogCache getCatalogs() {
    return local.catalogs();
  }

  @Override
  public int getOfficeId() {
    return officeId;
  }

  @Override
  public long getOrigin() {
    return local.origin();
  }

  @Override
  public Topology getTopology() {
    return topology.get();
  }

  @Override
  public VersionVector getLoggedVersionVector() {
    return local.log().getLogged();
  }

  @Override
  public VersionVector getAppliedVersionVector() {
    return local.applied().get();
  }

  @Override
  public VersionVector getCheckedVersionVector() {
    return constraintMonitor.getCheckedVersionVector();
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
    return local.applied().hasRows();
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
  public List<PeerStatus> getPeerStatuses() {
    LinkManager manager = links.getNow(null);
    return peers.getStatuses(peerId -> manager == null ? null : manager.getLastError(peerId));
  }

  @Override
  public List<ChannelStatus> getBlockedChannels() {
    return Streams.concat(
            applier.getBlockedChannels().stream(),
            local.snapshotReceiver().getFailures().stream(),
            constraintMonitor.getFailures())
        .toList();
  }

  @Override
  public void addApplyListener(Runnable listener) {
    applier.addListener(listener);
  }
}
