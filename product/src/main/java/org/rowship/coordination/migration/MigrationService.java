package org.rowship.coordination.migration;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.JobScheduler;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the migrations that this office has received, in order, and retries each until it succeeds.
 */
public final class MigrationService {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(1);

  private static final Duration COPY_EXPIRY_INTERVAL = Duration.ofSeconds(30);
  private static final Duration PROBE_DELAY = Duration.ofSeconds(10);

  /** The awaited changes may be destroyed, and an offline office keeps a probe from showing it. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration REPORT_DELAY = Duration.ofSeconds(30);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(15);

  /** An attempt that fails late has held its locks for long. */
  private static final int MIN_DELAY_TO_ATTEMPT_RATIO = 10;

  private final Database database;
  private final ConnectionPool pool;
  private final Replication replication;
  private final BooleanSupplier isMergeFinishing;
  private final LossProbe lossProbe;
  private final FirstRunProof firstRunProof;
  private final RemovedRowExchange removedRows;
  private final TaskGroup tasks;
  private final IndexBuildService indexBuilds;

  /** Whether the last attempt that got its locks failed for rows that a change can correct. */
  private boolean hasViolatingRows;

  /** Whether those rows have violated a constraint, and not raised an error of another kind. */
  private boolean hasConstraintViolation;

  /** Asks all active offices which changes they have. */
  @FunctionalInterface
  public interface LossProbe {
    /** Returns null if an office does not answer. */
    @Nullable VersionVector findSurvivingChanges() throws InterruptedException, AdminException;
  }

  @FunctionalInterface
  private interface Attempt {
    void run(Connection connection, MigrationTransaction transaction) throws SQLException;
  }

  public MigrationService(
      Database database,
      ConnectionPool pool,
      Replication replication,
      BooleanSupplier isMergeFinishing,
      LossProbe lossProbe,
      FirstRunProof firstRunProof,
      RemovedRowExchange removedRows,
      TaskGroup tasks) {
    this.removedRows = removedRows;
    this.firstRunProof = firstRunProof;
    this.lossProbe = lossProbe;
    this.isMergeFinishing = isMergeFinishing;
    this.database = database;
    this.pool = pool;
    this.replication = replication;
    this.tasks = tasks;
    indexBuilds =
        new IndexBuildService(
            database,
            pool,
            tasks,
            replication.getOfficeId(),
            this::awaitsSnapshot,
            isMergeFinishing);
  }

  public void start(Rpc rpc, JobScheduler scheduler, MigrationRecovery recovery) {
    Signal arrival = new Signal();
    MigrationExchange exchange = new MigrationExchange(replication, rpc, arrival::notifyWaiter);
    exchange.registerEndpoint(pool);
    indexBuilds.start();
    scheduler.schedule("migration-exchange", POLL_INTERVAL, exchange::sendOffers);
    tasks.startPeriodic(
        "final-copy-expiry",
        COPY_EXPIRY_INTERVAL,
        () -> pool.run(FinalCopies::deleteExpiredCopies));
    tasks.startPeriodic(
        "migration-recovery",
        RECOVERY_INTERVAL,
        () -> pool.run(connection -> recovery.recoverMigrations(connection, exchange)));
    tasks.startPeriodic(
        "migration",
        Duration.ZERO,
        () -> {
          runPendingMigrations();
          pool.run(MovedRowGuard::tryRemoveChecks);
          arrival.await(Duration.ofMinutes(1));
        });
  }

  private void runPendingMigrations() throws SQLException, InterruptedException {
    completeExpiry();
    for (int version = pool.call(MigrationStore::readPendingVersion);
        version != 0;
        version = pool.call(MigrationStore::readPendingVersion)) {
      runMigration(version);
      indexBuilds.notifyMigration();
      completeExpiry();
    }
    if (!pool.call(DeferredConstraints::readTableIds).isEmpty()) {
      createDeferredConstraints();
    }
  }

  private void runMigration(int version) throws SQLException, InterruptedException {
    Migration migration =
        pool.call(connection -> MigrationStore.readMigration(connection, version));
    String name = "migration " + version + " (" + migration.change().description() + ")";
    awaitIndexBuilds(migration, name);
    boolean hasEarlierChanges =
        (migration.addsConstraints() || !migration.change().removedTables().isEmpty())
            && awaitEarlierChanges(migration, name);
    firstRunProof.awaitProof(pool, migration);
    List<Table> outdatedTables = fetchRemovedRows(migration);
    Retries retries = new Retries(name);
    Attempt attempt =
        (connection, transaction) ->
            transaction.replayMigration(
                migration, choosePolicy(connection), firstRunProof, outdatedTables);
    while (!retries.tryAttempt(attempt)) {
      retries.waitForRetry();
      if (hasConstraintViolation && !hasEarlierChanges) {
        // Those changes can correct the rows, which then need no conflict and no copy of the table.
        hasEarlierChanges = awaitEarlierChanges(migration, name);
      }
    }
  }

  private void completeExpiry() throws SQLException, InterruptedException {
    if (pool.call(MigrationProgress::hasDetachedPartition)) {
      Retries retries = new Retries("the removal of an expired partition");
      Attempt attempt =
          (connection, transaction) -> {
            transaction.completeExpiry();
            MigrationStore.clearFailure(connection);
          };
      while (!retries.tryAttempt(attempt)) {
        retries.waitForRetry();
      }
    }
  }

  /** A snapshot that can precede {@code migration} may correct the duplicates of an index. */
  private void awaitIndexBuilds(Migration migration, String name)
      throws SQLException, InterruptedException {
    while (true) {
      IndexBuilds.Build build =
          pool.call(connection -> IndexBuilds.findAwaitedBuild(connection, migration)).orElse(null);
      if (build == null) {
        return;
      }
      pool.run(
          connection -> {
            recordCause(
                connection,
                name + " waits for " + build.describeIndex() + "; see 'rowship schema list'");
            MigrationStore.setNeedsBackfill(
                connection, IndexBuilds.findBuildWithDuplicates(connection).isPresent());
          });
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  /** Returns the tables that {@code migration} removes before they have all earlier changes. */
  private List<Table> fetchRemovedRows(Migration migration)
      throws SQLException, InterruptedException {
    if (migration.change().removedTables().isEmpty() || !pool.call(LocalState::hasHadRows)) {
      return List.of();
    }
    VersionVector applied = replication.getAppliedVersionVector();
    List<Table> tables =
        pool.call(connection -> RemovedRows.findOutdatedTables(connection, migration, applied));
    for (Table table : tables) {
      // Without a link, the table would become stale although a neighbor has its rows.
      while (isIsolated()) {
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
      removedRows.fetchRows(migration, table);
    }
    return tables;
  }

  /** Gives way to a new migration, which the snapshot may need or which may drop the constraint. */
  private void createDeferredConstraints() throws SQLException, InterruptedException {
    Retries retries = new Retries("the creation of the migrations' constraints");
    Attempt attempt =
        (connection, transaction) -> {
          transaction.createDeferredConstraints(
              hasConstraintViolation ? ViolationPolicy.ADMIT : ViolationPolicy.FAIL);
          MigrationStore.clearFailure(connection);
        };
    while (pool.call(MigrationStore::readPendingVersion) == 0) {
      if (awaitsSnapshot()) {
        Thread.sleep(POLL_INTERVAL.toMillis());
      } else if (retries.tryAttempt(attempt)) {
        return;
      } else {
        retries.waitForRetry();
      }
    }
  }

  private ViolationPolicy choosePolicy(Connection connection) throws SQLException {
    boolean awaitsSnapshot = awaitsSnapshot();
    if (!DeferredConstraints.readTableIds(connection).isEmpty()
        || (hasViolatingRows && awaitsSnapshot && PendingMigrations.hasColumnChanges(connection))) {
      return ViolationPolicy.DEFER;
    }
    return hasConstraintViolation && !awaitsSnapshot ? ViolationPolicy.ADMIT : ViolationPolicy.FAIL;
  }

  /** The attempts at one migration. */
  private final class Retries {
    private final String name;
    private final LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
    private Duration delay = MIN_RETRY_DELAY;
    private boolean lacksLocks;

    Retries(String name) {
      this.name = name;
      hasViolatingRows = false;
      hasConstraintViolation = false;
    }

    boolean tryAttempt(Attempt attempt) throws SQLException, InterruptedException {
      // Even a failed attempt would make that merge start again.
      if (isMergeFinishing.getAsBoolean()) {
        LOG.info("{} waits for the merge of a snapshot", name);
      }
      while (isMergeFinishing.getAsBoolean()) {
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
      Stopwatch stopwatch = Stopwatch.createUnstarted();
      try (Connection connection = database.connect(tasks)) {
        MigrationTransaction transaction =
            new MigrationTransaction(connection, replication.getOfficeId(), backoff);
        stopwatch.start();
        attempt.run(connection, transaction);
        connection.commit();
        LOG.info("completed {}", name);
        return true;
      } catch (SQLException | IllegalArgumentException e) {
        lacksLocks = SqlStates.isLockFailure(e);
        delay =
            Comparators.max(delay, stopwatch.elapsed().multipliedBy(MIN_DELAY_TO_ATTEMPT_RATIO));
        pool.run(connection -> recordFailure(connection, e));
        return false;
      }
    }

    void waitForRetry() throws SQLException, InterruptedException {
      if (lacksLocks) {
        try (ConnectionPool.Lease lease = pool.borrow()) {
          backoff.waitForRetry(lease.getConnection());
        }
      } else {
        Thread.sleep(delay.toMillis());
        delay = Comparators.min(delay.multipliedBy(2), MAX_RETRY_DELAY);
      }
    }

    /**
     * After a violation, a snapshot merge may hold the locks. A new cause would change the
     * catalog's version and roll that merge back, so a lock failure only keeps another merge from
     * starting.
     */
    private void recordFailure(Connection connection, Exception failure) throws SQLException {
      boolean isViolation = ViolatingRows.isViolation(failure);
      if (!lacksLocks) {
        hasViolatingRows = isViolation;
        hasConstraintViolation = SqlStates.hasState(failure, "23.*");
        String remedy =
            isViolation
                ? "; correct the rows at this office, or run 'rowship conflict set-aside' there"
                : "";
        recordCause(
            connection, name + " fails and will be retried: " + failure.getMessage() + remedy);
      } else if (!hasViolatingRows) {
        recordCause(
            connection, name + " waits for the locks of " + backoff.describeBlockers(connection));
      }
      // A script can also fail for lack of rows, which only the first copy can supply.
      MigrationStore.setNeedsBackfill(
          connection, isViolation || (!lacksLocks && !replication.hasRows()));
    }
  }

  private static void recordCause(Connection connection, String cause) throws SQLException {
    if (MigrationStore.recordFailure(connection, cause)) {
      LOG.warn(cause);
    }
  }

  /**
   * An earlier change can violate a new constraint, although the head office's rows no longer did,
   * and is dropped once its table is removed. A first copy or the parent's snapshot has only the
   * later rows, and is merged after an attempt at the migration: see {@link PendingMigrations}. A
   * child's snapshot need not replace the earlier changes. Returns false if a snapshot has ended
   * the wait.
   */
  private boolean awaitEarlierChanges(Migration migration, String name)
      throws SQLException, InterruptedException {
    VersionVector awaited = migration.headVersionVector();
    long previousCount = 0;
    Stopwatch sinceProbe = Stopwatch.createStarted();
    Stopwatch sinceStart = Stopwatch.createStarted();
    Stopwatch sinceProgress = Stopwatch.createStarted();
    while (replication.hasRows()
        && !awaitsSnapshot()
        && sinceProgress.elapsed().compareTo(STALL_TIMEOUT) < 0) {
      long missingCount = awaited.subtract(replication.getAppliedVersionVector()).getCount();
      if (missingCount == 0) {
        return true;
      } else if (previousCount == 0) {
        LOG.info("{} waits for up to {} earlier changes", name, missingCount);
      } else if (sinceStart.elapsed().compareTo(REPORT_DELAY) > 0) {
        String cause =
            name
                + " waits for the changes that preceded it; it runs when they have arrived, or after 5 connected minutes without one";
        pool.run(connection -> recordCause(connection, cause));
      }
      if (missingCount != previousCount || isIsolated()) {
        sinceProgress.reset().start();
        sinceProbe.reset().start();
      } else if (sinceProbe.elapsed().compareTo(PROBE_DELAY) > 0) {
        awaited = removeDestroyedChanges(awaited);
        sinceProbe.reset().start();
      }
      previousCount = missingCount;
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    return sinceProgress.elapsed().compareTo(STALL_TIMEOUT) >= 0;
  }

  /**
   * A root has no uplink to wait for, and neither has an office whose uplink a promotion has
   * fenced.
   */
  private boolean isIsolated() {
    return replication.getPeerStatuses().stream().noneMatch(PeerStatus::connected)
        && replication.getPromotions().findFence(replication.getRoute().getUplinkId()) == null;
  }

  private VersionVector removeDestroyedChanges(VersionVector awaited) throws InterruptedException {
    try {
      VersionVector surviving = lossProbe.findSurvivingChanges();
      return surviving == null ? awaited : awaited.intersect(surviving);
    } catch (AdminException e) {
      LOG.debug("the probe for destroyed changes has failed", e);
      return awaited;
    }
  }

  private boolean awaitsSnapshot() {
    return getSources().anyMatch(peer -> peer.snapshotTransfer() != null);
  }

  /** Returns the uplink. A restored head office gets the earlier changes from its children. */
  private Stream<PeerStatus> getSources() {
    int uplinkId = replication.getRoute().getUplinkId();
    return replication.getPeerStatuses().stream()
        .filter(peer -> uplinkId == Office.NONE || peer.peerId() == uplinkId);
  }
}
