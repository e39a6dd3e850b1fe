package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.Constraints;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.AppliedVersionVector;

/** One connection that runs apply transactions. */
final class ApplyWorker {
  /**
   * The applier checks for a deadlock as soon as it waits, so it is the victim of each cycle that
   * it closes; its lock timeout ends the others. The replica role disables ordinary triggers,
   * capture included. The commit need not be flushed, because the log can replay it. Each statement
   * should probe an index once for each change.
   */
  private static final String SETTINGS =
      """
      SET session_replication_role = replica; SET synchronous_commit = off; SET plan_cache_mode = force_generic_plan;
      SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
      SET enable_material = off; SET enable_memoize = off; SET max_parallel_workers_per_gather = 0; SET work_mem = '16MB';
      SET deadlock_timeout = 1; SET lock_timeout =\s
      """
          + LockPolicy.FIRST_TIMEOUT_MILLIS;

  /** A plan that was made for an empty table must not outlive the table's growth. */
  private static final long PLAN_LIFETIME_NANOS = 3_000_000_000L;

  private final Connection connection;
  private final CatalogCache catalogs;
  private final AppliedVersionVector applied;
  private final long localOrigin;
  private final Constraints constraints;
  private long plannedAtNanos = System.nanoTime();

  ApplyWorker(
      Connection connection,
      CatalogCache catalogs,
      AppliedVersionVector applied,
      Constraints constraints,
      long localOrigin)
      throws SQLException {
    this.connection = connection;
    this.catalogs = catalogs;
    this.applied = applied;
    this.constraints = constraints;
    this.localOrigin = localOrigin;
    Sql.execute(connection, SETTINGS);
    connection.setAutoCommit(false);
  }

  /** Runs and commits {@code job}. After an {@link SQLException}, it has had no effect. */
  void run(ApplyJob job, LockPolicy lockPolicy, boolean overlapsStream)
      throws SQLException, InterruptedException, ExecutionException {
    Catalog catalog = catalogs.get();
    TransactionChecks checks;
    try {
      checks =
          constraints.beginChecks(
              connection, catalog, job.getVersionVector(), job.getDependencyVector());
      prepareTransaction(catalog, lockPolicy);
      job.apply(
          new ApplyTransaction(
              connection, catalog, applied, localOrigin, job::getArrival, overlapsStream, checks));
      checks.finish();
      applied.commit(connection, job.getVersionVector(), catalog.getVersion());
    } catch (SQLException | RuntimeException e) {
      constraints.recordFailure(job.getVersionVector(), e);
      rollBack();
      throw e;
    }
    checks.recordCommit();
  }

  private void prepareTransaction(Catalog catalog, LockPolicy lockPolicy) throws SQLException {
    if (System.nanoTime() - plannedAtNanos > PLAN_LIFETIME_NANOS) {
      Sql.execute(connection, "DISCARD PLANS");
      plannedAtNanos = System.nanoTime();
    }
    if (lockPolicy.timeoutMillis() != LockPolicy.FIRST_TIMEOUT_MILLIS) {
      Sql.execute(connection, "SET LOCAL lock_timeout = " + lockPolicy.timeoutMillis());
    }
    if (lockPolicy.locksTables()) {
      Sql.execute(
          connection,
          catalog.getTables().stream()
              .map(Table::name)
              .collect(Collectors.joining(", ", "LOCK TABLE ", " IN EXCLUSIVE MODE")));
    }
  }

  /** A connection that cannot roll back is lost, which is not the job's failure. */
  private void rollBack() {
    try {
      connection.rollback();
      catalogs.refresh(connection);
      connection.rollback();
    } catch (SQLException e) {
      throw new IllegalStateException("an apply connection failed: " + e.getMessage(), e);
    }
  }
}
