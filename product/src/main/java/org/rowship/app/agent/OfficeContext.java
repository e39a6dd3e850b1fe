package org.rowship.app.agent;

import java.sql.Connection;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.rowship.coordination.recovery.FormerDatabases;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.recovery.LocationGuard;
import org.rowship.core.route.RouteTable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.MembershipState;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.ActiveSettings;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.JobScheduler;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SubsetStore;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.CommitTimer;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.LogRepair;
import org.rowship.storage.log.LogRetention;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.PostgresSegmentStore;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.log.WithheldSegments;

/** The storage and the executors of one session, on which each wiring class builds. */
final class OfficeContext {
  /** The interval of jobs on which replication or a client can wait. */
  static final Duration REFRESH_INTERVAL = Duration.ofMillis(200);

  final OfficeDirectory directory;
  final TaskGroup tasks;
  final int officeId;
  final long origin;

  /**
   * Holds the {@link DatabaseClaim} and reads the log. Wiring classes use it only in their
   * constructors.
   */
  final Connection claimConnection;

  /** Accepts connections only while the claim lasts. */
  final Database database;

  final DatabaseHealth health;
  final ConnectionPool pool;
  final JobScheduler scheduler;
  final MembershipKeeper membership;
  final MembershipState topology;
  final RouteTable routes;
  final CatalogCache catalogs;
  final Subscription subscription;
  final Marks marks;
  final AppliedVersionVector applied;
  final SegmentLog log;
  final LogWriter writer;
  final LogFlusher flusher;
  final WithheldSegments withheldSegments;

  /** Claims the database and loads the durable state. */
  OfficeContext(
      OfficeDirectory directory,
      DatabaseHealth health,
      TaskGroup tasks,
      BooleanSupplier isCatchingUp)
      throws Exception {
    this.directory = directory;
    this.tasks = tasks;
    officeId = directory.getOfficeId();
    claimConnection = directory.getDatabase().connect(tasks);
    origin = DatabaseClaim.acquire(claimConnection, officeId);
    database = directory.getDatabase().bindTo(claimConnection);
    this.health = health;
    pool = new ConnectionPool(database, tasks);
    scheduler = new JobScheduler(pool, tasks);
    LocationGuard.checkLocation(directory, claimConnection);
    Halt.checkAbsent(claimConnection);
    FormerDatabases.start(directory, claimConnection, tasks);
    LogRepair.repairChannels(claimConnection, officeId);
    LogRetention.deleteAbandonedChunks(claimConnection, officeId);
    ShadowCleaner.completeRestoredExchange(claimConnection);
    ActiveSettings.recordSettings(database, claimConnection);
    catalogs = new CatalogCache(claimConnection);
    subscription = SubsetStore.readLocalSubscription(claimConnection);
    marks = new Marks(claimConnection);
    applied =
        new AppliedVersionVector(
            VersionVectorStore.APPLIED.read(claimConnection), LocalState.hasRows(claimConnection));
    membership = new MembershipKeeper(directory, marks, applied, claimConnection);
    topology = membership.state;
    routes = new RouteTable(officeId, topology);
    log =
        new SegmentLog(
            new PostgresSegmentStore(
                claimConnection, LogRepair.createListener(claimConnection, tasks)),
            applied.get(),
            marks.get(officeId),
            VersionVectorStore.LOG_START.read(claimConnection));
    writer =
        new LogWriter(officeId, log, applied, new CommitTimer(isCatchingUp, this::getUplinkId));
    flusher = new LogFlusher(log, applied);
    withheldSegments = new WithheldSegments(claimConnection, writer, log::getLogged);
  }

  private int getUplinkId() {
    return routes.get().getUplinkId();
  }
}
