package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.PendingChecks.Check;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.replication.constraint.ViolationStore.Scope;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.SegmentLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the queued checks, and examines the {@link AffectedViolations} again after any change, local
 * ones included. An idle office only reads the definitions.
 */
public final class ConstraintMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ConstraintMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration OVERDUE_CHECK_INTERVAL = Duration.ofHours(1);

  /**
   * Definitions name local tables and functions, whose DDL leaves the catalog's version unchanged.
   */
  private static final Duration DEFINITION_LIFETIME = Duration.ofSeconds(10);

  /** Limits the time spent on open violations to a fifth, as far as {@link #MAX_PAUSE} allows. */
  private static final int PAUSE_FACTOR = 4;

  /** Copies can differ during a pause, and a pass also takes long if the agent was stopped. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  /** A scan during which the agent was stopped must not delay the next one for hours. */
  private static final Duration MAX_LOCAL_SCAN_PAUSE = Duration.ofMinutes(10);

  /** A local table with orphans is scanned whole, which may take a fiftieth of the time. */
  private static final int LOCAL_SCAN_PAUSE_FACTOR = 50;

  /**
   * Like an apply transaction, it gives way to applications and probes an index for each key. A
   * table that was analyzed while its rows were uncommitted would be scanned as the outer relation.
   */
  private static final String SETTINGS =
      "SET LOCAL session_replication_role = replica; SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = 100; SET LOCAL plan_cache_mode = force_custom_plan; SET LOCAL enable_seqscan = off; SET CONSTRAINTS ALL IMMEDIATE";

  /** An insert into a local parent table is not captured, so each refresh checks its orphans. */
  private static final String HAS_ORPHAN_WITH_LOCAL_PARENT =
      """
      SELECT EXISTS (
        SELECT FROM pg_constraint k JOIN rowship.replicated_table child ON child.relation IN (k.conrelid, pg_partition_root(k.conrelid))
        WHERE k.contype = 'f'
          AND NOT EXISTS (SELECT FROM rowship.replicated_table WHERE relation IN (k.confrelid, pg_partition_root(k.confrelid)))
          AND EXISTS (SELECT FROM rowship.violation v WHERE v.is_head AND v.cause = 'orphan' AND v.table_id = child.table_id OFFSET 0))
      """;

  private static final String TABLES_WITH_VIOLATIONS =
      "SELECT table_id FROM rowship.replicated_table t WHERE EXISTS (SELECT FROM rowship.violation v WHERE v.is_head AND v.cause = ? AND v.table_id = t.table_id OFFSET 0)";

  /**
   * Selects the tables with unreported evictions, or with refused ones if the parameter is true.
   */
  private static final String UNSETTLED_TABLES =
      """
      SELECT table_id FROM (SELECT table_id, cause FROM rowship.violation WHERE is_head AND NOT is_reported OFFSET 0) v WHERE cause = 'eviction'
      UNION SELECT table_id FROM rowship.violation WHERE is_head AND return_error IS NOT NULL AND ?
      """;

  /** Lock timeouts are expected under contention, so fewer failures than this are not reported. */
  private static final int REPORTED_FAILURE_COUNT = 10;

  private final Constraints constraints;
  private final CatalogCache catalogs;
  private final AffectedViolations affected;
  private volatile VersionVector checkedVersionVector = VersionVector.EMPTY;
  private volatile VersionVector requestedVersionVector = VersionVector.EMPTY;
  private Constraints.@Nullable Definitions checkedDefinitions;
  private long checkedAtNanos = System.nanoTime();
  private long refreshedAtNanos = System.nanoTime();
  private long localScanAtNanos = System.nanoTime();
  private boolean hasWork;

  /** An evicted row that its table has refused is tried again with each refresh. */
  private boolean retriesRefused = true;

  /** Whether the last pass has left out a row that returns once a check is relaxed. */
  private boolean hasPendingReturn;

  private int failureCount;
  private volatile @Nullable ChannelStatus failure;

  public ConstraintMonitor(Constraints constraints, CatalogCache catalogs, SegmentLog log) {
    this.constraints = constraints;
    this.catalogs = catalogs;
    affected = new AffectedViolations(log);
  }

  /** Returns the applied changes whose reinstatements and reports are visible too. */
  public VersionVector getCheckedVersionVector() {
    return constraints.isEmpty() ? constraints.getApplied() : checkedVersionVector;
  }

  /** Ends the pause between two passes if {@code target} is applied, but not checked. */
  public void requestCheck(VersionVector target) {
    if (constraints.getApplied().containsAll(target) && !checkedVersionVector.containsAll(target)) {
      requestedVersionVector = target;
    }
  }

  /** Returns why the checks keep failing, as the status of this office's own channel. */
  public Stream<ChannelStatus> getFailures() {
    return Stream.ofNullable(failure);
  }

  public void run(ConnectionPool pool) throws SQLException, InterruptedException {
    while (true) {
      long pauseNanos = 0;
      if (needsRefresh() || needsPass(constraints.getDefinitions())) {
        try (ConnectionPool.Lease lease = pool.borrow()) {
          pauseNanos = PAUSE_FACTOR * tryPass(lease.getConnection());
        }
      }
      long resumeAtNanos = System.nanoTime() + Math.min(pauseNanos, MAX_PAUSE.toNanos());
      do {
        Thread.sleep(INTERVAL.toMillis());
      } while (System.nanoTime() - resumeAtNanos < 0
          && checkedVersionVector.containsAll(requestedVersionVector));
    }
  }

  private long tryPass(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    try {
      long violationNanos = runPass(connection);
      failureCount = 0;
      failure = null;
      return violationNanos;
    } catch (SQLException e) {
      recordFailure(e);
      return 0;
    }
  }

  private boolean needsRefresh() {
    return constraints.getDefinitions().catalog().getVersion() != catalogs.get().getVersion()
        || System.nanoTime() - refreshedAtNanos > DEFINITION_LIFETIME.toNanos();
  }

  private boolean needsPass(Constraints.Definitions definitions) {
    return hasWork
        || retriesRefused
        || !definitions.equals(checkedDefinitions)
        || !(definitions.isEmpty() || constraints.getApplied().equals(checkedVersionVector))
        || System.nanoTime() - checkedAtNanos >= OVERDUE_CHECK_INTERVAL.toNanos();
  }

  private void recordFailure(SQLException cause) {
    hasWork = true;
    failureCount++;
    if (failureCount == REPORTED_FAILURE_COUNT) {
      failure =
          new ChannelStatus(
              constraints.getOfficeId(),
              Instant.now(),
              "checking constraints fails: " + cause.getMessage());
      LOG.warn("checking constraints fails and will be retried: {}", cause.getMessage());
    }
  }

  /** Returns the time that the open violations took, in nanoseconds. */
  private long runPass(Connection connection) throws SQLException {
    if (needsRefresh()) {
      refreshedAtNanos = System.nanoTime();
      constraints.refreshDefinitions(connection, catalogs.get());
      retriesRefused =
          Sql.queryBoolean(
              connection,
              "SELECT EXISTS (SELECT FROM rowship.violation WHERE is_head AND return_error IS NOT NULL)");
      hasWork |= Sql.queryBoolean(connection, HAS_ORPHAN_WITH_LOCAL_PARENT);
      scanLocalTables(connection);
    }
    VersionVector applied = constraints.getApplied();
    Constraints.Definitions definitions = constraints.getDefinitions(connection, catalogs.get());
    if (!needsPass(definitions)) {
      return 0;
    } else if (!definitions.equals(checkedDefinitions)) {
      affected.requireFullPass();
    }
    affected.beginPass(definitions, applied.subtract(checkedVersionVector));
    Sql.execute(connection, SETTINGS);
    catalogs.getApplicationSettings().applyToTransaction(connection);
    // Evictions come first, because they queue checks of their own.
    long startNanos = System.nanoTime();
    settleEvictions(connection, definitions, applied);
    long settleNanos = System.nanoTime() - startNanos;
    runChecks(connection, definitions, true);
    runChecks(connection, definitions, false);
    startNanos = System.nanoTime();
    settleOrphans(connection, definitions, applied);
    AwaitedDependencies.deleteCovered(connection, applied.countByOffice());
    hasWork = new PendingChecks(connection).readLastId() != 0;
    commitIfCurrent(connection, definitions);
    retriesRefused = hasPendingReturn;
    if (!hasPendingReturn) {
      affected.finishPass(connection);
      checkedVersionVector = applied;
    }
    checkedDefinitions = definitions;
    checkedAtNanos = System.nanoTime();
    return settleNanos + checkedAtNanos - startNanos;
  }

  private void scanLocalTables(Connection connection) throws SQLException {
    long startNanos = System.nanoTime();
    if (startNanos - localScanAtNanos >= 0) {
      Sql.execute(connection, SETTINGS);
      catalogs.getApplicationSettings().applyToTransaction(connection);
      new LocalOrphans(connection, constraints.getDefinitions()).scanTables();
      connection.commit();
      localScanAtNanos =
          System.nanoTime()
              + Math.min(
                  LOCAL_SCAN_PAUSE_FACTOR * (System.nanoTime() - startNanos),
                  MAX_LOCAL_SCAN_PAUSE.toNanos());
    }
  }

  private void settleEvictions(
      Connection connection, Constraints.Definitions definitions, VersionVector applied)
      throws SQLException {
    hasPendingReturn = false;
    List<Integer> unsettledTableIds = Sql.queryInts(connection, UNSETTLED_TABLES, retriesRefused);
    for (TableConstraints table : listTables(connection, definitions, ViolationStore.EVICTION)) {
      int tableId = table.schemaVersion().tableId();
      if (affected.affectsEvictions(tableId) || unsettledTableIds.contains(tableId)) {
        affected.addEvictedKeys(connection, tableId);
        Evictor evictor = new Evictor(connection, table, DependencyVector.EMPTY);
        evictor.settleEvictions(retriesRefused ? Scope.ALL_WITH_REFUSED : Scope.ALL, applied);
        evictor.getRejections().reportFailures(constraints.getRelaxer());
        hasPendingReturn |= evictor.getRejections().hasPendingReturn();
        affected.addEvictedKeys(connection, tableId);
        if (evictor.mayHaveReinserted()) {
          table.lockOutWriters(connection);
        }
        commitIfCurrent(connection, definitions);
      }
    }
  }

  private void settleOrphans(
      Connection connection, Constraints.Definitions definitions, VersionVector applied)
      throws SQLException {
    for (TableConstraints table : listTables(connection, definitions, ViolationStore.ORPHAN)) {
      if (!new OrphanChecker(connection, table, constraints.getOfficeId())
          .settleOrphans(
              applied, affected.findOrphanKeys(connection, definitions.tables(), table))) {
        affected.addTable(table.schemaVersion().tableId());
      }
      commitIfCurrent(connection, definitions);
    }
  }

  /** Returns the tables that have open violations with {@code cause}. */
  private static List<TableConstraints> listTables(
      Connection connection, Constraints.Definitions definitions, String cause)
      throws SQLException {
    return Sql.queryInts(connection, TABLES_WITH_VIOLATIONS, cause).stream()
        .map(definitions.tables()::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Runs the checks of one type that were queued before the call. */
  private void runChecks(
      Connection connection, Constraints.Definitions definitions, boolean isRemoval)
      throws SQLException {
    PendingChecks checks = new PendingChecks(connection);
    long lastId = checks.readLastId();
    for (List<Check> page = checks.readPage(isRemoval, lastId);
        !page.isEmpty();
        page = checks.readPage(isRemoval, lastId)) {
      for (List<Check> group :
          page.stream()
              .collect(Collectors.groupingBy(check -> check.tableId() + " " + check.foreignKey()))
              .values()) {
        long[] checkIds = group.stream().mapToLong(Check::id).toArray();
        TableConstraints table = definitions.tables().get(group.get(0).tableId());
        if (table != null) {
          runGroup(connection, table, group, checkIds);
        } else if (group.get(0).foreignKey() != null) {
          new LocalOrphans(connection, definitions)
              .checkRemovals(group.get(0).foreignKey(), checkIds);
        }
        checks.deleteChecks(checkIds);
        commitIfCurrent(connection, definitions);
      }
    }
  }

  private void runGroup(
      Connection connection, TableConstraints table, List<Check> group, long[] checkIds)
      throws SQLException {
    PendingChecks checks = new PendingChecks(connection);
    DependencyVector dependencyVector =
        group.stream()
            .map(Check::dependencyVector)
            .reduce(DependencyVector.EMPTY, DependencyVector::union);
    if (group.get(0).foreignKey() != null) {
      // The referencing columns may have no index.
      Sql.execute(connection, "SET LOCAL enable_seqscan = on");
      for (ForeignKey key : table.foreignKeys()) {
        if (key.name().equals(group.get(0).foreignKey())) {
          checks.addReferencingRows(table.schemaVersion(), key, checkIds, dependencyVector);
        }
      }
      for (TableConstraints.RelaxedCheck check : table.relaxedChecks()) {
        if (check.name().equals(group.get(0).foreignKey())) {
          checks.addViolatingRows(table.schemaVersion(), check);
        }
      }
      return;
    }
    checkRows(
        connection, table, checks.readKeys(table.schemaVersion(), checkIds), dependencyVector);
  }

  private void checkRows(
      Connection connection,
      TableConstraints table,
      List<Change> keys,
      DependencyVector dependencyVector)
      throws SQLException {
    if (table.hasDeferrableIndex()) {
      // Writes of format 3 and of shadow tables have passed no check of PostgreSQL's.
      Evictor evictor = new Evictor(connection, table, dependencyVector);
      List<Change> duplicates = evictor.findDuplicates(keys);
      if (!duplicates.isEmpty()) {
        affected.addTable(table.schemaVersion().tableId());
        evictor.evictDuplicates(duplicates);
        evictor.settleEvictions(Scope.NEW, constraints.getApplied());
      }
    }
    List<RowKey> orphanKeys =
        new OrphanChecker(connection, table, constraints.getOfficeId())
            .checkRows(keys, dependencyVector);
    affected.addKeys(table.schemaVersion().tableId(), orphanKeys);
  }

  private void commitIfCurrent(Connection connection, Constraints.Definitions definitions)
      throws SQLException {
    if (CatalogReader.readVersion(connection) != definitions.catalog().getVersion()) {
      throw new RetryException("a table's definition changed");
    }
    connection.commit();
    Sql.execute(connection, SETTINGS);
    catalogs.getApplicationSettings().applyToTransaction(connection);
  }
}
