package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.SessionKeepalive;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.Constraints;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.log.AppliedVersionVector;

/** One connection that runs apply transactions. It alone sets lock timeouts. */
final class ApplyWorker implements AutoCloseable {
  /**
   * The applier checks for a deadlock as soon as it waits, so it is the victim of each cycle that
   * it closes; its lock timeout or the {@link LockMonitor} ends the others. The replica role
   * disables ordinary triggers, capture included. The commit need not be flushed, because the log
   * can replay it. Each statement should probe an index once for each change.
   */
  private static final String SETTINGS =
      """
      SET session_replication_role = replica; SET synchronous_commit = off; SET plan_cache_mode = force_generic_plan;
      SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
      SET enable_material = off; SET enable_memoize = off; SET max_parallel_workers_per_gather = 0; SET work_mem = '16MB';
      SET enable_incremental_sort = off; SET deadlock_timeout = 1; SET lock_timeout =\s
      """
          + LockPolicy.TIMEOUT_MILLIS;

  /** A plan that was made for an empty table must not outlive the table's growth. */
  private static final long PLAN_LIFETIME_NANOS = 3_000_000_000L;

  /** Planning takes time for each partition and index, so such a table's plans live longer. */
  private static final long PLAN_NANOS_PER_RELATION = 5_000_000;

  private static final long MAX_PLAN_LIFETIME_NANOS = 30_000_000_000L;

  /** What the workers of one office share. */
  record Context(
      long localOrigin,
      CatalogCache catalogs,
      Supplier<Topology> topology,
      AppliedVersionVector applied,
      Constraints constraints,
      LockMonitor lockMonitor) {}

  private final Connection connection;
  private final Context context;
  private final int backendPid;
  private long plannedAtNanos = System.nanoTime();

  ApplyWorker(Connection connection, Context context) throws SQLException {
    this.connection = connection;
    this.context = context;
    // The server is not idle while it sends a result that a paused agent does not read.
    Sql.execute(
        connection,
        SETTINGS + "; SET tcp_user_timeout = " + SessionKeepalive.IDLE_TIMEOUT.toMillis());
    backendPid = Sql.queryInt(connection, "SELECT pg_backend_pid()");
    connection.setAutoCommit(false);
  }

  /** Returns null if {@code job} has committed. Otherwise it has had no effect. */
  @Nullable ApplyFailure runJob(ApplyJob job, LockPolicy lockPolicy, boolean overlapsStream)
      throws InterruptedException, ExecutionException {
    Catalog catalog = context.catalogs().get();

    LockMonitor.Watch watch = context.lockMonitor().watchBackend(backendPid, lockPolicy);
    try {
      TransactionChecks checks;
      try (watch) {
        checks =
            context
                .constraints()
                .beginChecks(
                    connection, catalog, job.getVersionVector(), job.getDependencyVector());
        ApplyTransaction transaction =
            new ApplyTransaction(
                connection,
                catalog,
                context.topology().get(),
                checks,
                job,
                new KnownChanges(context.localOrigin(), context.applied()),
                lockPolicy,
                overlapsStream);

        prepareTransaction(lockPolicy, catalog);
        Set<Integer> lockedTableIds = checks.getRepeatedLockTableIds();
        if (!lockedTableIds.isEmpty()) {
          // A predecessor can need these tables, and the LockMonitor cannot see a wait for it.
          job.awaitPredecessors();
          checks.lockTables(lockedTableIds);
        }
        context.catalogs().getApplicationSettings().applyToTransaction(connection);
        job.apply(transaction);
        checks.finishChecks();
        if (lockPolicy.isQueued()) {
          // The commit must not be cancelled, so deferred triggers run before the watch ends.
          Sql.execute(
              connection,
              "SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL lock_timeout = "
                  + LockPolicy.TIMEOUT_MILLIS);
        }
      }
      context.applied().commit(connection, job.getVersionVector(), catalog.getVersion());
      checks.recordCommit();
      return null;
    } catch (SQLException | MalformedDataException e) {
      context.constraints().recordFailure(job.getVersionVector(), e);
      rollBack();
      return describeFailure(e, watch);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static ApplyFailure describeFailure(Exception cause, LockMonitor.Watch watch) {
    ApplyFailure.Kind cancellation = watch.getCancellation();
    if (cancellation != null && SqlStates.isCancellation(cause)) {
      // The server's first line would blame a user request. The rest names the row.
      String message =
          String.valueOf(cause.getMessage())
              .replaceFirst(
                  ".*",
                  cancellation == ApplyFailure.Kind.DEADLOCK
                      ? "ERROR: deadlock detected"
                      : "ERROR: canceling statement due to lock timeout");
      return new ApplyFailure(
          cancellation,
          SqlStates.createLockTimeout(message + "; it waits for " + watch.getBlockerDescription()));
    } else if (SqlStates.isLockNotAvailable(cause)) {
      return new ApplyFailure(ApplyFailure.Kind.LOCK_TIMEOUT, cause);
    }
    return new ApplyFailure(
        SqlStates.isLockFailure(cause) ? ApplyFailure.Kind.DEADLOCK : ApplyFailure.Kind.OTHER,
        cause);
  }

  private void prepareTransaction(LockPolicy lockPolicy, Catalog catalog) throws SQLException {
    long ageNanos = System.nanoTime() - plannedAtNanos;
    if (ageNanos > PLAN_LIFETIME_NANOS
        && catalog.getTables().stream()
            .allMatch(
                table ->
                    ageNanos
                        > Math.min(
                            MAX_PLAN_LIFETIME_NANOS,
                            table.writeTraits().relationCount() * PLAN_NANOS_PER_RELATION))) {
      Sql.execute(connection, "DISCARD PLANS");
      plannedAtNanos = System.nanoTime();
    }
    if (lockPolicy.isQueued()) {
      Sql.execute(connection, "SET LOCAL lock_timeout = 0");
    }
    if (lockPolicy.winsDeadlocks()) {
      Sql.execute(connection, "SET LOCAL deadlock_timeout = '1 min'");
    }
  }

  /** A connection that cannot roll back is lost, which is not the job's failure. */
  private void rollBack() {
    try {
      connection.rollback();
      context.catalogs().refresh(connection);
      connection.rollback();
    } catch (SQLException e) {
      throw new IllegalStateException("an apply connection failed: " + e.getMessage(), e);
    }
  }
}
