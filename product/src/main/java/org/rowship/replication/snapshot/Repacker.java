package org.rowship.replication.snapshot;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.SnapshotEstimate;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.HeapOnlyUpdates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees space on each page of a table that a state will mostly update, so that the merge's updates
 * are heap-only and insert no index entries. It moves rows to half-empty pages by updates that
 * change no value, which can use several connections and short transactions. It must end before the
 * merge starts, whose transaction prevents pruning. A failure only makes the merge slower. See
 * journal/state-transfer.md.
 */
public final class Repacker {
  private static final Logger LOG = LoggerFactory.getLogger(Repacker.class);
  private static final int CONNECTION_COUNT =
      Ints.constrainToRange(Runtime.getRuntime().availableProcessors() - 1, 1, 8);

  /** With fewer updates, their distribution over the pages matters, and that is unknown. */
  private static final double MIN_UPDATED_FRACTION = 0.5;

  /** The assumed size of a new row version, relative to the one that it replaces. */
  private static final double ROW_GROWTH = 1.15;

  private static final int BATCH_PAGE_COUNT = 64;

  /** The replica role disables capture. No statement waits for a row lock. */
  private static final String SETTINGS =
      """
      SET session_replication_role = replica; SET synchronous_commit = off; SET lock_timeout = 400;
      SET deadlock_timeout = 1; SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan
      """;

  /** A row also takes a line pointer and, on average, 4 bytes of alignment. */
  private static final String ROWS_PER_PAGE =
      "SELECT current_setting('block_size')::int / (avg(pg_column_size(t.*)) + 8) FROM ";

  /**
   * An index whose columns are not assigned searches the heap for dead versions before each page
   * split, mostly in vain. Assigning a unique column would block foreign key checks.
   */
  private static final String ASSIGNMENTS =
      """
      SELECT string_agg(format('%1$I = %1$I', attname), ', ') FROM pg_attribute
      WHERE attrelid = ?::regclass AND (attname = '_counter' OR (attnum > 0 AND attgenerated = '' AND attidentity = ''
        AND (SELECT NOT bool_or(indisunique) FROM pg_index WHERE indrelid = attrelid AND attnum = ANY (indkey))))
      """;

  /**
   * Reduces each page to %3$s rows. The first updates stay on the page until it holds its capacity
   * of %2$s row versions.
   */
  private static final String MOVE_ROWS =
      """
      UPDATE %1$s SET %4$s WHERE ctid = ANY (ARRAY(SELECT ctid FROM %1$s WHERE ctid = ANY (ARRAY(
        SELECT unnest(tids[:greatest(cardinality(tids), %2$s) - %3$s]) FROM generate_series(?::int8, ?::int8) page, LATERAL (
          SELECT array_agg(t.ctid) FROM %1$s t WHERE t.ctid > ('(' || page.page || ',0)')::tid AND t.ctid < ('(' || page.page || ',65535)')::tid) p (tids)
        WHERE cardinality(tids) > %3$s + 1)) FOR NO KEY UPDATE SKIP LOCKED))
      """;

  private final Database database;
  private final CatalogCache catalogs;
  private final TaskGroup tasks;

  /** Held while a table needs its temporary fillfactor. */
  private final Lock lock = new ReentrantLock();

  private volatile boolean hasRestoredFillfactors;

  public Repacker(Database database, CatalogCache catalogs, TaskGroup tasks) {
    this.database = database;
    this.catalogs = catalogs;
    this.tasks = tasks;
  }

  /** Restores what a crash or a lock timeout has left. Takes an auto-commit connection. */
  void restoreFillfactors(Connection connection) {
    if (!hasRestoredFillfactors && lock.tryLock()) {
      try {
        Fillfactors.restoreOriginals(connection);
        hasRestoredFillfactors = true;
      } catch (SQLException e) {
        LOG.debug("restoring a fillfactor failed, and will be retried", e);
      } finally {
        lock.unlock();
      }
    }
  }

  void repackTables(SnapshotEstimate estimate, BooleanSupplier isCancelled)
      throws InterruptedException {
    Catalog catalog = catalogs.get();
    Map<Integer, List<Change>> samples =
        catalog.upgradeChanges(estimate.sample()).stream()
            .collect(groupingBy(Change::schemaVersionId));
    lock.lockInterruptibly();
    try (Connection connection = connect()) {
      for (List<Change> sample : samples.values()) {
        SchemaVersion schemaVersion =
            catalog.getSchemaVersion(
                sample.get(0).key().tableId(), sample.get(0).schemaVersionId());
        // A replica trigger would fire for each moved row.
        if (!catalog.getTable(schemaVersion.tableId()).observesEachChange()) {
          for (Map.Entry<String, Long> count :
              HeapOnlyUpdates.countByRelation(connection, schemaVersion, sample).entrySet()) {
            repackTable(
                connection,
                catalog,
                count.getKey(),
                count.getValue() * estimate.sampleWeight(),
                isCancelled);
          }
        }
      }
    } catch (SQLException | MalformedDataException e) {
      logFailure(e);
    } finally {
      lock.unlock();
    }
  }

  private void repackTable(
      Connection connection,
      Catalog catalog,
      String tableName,
      long updateCount,
      BooleanSupplier isCancelled)
      throws SQLException, InterruptedException {
    PageSample pages = PageSample.create(connection, tableName);
    double updatedFraction =
        Math.min(1, (double) updateCount / (double) pages.estimateRowCount(connection, "true"));
    if (updatedFraction < MIN_UPDATED_FRACTION || isCancelled.getAsBoolean()) {
      return;
    }
    long startNanos = System.nanoTime();
    double fillFraction = 1 / (1 + ROW_GROWTH * updatedFraction);
    double pageCapacity =
        Sql.queryOne(connection, ROWS_PER_PAGE + pages.toSql(), row -> row.getDouble(1));
    String statement =
        MOVE_ROWS.formatted(
            tableName,
            (int) pageCapacity,
            (int) (pageCapacity * fillFraction),
            Sql.queryOne(connection, ASSIGNMENTS, row -> row.getString(1), tableName));
    hasRestoredFillfactors = false;
    Fillfactors.setTemporarily(connection, tableName, (int) (100 * fillFraction));
    long updatedRowCount = runOnAllPages(catalog, statement, pages.pageCount(), isCancelled);
    restoreFillfactors(connection);
    LOG.info(
        "repacked {} rows of {} for a state transfer in {} ms",
        updatedRowCount,
        tableName,
        (System.nanoTime() - startNanos) / 1_000_000);
  }

  /** Returns the number of rows that {@code statement} updated. */
  private long runOnAllPages(
      Catalog catalog, String statement, long pageCount, BooleanSupplier isCancelled)
      throws InterruptedException {
    AtomicLong nextPage = new AtomicLong();
    AtomicLong updatedRowCount = new AtomicLong();
    CountDownLatch running = new CountDownLatch(CONNECTION_COUNT);
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      tasks.start(
          "repacker-" + index,
          () -> {
            try (Connection connection = connect()) {
              connection.setAutoCommit(false);
              for (long first = nextPage.getAndAdd(BATCH_PAGE_COUNT);
                  first < pageCount && !isCancelled.getAsBoolean();
                  first = nextPage.getAndAdd(BATCH_PAGE_COUNT)) {
                long last = Math.min(pageCount, first + BATCH_PAGE_COUNT) - 1;
                int rowCount = Sql.update(connection, statement, first, last);
                commitIfCurrent(connection, catalog);
                updatedRowCount.addAndGet(rowCount);
              }
            } catch (SQLException e) {
              logFailure(e);
            } finally {
              running.countDown();
            }
          });
    }
    running.await();
    return updatedRowCount.get();
  }

  /** DDL may have enabled a replica trigger. The update's lock excludes that until the commit. */
  private static void commitIfCurrent(Connection connection, Catalog catalog) throws SQLException {
    if (CatalogReader.readVersion(connection) != catalog.getVersion()) {
      connection.rollback();
      throw new SQLException("a replicated table was altered");
    }
    connection.commit();
  }

  private Connection connect() throws SQLException {
    Connection connection = database.connect(tasks);
    Sql.execute(connection, SETTINGS);
    return connection;
  }

  private static void logFailure(Exception failure) {
    LOG.info("repacking failed, so a state's merge will be slower: {}", failure.getMessage());
  }
}
