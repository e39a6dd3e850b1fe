package org.rowship.replication.exchange;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.rowship.core.change.Change;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.store.LateValues;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One exchange. After a failure at any step the live tables are unchanged, and {@link
 * ShadowCleaner} removes what is left.
 *
 * <ol>
 *   <li>Load the snapshot's rows into shadows while they arrive.
 *   <li>Create triggers that record each key that is written from here on.
 *   <li>Copy the other live rows, and build the indexes.
 *   <li>Merge the keys that both sides changed, and the recorded keys.
 *   <li>Let writers mirror their changes. Merge and wait for older MVCC snapshots until the merges
 *       find nothing to write. Each MVCC snapshot then sees a right shadow, which matters because
 *       it can read it after the exchange.
 *   <li>Lock, merge the last keys, and exchange the files. On failure, repeat from step 5.
 * </ol>
 */
public final class TableExchange implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableExchange.class);
  private static final int WORKER_COUNT =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors(), 2, 8);

  /** The replica role skips the DDL guard, and the early deadlock check cancels autovacuum. */
  private static final String SETTINGS =
      """
      SET session_replication_role = replica; SET synchronous_commit = off; SET deadlock_timeout = 1;
      SET client_connection_check_interval = 100; SET cursor_tuple_fraction = 1; SET max_parallel_workers_per_gather = 4;
      """;

  /**
   * It stays below PostgreSQL's default deadlock_timeout unless long queries defeat several
   * attempts.
   */
  private static final int FIRST_LOCK_TIMEOUT_MILLIS = 600;

  private static final int MAX_LOCK_TIMEOUT_MILLIS = 4500;

  /** Follows DDL that does not affect apply, in the same transaction. */
  public static final String KEEP_CATALOG_VERSION =
      "DELETE FROM rowship.catalog_change WHERE rowship.is_own_xmin(xmin)";

  /** Work inside the apply transaction that commits the snapshot. */
  @FunctionalInterface
  public interface Step {
    void run(ApplyTransaction transaction) throws SQLException, InterruptedException;
  }

  /**
   * Runs a step while no other apply transaction runs, and commits the snapshot's version vector
   * with it.
   */
  @FunctionalInterface
  public interface Committer {
    void commit(Step step) throws SQLException, InterruptedException;
  }

  /** Supplies the changes. Those of one key are consecutive, and all in one batch. */
  @FunctionalInterface
  public interface BatchSource {
    /** The result is empty at the end. */
    List<Change> readBatch() throws SQLException;
  }

  @FunctionalInterface
  private interface Attempt {
    void run(int lockTimeoutMillis) throws SQLException, InterruptedException;
  }

  private final Database database;
  private final TaskGroup tasks;
  private final Connection control;
  private final ExchangeSource source;
  private final ExchangeObserver observer;
  private final ApplyPause applyPause;
  private final CatalogCache catalogs;
  private final Catalog catalog;
  private final ShadowSet shadows;
  private final ShadowConstraints constraints;
  private final AppliedVersionVector applied;
  private final ShadowLoader loader;
  private final ConnectionWorkers workers;
  private List<String> triggerVersions = List.of();

  /** {@code control} is an auto-commit connection, which the caller closes after the exchange. */
  public TableExchange(
      Database database,
      TaskGroup tasks,
      Connection control,
      CatalogCache catalogs,
      AppliedVersionVector applied,
      ExchangeSource source,
      ExchangeObserver observer,
      ApplyPause applyPause)
      throws SQLException, InterruptedException {
    this.database = database;
    this.tasks = tasks;
    this.control = control;
    this.catalogs = catalogs;
    this.source = source;
    this.observer = observer;
    this.applyPause = applyPause;
    ExchangeConditions.checkServer(control);
    while (!ShadowCleaner.tryDropShadows(control)) {
      observer.reportDelay("a dump or a lock that prevents dropping earlier shadow tables");
      Thread.sleep(200);
    }
    catalog = CatalogReader.readCatalog(control);
    constraints = new ShadowConstraints(control, catalog);
    String settings = SETTINGS + ApplicationSettings.read(control).formatStatement(false);
    Sql.execute(control, settings);
    shadows = new ShadowSet(control, source.covered());
    this.applied = applied;
    loader = new ShadowLoader(control, shadows, catalog, source);
    workers = ConnectionWorkers.open("exchange", database, tasks, WORKER_COUNT, settings);
  }

  /**
   * Performs all steps, and returns the names of the exchanged tables.
   *
   * @throws ExchangeRefusedException if the changes must be merged in place
   */
  public List<String> exchangeTables(ConnectionPool pool, BatchSource batches, Committer committer)
      throws SQLException, InterruptedException {
    ExchangeWatchdog watchdog =
        new ExchangeWatchdog(
            DiskSpace.ofReplicatedTables(control),
            pool,
            () -> isMigrated(catalogs.get()),
            ImmutableList.<Connection>builder()
                .add(control)
                .addAll(workers.getConnections())
                .build());
    try (watchdog) {
      tasks.start("exchange-watchdog", watchdog::run);
      for (List<Change> batch = batches.readBatch();
          !batch.isEmpty();
          batch = batches.readBatch()) {
        loadChanges(batch);
      }
      workers.finish();
      if (source.isTransaction()) {
        new TransactionBases(control).checkKeysUnique();
      }
      finishExchange(committer);
    } catch (SQLException e) {
      throw watchdog.explainFailure(e);
    }
    return shadows.getRelations().stream().map(relation -> relation.getRoot().liveName()).toList();
  }

  private void loadChanges(List<Change> changes) throws SQLException, InterruptedException {
    List<Change> edits = changes.stream().filter(change -> !source.mayLackValues(change)).toList();
    if (!new LateValues(() -> control, catalog, edits).isEmpty()) {
      throw new ExchangeRefusedException(
          "it has values of a dropped column, a removed table or an expired partition");
    }
    List<Change> upgraded = catalog.upgradeChanges(changes);
    if (source.isTransaction()) {
      workers.submit(connection -> new TransactionBases(connection).appendBases(upgraded));
    }
    loader.loadChanges(
        source.isTransaction()
            ? upgraded.stream().map(SnapshotRole.HEAD::assignTo).toList()
            : upgraded,
        workers);
  }

  private void finishExchange(Committer committer) throws SQLException, InterruptedException {
    observer.startPhase(TransferProgress.Phase.COPYING);
    for (Map.Entry<String, String> script : ChangeMirror.getScripts(shadows).entrySet()) {
      retryWhileBusy(
          timeoutMillis -> createTriggers(script.getKey(), script.getValue(), timeoutMillis));
    }
    triggerVersions = ChangeMirror.readTriggerVersions(control);
    VersionVector replaced = new LiveRowCopier(control, workers, shadows).copyLiveRows(source);
    ChangedKeys changedKeys =
        new ChangedKeys(catalog, new KeyMerger(shadows, source, replaced, applied, constraints));
    observer.startPhase(TransferProgress.Phase.INDEXING);
    new IndexBuilder(control, workers, shadows, constraints).buildIndexes();
    observer.startPhase(TransferProgress.Phase.MERGING_LOCAL_CHANGES);
    changedKeys.mergeContestedKeys(control, workers);
    observer.startPhase(TransferProgress.Phase.EXCHANGING);
    // Writers do not pay for the mirror while a long report runs.
    awaitOldSnapshots();
    changedKeys.mergeQueuedKeys(control, workers);
    // A first copy has only the readers that bypass row security, so it can do without barriers.
    boolean usesBarriers =
        !source.isFirstCopy()
            || ExchangeConditions.hasConnections(
                control, ExchangeLock.getBarrierTables(shadows).size());
    retryWhileBusy(
        timeoutMillis -> {
          try {
            synchronizeShadows(changedKeys);
            try (ExchangeLock lock =
                new ExchangeLock(database, tasks, control, shadows, usesBarriers, timeoutMillis)) {
              committer.commit(transaction -> exchangeFiles(transaction, lock, changedKeys));
            }
          } finally {
            applyPause.resumeApply();
          }
        });
  }

  @Override
  public void close() throws SQLException {
    workers.close();
  }

  private void createTriggers(String tableName, String script, int timeoutMillis)
      throws SQLException {
    try {
      Sql.execute(
          control,
          "BEGIN; SET LOCAL statement_timeout = %s; LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE; SET LOCAL statement_timeout = 0; %s; %s; COMMIT"
              .formatted(timeoutMillis, tableName, script, KEEP_CATALOG_VERSION));
    } catch (SQLException e) {
      Sql.execute(control, "ROLLBACK");
      throw e;
    }
  }

  /**
   * A writer whose MVCC snapshot precedes a write of the agent can mirror wrongly without noticing.
   * The first clean pass follows the end of all such writers, and the second that of all their
   * readers.
   */
  private void synchronizeShadows(ChangedKeys changedKeys)
      throws SQLException, InterruptedException {
    boolean areEvictionsSettled = false;
    for (int passCount = 1, cleanCount = 0; cleanCount < 2; passCount++) {
      if (passCount > 10) {
        observer.reportDelay("local changes that could not be mirrored");
      }
      ChangeMirror.enableWrites(control);
      boolean isMirrored = changedKeys.mergeQueuedKeys(control, workers);
      if (!isMirrored) {
        applyPause.recordDirtyPass();
      }
      boolean isClean = isMirrored && areEvictionsSettled;
      cleanCount = isClean ? cleanCount + 1 : 0;
      if (!isClean) {
        areEvictionsSettled =
            constraints.trySettleEvictions(
                control,
                shadows.getTables().stream().map(ShadowSet.ShadowTable::getShadow).toList());
      }
      if (cleanCount < 2) {
        awaitOldSnapshots();
      }
    }
  }

  private void exchangeFiles(
      ApplyTransaction transaction, ExchangeLock lock, ChangedKeys changedKeys)
      throws SQLException, InterruptedException {
    Connection connection = transaction.getConnection();
    // The first call also warms the catalog caches, which shortens the time under the lock.
    checkDefinitions(transaction);
    lock.acquire(connection);
    checkDefinitions(transaction);
    if (!changedKeys.mergeLastKeys(connection)) {
      applyPause.recordDirtyPass();
      throw new RetryException("local changes that could not be mirrored");
    }
    for (ShadowRelation relation : shadows.getRelations()) {
      relation.exchangeFiles(connection);
    }
    ShadowCleaner.disableTriggers(connection);
    ShadowConstraints.queueOrphanChecks(connection, tableId -> shadows.findTable(tableId) != null);
    StandbyGuard.installChecks(connection, ExchangeLock.getBarrierTables(shadows));
    Sql.execute(connection, "DELETE FROM rowship.exchanged_snapshot");
  }

  private void checkDefinitions(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    ExchangeConditions.checkServer(connection);
    ExchangeConditions.checkTables(connection, shadows.getLiveNames());
    boolean isUnchanged =
        !isMigrated(transaction.getCatalog())
            && triggerVersions.equals(ChangeMirror.readTriggerVersions(connection));
    for (ShadowRelation relation : shadows.getRelations()) {
      isUnchanged &=
          relation.equals(ShadowRelation.read(connection, relation.getRoot().liveName()));
    }
    if (!isUnchanged) {
      throw new DefinitionChangedException();
    }
  }

  /** An apply transaction with an older catalog cannot commit. */
  private boolean isMigrated(Catalog latest) {
    return latest.getVersion() > catalog.getVersion()
        && !getSchemaVersions(latest).equals(getSchemaVersions(catalog));
  }

  private static List<SchemaVersion> getSchemaVersions(Catalog catalog) {
    return catalog.getTables().stream().map(Table::schemaVersion).toList();
  }

  /**
   * Without the random pause, each attempt would start just after a looping reader's next long
   * query.
   */
  private void retryWhileBusy(Attempt attempt) throws SQLException, InterruptedException {
    for (int failureCount = 0; ; failureCount++) {
      int timeoutMillis =
          Math.min(
              MAX_LOCK_TIMEOUT_MILLIS,
              FIRST_LOCK_TIMEOUT_MILLIS << Ints.constrainToRange(2 * (failureCount - 2), 0, 4));
      try {
        attempt.run(timeoutMillis);
        return;
      } catch (SQLException e) {
        if (!(e instanceof RetryException)
            && !SqlStates.isLockFailure(e)
            && !SqlStates.isCancellation(e)) {
          throw e;
        }
        LOG.info("a table exchange repeats a step: {}", e.getMessage());
        observer.reportDelay(
            e instanceof RetryException ? String.valueOf(e.getMessage()) : "a table lock");
      }
      awaitOldSnapshots();
      Thread.sleep(ThreadLocalRandom.current().nextInt(Math.min(500 * (failureCount + 1), 20_000)));
    }
  }

  private void awaitOldSnapshots() throws SQLException, InterruptedException {
    SnapshotHorizon horizon =
        SnapshotHorizon.setMark(control, ExchangeLock.getLockedTables(shadows));
    for (int pollCount = 1; !horizon.hasPassed(); pollCount++) {
      Thread.sleep(Math.min(5L * pollCount, 100));
      if (pollCount >= 20 && pollCount % 10 == 0) {
        observer.reportDelay(horizon.describeBlocker());
      }
    }
  }
}
