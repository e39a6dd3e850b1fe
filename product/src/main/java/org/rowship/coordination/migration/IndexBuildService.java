package org.rowship.coordination.migration;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.rowship.coordination.migration.IndexBuilds.Build;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.LockBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works through the {@link IndexBuilds} in order, beside replication. It also drops the temporary
 * indexes of no migration, which an interrupted {@code schema apply} or a dump leaves.
 */
final class IndexBuildService {
  private static final Logger LOG = LoggerFactory.getLogger(IndexBuildService.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(15);

  private final Database database;
  private final ConnectionPool pool;
  private final TaskGroup tasks;
  private final int officeId;
  private final BooleanSupplier awaitsSnapshot;
  private final BooleanSupplier isMergeFinishing;
  private final Signal arrival = new Signal();
  private Duration retryDelay = MIN_RETRY_DELAY;

  IndexBuildService(
      Database database,
      ConnectionPool pool,
      TaskGroup tasks,
      int officeId,
      BooleanSupplier awaitsSnapshot,
      BooleanSupplier isMergeFinishing) {
    this.database = database;
    this.pool = pool;
    this.tasks = tasks;
    this.officeId = officeId;
    this.awaitsSnapshot = awaitsSnapshot;
    this.isMergeFinishing = isMergeFinishing;
  }

  void start() {
    tasks.startPeriodic("index-build", Duration.ZERO, this::runNextBuild);
  }

  void notifyMigration() {
    arrival.notifyWaiter();
  }

  private void runNextBuild() throws SQLException, InterruptedException {
    List<Build> builds = pool.call(IndexBuilds::readBuilds);
    dropAbandonedIndexes(builds.stream().map(Build::getTemporaryName).toList());
    if (builds.isEmpty()) {
      arrival.await(POLL_INTERVAL);
    } else if (awaitsSnapshot.getAsBoolean()
        && pool.call(MigrationStore::readPendingVersion) == 0) {
      // An invalid index would prevent the table exchange.
      arrival.await(MIN_RETRY_DELAY);
    } else {
      runBuild(builds.get(0));
    }
  }

  private void dropAbandonedIndexes(List<String> keptNames)
      throws SQLException, InterruptedException {
    if (pool.call(connection -> IndexSession.listTemporaryIndexes(connection, keptNames))
        .isEmpty()) {
      return;
    }
    try (Connection connection = database.connect(tasks)) {
      if (IndexSession.tryLock(connection)) {
        for (String name : IndexSession.listTemporaryIndexes(connection, keptNames)) {
          IndexSession.dropIndex(connection, name);
          LOG.info("dropped the abandoned index {}", name);
        }
      }
    } catch (SQLException e) {
      LOG.warn("dropping an abandoned index fails and will be retried: {}", e.getMessage());
    }
  }

  private void runBuild(Build build) throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (Connection connection = database.connect(tasks)) {
      Migration migration = build.migration();
      IndexSession session =
          new IndexSession(connection, build.index(), migration.change().role(), migration.id());
      if (build.hasDuplicates() && mustDeferIndex(session)) {
        IndexDuplicates.deferIndex(connection, session, build);
        return;
      } else if (!session.isRedundant()) {
        session.buildIndex();
      }
      activateIndex(connection, build, session.formatActivation());
      LOG.info("built {} in {} ms", build.describeIndex(), stopwatch.elapsed().toMillis());
      retryDelay = MIN_RETRY_DELAY;
    } catch (SQLException | IllegalArgumentException e) {
      recordFailure(build, e);
      Thread.sleep(Comparators.max(retryDelay, stopwatch.elapsed()).toMillis());
      retryDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
    }
  }

  /** The snapshot that corrects the rows can need a migration that waits for this index. */
  private boolean mustDeferIndex(IndexSession session) throws SQLException, InterruptedException {
    return session.getTarget().tableId() != 0
        && awaitsSnapshot.getAsBoolean()
        && pool.call(PendingMigrations::hasColumnChanges);
  }

  private void activateIndex(Connection monitor, Build build, String activation)
      throws SQLException, InterruptedException {
    LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
    for (; ; backoff.waitForRetry(monitor)) {
      // The new catalog version would make that merge start again.
      while (isMergeFinishing.getAsBoolean()) {
        Thread.sleep(MIN_RETRY_DELAY.toMillis());
      }
      try (Connection connection = database.connect(tasks)) {
        new MigrationTransaction(connection, officeId, backoff)
            .activateIndex(build.migration(), activation);
        IndexBuilds.deleteBuild(connection, build);
        connection.commit();
        return;
      } catch (SQLException e) {
        if (!SqlStates.isLockFailure(e)) {
          throw e;
        }
        String cause =
            build.describeIndex() + " waits for the locks of " + backoff.describeBlockers(monitor);
        IndexBuilds.recordFailure(monitor, build, cause, false);
      }
    }
  }

  private void recordFailure(Build build, Exception failure)
      throws SQLException, InterruptedException {
    boolean hasDuplicates = SqlStates.isUniqueViolation(failure);
    String cause =
        "the build of %s fails and will be retried: %s%s"
            .formatted(
                build.describeIndex(),
                failure.getMessage(),
                hasDuplicates
                    ? "; correct the rows at this office, or run 'rowship conflict set-aside' there"
                    : "");
    if (!cause.equals(build.failure())) {
      LOG.warn(cause);
    }
    pool.run(connection -> IndexBuilds.recordFailure(connection, build, cause, hasDuplicates));
  }
}
