package org.rowship.coordination.migration;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.WriteRefusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes {@code table remove} at the head office. A first migration has made the tables
 * read-only. Once every office has run it and has applied all that was saved before, a second one
 * ends their replication.
 */
public final class TableDrain {
  public static final Duration INTERVAL = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(TableDrain.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(15);

  /** The wait fails at once while rows are set aside, and each attempt probes all offices. */
  private static final Duration ADOPTION_DELAY = Duration.ofSeconds(2);

  private final OfficeDirectory office;
  private final ConvergenceWait convergenceWait;

  @FunctionalInterface
  public interface ConvergenceWait {
    /**
     * Returns whether each office has run the migration {@code version}, and has applied what was
     * saved anywhere until then, and has no rows of {@code tableNames} set aside. Meanwhile it
     * passes the offices that are behind to {@code onDelay}.
     */
    boolean awaitConvergence(int version, List<String> tableNames, Consumer<String> onDelay)
        throws IOException, InterruptedException;
  }

  public TableDrain(OfficeDirectory office, ConvergenceWait convergenceWait) {
    this.office = office;
    this.convergenceWait = convergenceWait;
  }

  /** Must run only at the head office. */
  public void removeDrainedTables(ConnectionPool pool) throws SQLException, InterruptedException {
    // It is read first, so that a migration between the two reads fails the precondition.
    int version = pool.call(MigrationStore::readLastVersion);
    List<String> names = pool.call(WriteRefusal::readTableNames);
    if (names.isEmpty() || pool.call(MigrationStore::readPendingVersion) != 0) {
      return;
    }
    Consumer<String> onDelay = delay -> recordDelay(pool, version, names, delay);
    try {
      if (convergenceWait.awaitConvergence(version, names, onDelay)) {
        new MigrationIssuer(
                office,
                new MigrationIssuer.Options(false, false, false),
                (connection, change, catalog) -> checkLastVersion(connection, version))
            .issueMigration(SchemaChange.ofRemoval(names));
      } else {
        Thread.sleep(ADOPTION_DELAY.toMillis());
      }
    } catch (CancellationException e) {
      LOG.debug("the removal of {} starts again", names, e);
    } catch (SQLException | IOException | IllegalStateException | IllegalArgumentException e) {
      LOG.warn("the removal of {} fails and will be retried: {}", names, e.getMessage());
      pool.run(connection -> storeDelay(connection, version, names, "a retry: " + e.getMessage()));
      Thread.sleep(RETRY_DELAY.toMillis());
    }
  }

  private static void recordDelay(
      ConnectionPool pool, int version, List<String> names, String delay) {
    try {
      pool.run(
          connection -> {
            checkLastVersion(connection, version);
            storeDelay(connection, version, names, delay);
          });
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private static void storeDelay(
      Connection connection, int version, List<String> names, String delay) throws SQLException {
    MigrationStore.recordRemovalDelay(
        connection, version, "the removal of " + String.join(", ", names) + " waits for " + delay);
  }

  /** A later migration may have canceled the removal. */
  private static void checkLastVersion(Connection connection, int version) throws SQLException {
    if (MigrationStore.readLastVersion(connection) != version) {
      throw new CancellationException("a migration after version " + version + " was issued");
    }
  }

  /** Refuses an administrator's {@code change} that cannot start, cancel or force a removal. */
  static void checkCommand(Connection connection, SchemaChange change, Catalog catalog)
      throws SQLException {
    for (Table table : change.findRemovedTables(connection, catalog)) {
      checkConflicts(connection, table);
    }
    SchemaChange.Drain drain = change.drain();
    if (drain != null && drain.isCanceled()) {
      List<String> drainedNames = WriteRefusal.readTableNames(connection);
      for (Table table : SchemaChange.findTables(connection, catalog, drain.tables())) {
        if (!drainedNames.contains(table.name())) {
          throw new IllegalArgumentException("table " + table.name() + " is not being removed");
        }
      }
    } else if (drain != null) {
      List<String> officeNames =
          Sql.queryStrings(connection, "SELECT unnest(rowship.get_outdated_offices(4))");
      if (!officeNames.isEmpty()) {
        throw new IllegalStateException(
            "nothing was changed, because %s may run a release before 0.4.0, which cannot make a table read-only; upgrade, start or retire each of them, or stop all writes to the table, run 'rowship wait' and pass --discard-late-changes"
                .formatted(String.join(", ", officeNames)));
      }
    }
  }

  private static void checkConflicts(Connection connection, Table table) throws SQLException {
    Sql.execute(connection, "LOCK TABLE " + table.name());
    long conflictCount =
        Sql.queryLong(
            connection,
            "SELECT count(*) FROM rowship.conflict_detail WHERE relation = ?::regclass AND state = 'open'",
            table.name());
    if (conflictCount > 0) {
      throw new IllegalArgumentException(
          "table %s has %d open conflicts; resolve them first with 'rowship conflict resolve'"
              .formatted(table.name(), conflictCount));
    }
  }
}
