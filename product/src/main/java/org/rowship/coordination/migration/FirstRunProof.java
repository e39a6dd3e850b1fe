package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.rowship.core.token.OwnChangeReport;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.TokenResumption;

/**
 * Proves that no earlier incarnation of this office has run a pending migration. A restored office
 * that repeats a {@code table add} must not publish the backup's rows.
 */
public final class FirstRunProof {
  /** It only avoids setting rows aside for a moment. No decision depends on its expiry. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Replication replication;
  private final Supplier<OwnChangeReport> ownChangeReports;

  public FirstRunProof(Replication replication, Supplier<OwnChangeReport> ownChangeReports) {
    this.replication = replication;
    this.ownChangeReports = ownChangeReports;
  }

  /** Gives the other offices time to answer, if {@code migration} adds a table that has rows. */
  void awaitProof(ConnectionPool pool, Migration migration)
      throws SQLException, InterruptedException {
    Deadline deadline = Deadline.after(ANSWER_TIMEOUT);
    while (replication.hasRows()
        && !deadline.isExpired()
        && pool.call(
            connection ->
                !isFirstRun(connection, migration)
                    && AddedTables.hasPages(connection, migration.change().addedTables()))) {
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  /**
   * An earlier run has recorded {@code migration} in a change that cannot be applied before it. So
   * there was none if this incarnation is older than the migration, or has applied all changes of
   * the earlier ones.
   */
  boolean isFirstRun(Connection connection, Migration migration) throws SQLException {
    Set<Long> runningOrigins = migration.runningOrigins();
    return (runningOrigins != null && runningOrigins.contains(replication.getOrigin()))
        || TokenResumption.areTokensResumed(connection)
        || hasAppliedOwnChanges();
  }

  private boolean hasAppliedOwnChanges() {
    OwnChangeReport report = ownChangeReports.get();
    VersionVector earlierChanges =
        report
            .changes()
            .union(replication.getLoggedVersionVector())
            .filterOffice(replication.getOfficeId())
            .filterOrigins(origin -> origin != replication.getOrigin());
    return report.unansweredIds().isEmpty()
        && replication.getAppliedVersionVector().containsAll(earlierChanges);
  }
}
