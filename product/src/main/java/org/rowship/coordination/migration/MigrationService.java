package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Predicate;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges migrations with the neighbors, and runs them in order until each succeeds. */
public final class MigrationService {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The awaited changes may have been destroyed with the only offices that had them. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  private static final long MAX_RETRY_DELAY_SECONDS = 10;

  private final Database database;
  private final Replication replication;
  private final TaskGroup tasks;
  private int failureCount;

  /** Whether the last attempt that got its locks failed for rows that a backfill can correct. */
  private boolean hasViolatingRows;

  private MigrationService(Database database, Replication replication, TaskGroup tasks) {
    this.database = database;
    this.replication = replication;
    this.tasks = tasks;
  }

  public static void startService(
      Database database, Replication replication, Rpc rpc, TaskGroup tasks) throws SQLException {
    Connection connection = database.connect(tasks);
    MigrationExchange exchange = new MigrationExchange(connection, replication, rpc);
    exchange.registerEndpoint();
    tasks.startPeriodic("migration-exchange", POLL_INTERVAL, exchange::sendOffers);
    MigrationService service = new MigrationService(database, replication, tasks);
    tasks.startPeriodic("migration", POLL_INTERVAL, () -> service.runPendingMigrations(connection));
  }

  private void runPendingMigrations(Connection connection)
      throws SQLException, InterruptedException {
    for (int version = MigrationStore.readPendingVersion(connection);
        version != 0;
        version = MigrationStore.readPendingVersion(connection)) {
      Migration migration = MigrationStore.readMigration(connection, version);
      String name = "migration " + version + " (" + migration.change().description() + ")";
      if (migration.addsConstraints()) {
        awaitEarlierChanges(migration, name);
      }
      try (Connection own = database.connect(tasks)) {
        new MigrationTransaction(own, replication.getOfficeId()).replayMigration(migration);
        own.commit();
        failureCount = 0;
        hasViolatingRows = false;
        LOG.info("applied {}", name);
      } catch (SQLException | IllegalArgumentException e) {
        recordFailure(connection, name, e);
        Thread.sleep(
            Duration.ofSeconds(Math.min(MAX_RETRY_DELAY_SECONDS, ++failureCount)).toMillis());
      }
    }
  }

  /**
   * After a violation, a state merge may hold the locks. A new cause would change the catalog's
   * version and roll that merge back, so a lock failure only keeps another merge from starting.
   */
  private void recordFailure(Connection connection, String name, Exception failure)
      throws SQLException {
    boolean isViolation = SqlStates.isCheckOrNotNullViolation(failure);
    if (!hasViolatingRows || !SqlStates.isLockFailure(failure)) {
      hasViolatingRows = isViolation;
      String cause = name + " fails and will be retried: " + failure.getMessage();
      if (MigrationStore.recordFailure(connection, cause)) {
        LOG.warn(cause);
      }
    }
    MigrationStore.setNeedsBackfill(connection, isViolation);
  }

  /**
   * An earlier change can violate a new constraint, although the head office's rows no longer did.
   * A first copy or the parent's state has only the later rows, and is merged after an attempt at
   * the migration: see {@link PendingMigrations}. A child's state need not replace the earlier
   * changes.
   */
  private void awaitEarlierChanges(Migration migration, String name) throws InterruptedException {
    long previousCount = 0;
    long progressNanos = System.nanoTime();
    while (replication.hasRows()
        && !matchesParent(peer -> peer.snapshotTransfer() != null)
        && System.nanoTime() - progressNanos < STALL_TIMEOUT.toNanos()) {
      long missingCount =
          migration.headVersionVector().subtract(replication.getAppliedVersionVector()).getCount();
      if (missingCount == 0) {
        return;
      } else if (previousCount == 0) {
        LOG.info("{} waits for up to {} earlier changes", name, missingCount);
      }
      if (missingCount != previousCount || matchesParent(peer -> !peer.connected())) {
        progressNanos = System.nanoTime();
      }
      previousCount = missingCount;
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private boolean matchesParent(Predicate<PeerStatus> condition) {
    int parentId = replication.getTopology().getParentId(replication.getOfficeId());
    return replication.getPeerStatuses().stream()
        .anyMatch(peer -> peer.peerId() == parentId && condition.test(peer));
  }
}
