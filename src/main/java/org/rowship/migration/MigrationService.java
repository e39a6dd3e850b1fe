package org.rowship.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.agent.Replication;
import org.rowship.database.Database;
import org.rowship.routing.Rpc;
import org.rowship.task.TaskGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges migrations with the neighbors, and runs them in order until each succeeds. */
public final class MigrationService {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final long MAX_RETRY_DELAY_SECONDS = 10;

  private final Database database;
  private final int officeId;
  private final TaskGroup tasks;
  private int failureCount;

  private MigrationService(Database database, int officeId, TaskGroup tasks) {
    this.database = database;
    this.officeId = officeId;
    this.tasks = tasks;
  }

  public static void startService(
      Database database, Replication replication, Rpc rpc, TaskGroup tasks) throws SQLException {
    Connection connection = database.connect(tasks);
    MigrationExchange exchange = new MigrationExchange(connection, replication, rpc);
    exchange.registerEndpoint();
    tasks.startPeriodic("migration-exchange", POLL_INTERVAL, exchange::sendOffers);
    MigrationService service = new MigrationService(database, replication.getOfficeId(), tasks);
    tasks.startPeriodic("migration", POLL_INTERVAL, () -> service.runPendingMigrations(connection));
  }

  private void runPendingMigrations(Connection connection)
      throws SQLException, InterruptedException {
    for (int version = MigrationStore.readPendingVersion(connection);
        version != 0;
        version = MigrationStore.readPendingVersion(connection)) {
      Migration migration = MigrationStore.readMigration(connection, version);
      String name = "migration " + version + " (" + migration.change().description() + ")";
      try (Connection own = database.connect(tasks)) {
        new MigrationTransaction(own, officeId).replayMigration(migration);
        own.commit();
        failureCount = 0;
        LOG.info("applied {}", name);
      } catch (SQLException | IllegalArgumentException e) {
        String cause = name + " fails and will be retried: " + e.getMessage();
        if (MigrationStore.recordFailure(connection, cause)) {
          LOG.warn(cause);
        }
        Thread.sleep(
            Duration.ofSeconds(Math.min(MAX_RETRY_DELAY_SECONDS, ++failureCount)).toMillis());
      }
    }
  }
}
