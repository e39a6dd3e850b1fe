package org.rowship.coordination.migration;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.StoredChanges;

/**
 * Finds the rows that block a migration because their table could not hold them, as in a domain, an
 * index or a generated column. It runs the script on emptied tables and inserts the rows again, so
 * that PostgreSQL judges them, and then rolls back.
 */
public final class ViolatingRows {
  private static final int BATCH_ROW_COUNT = 4096;

  /** The blocked migration's own attempts take the same locks. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final Connection connection;
  private final ListMultimap<Integer, byte[]> keysByTableId = ArrayListMultimap.create();

  private ViolatingRows(Connection connection) {
    this.connection = connection;
  }

  /**
   * Returns the rows that block the next migration, without their values, or none if no rows do.
   * {@code connection} must be in auto-commit mode. The violating tables are locked while their
   * rows are copied twice.
   */
  public static List<Change> findRows(Connection connection, int officeId)
      throws SQLException, InterruptedException {
    Optional<IndexBuilds.Build> build = IndexBuilds.findBuildWithDuplicates(connection);
    int version = MigrationStore.readPendingVersion(connection);
    if (build.isPresent()) {
      return IndexDuplicates.findRows(connection, build.get());
    } else if (version != 0
        && IndexBuilds.findAwaitedBuild(
                connection, MigrationStore.readMigration(connection, version))
            .isPresent()) {
      return List.of();
    }
    LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return findRowsOnce(connection, officeId, backoff);
      } catch (SQLException e) {
        if (!SqlStates.isLockFailure(e) || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        backoff.waitForRetry(connection);
      }
    }
  }

  /** Returns whether {@link #findRows} returns duplicates, which every other office evicts. */
  public static boolean hasIndexDuplicates(Connection connection) throws SQLException {
    return IndexBuilds.findBuildWithDuplicates(connection).isPresent();
  }

  private static List<Change> findRowsOnce(Connection connection, int officeId, LockBackoff backoff)
      throws SQLException {
    if (!isMigrationBlocked(connection)) {
      return List.of();
    }
    ViolatingRows finder = new ViolatingRows(connection);
    String filter;
    try {
      // The blocked migration can commit until this transaction has its lock.
      Catalog catalog = new MigrationTransaction(connection, officeId, backoff).getCatalog();
      if (!isMigrationBlocked(connection)) {
        return List.of();
      }
      int version = MigrationStore.readPendingVersion(connection);
      Migration migration =
          MigrationStore.readMigration(
              connection, version == 0 ? readNextVersion(connection) : version);
      VersionVector headVector = migration.headVersionVector();
      String isUnseen =
          StoredChanges.getUnknownCondition(headVector, "t._origin", "t._origin_counter");
      // The head office has corrected each violating row that it had seen. That can still arrive.
      filter =
          VersionVectorStore.APPLIED.read(connection).containsAll(headVector) ? "true" : isUnseen;
      finder.findKeys(catalog, version == 0 ? null : migration);
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
    return finder.readRows(filter);
  }

  private static boolean isMigrationBlocked(Connection connection) throws SQLException {
    return MigrationStore.readFailure(connection) != null
        && readNextVersion(connection) <= MigrationStore.readLastVersion(connection);
  }

  /** Returns the first migration that has not run, or still has deferred constraints. */
  private static int readNextVersion(Connection connection) throws SQLException {
    return Sql.queryInt(
        connection,
        "SELECT least(coalesce(max(version), 0) + 1, (SELECT min(version) FROM rowship.deferred_constraint)) FROM rowship.migration WHERE applied_at IS NOT NULL");
  }

  /** Returns whether a row's values can have caused {@code failure}. */
  static boolean isViolation(Exception failure) {
    return SqlStates.hasState(failure, "23.*")
        || SqlStates.isRowRejection(failure)
        || SqlStates.isRaisedByApplication(failure);
  }

  private void findKeys(Catalog catalog, @Nullable Migration migration) throws SQLException {
    String script = migration == null ? "" : migration.change().script();
    List<TableCopy> copies =
        TableCopy.runOnEmptiedTables(
            connection,
            catalog,
            script,
            migration == null ? List.of() : AlteredTables.predictIds(connection, script),
            currentCopies -> {
              for (TableCopy copy : currentCopies) {
                discardDeletedRows(copy);
              }
              if (migration != null && !script.isEmpty()) {
                ConstraintNames.prepareNames(connection, catalog, migration);
                ScriptRunner.runScript(connection, migration.change(), currentCopies);
              }
            });
    for (TableCopy copy : copies) {
      copy.runWithoutTriggers(() -> insertValidRows(copy));
    }
  }

  /**
   * An index build reads the rows that its own transaction has deleted, but a rewrite omits them.
   */
  private void discardDeletedRows(TableCopy copy) throws SQLException {
    String script =
        "ALTER TABLE %1$s ADD rowship_rewrite float8 DEFAULT random(); ALTER TABLE %1$s DROP rowship_rewrite"
            .formatted(copy.readCurrentTable().name());
    copy.runWithoutTriggers(() -> ApplicationSettings.executeScript(connection, script));
  }

  private void insertValidRows(TableCopy copy) throws SQLException {
    Sql.execute(
        connection,
        "ALTER TABLE %s ADD row_number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY"
            .formatted(copy.getName()));
    long rowCount = Sql.queryLong(connection, "SELECT count(*) FROM " + copy.getName());
    String insert = copy.buildInsert();
    List<Long> rejected = new ArrayList<>();
    ApplicationSettings.runUpdate(
        connection,
        unused -> {
          for (long first = 1; first <= rowCount; first += BATCH_ROW_COUNT) {
            insertRange(insert, first, Math.min(rowCount, first + BATCH_ROW_COUNT - 1), rejected);
          }
        });
    keysByTableId.putAll(
        copy.readCurrentTable().id(),
        Sql.query(
            connection,
            "SELECT key_image FROM " + copy.getName() + " WHERE row_number = ANY (?)",
            row -> row.getBytes(1),
            (Object) Longs.toArray(rejected)));
  }

  /** Bisects a range of row numbers that fails. A collision is an eviction, and no rejection. */
  private void insertRange(String insert, long first, long last, List<Long> rejected)
      throws SQLException {
    String statement = "%s WHERE row_number BETWEEN %s AND %s".formatted(insert, first, last);
    try {
      RelaxedChecks.runRelaxing(connection, () -> Sql.execute(connection, statement));
    } catch (SQLException e) {
      if (!isViolation(e)) {
        throw e;
      } else if (first < last) {
        long middle = (first + last) / 2;
        insertRange(insert, first, middle, rejected);
        insertRange(insert, middle + 1, last, rejected);
      } else if (!ShadowConstraints.isCollision(e)) {
        rejected.add(first);
      }
    }
  }

  private List<Change> readRows(String filter) throws SQLException {
    List<Change> rows = new ArrayList<>();
    for (int tableId : keysByTableId.keySet()) {
      SchemaVersion schemaVersion = TableReader.readTable(connection, tableId).schemaVersion();
      String query =
          "SELECT %s FROM %s t WHERE %s IN (SELECT unnest(?::bytea[])) AND %s"
              .formatted(
                  StoredChanges.getRowStampRecord(schemaVersion),
                  schemaVersion.tableName(),
                  schemaVersion.getKeyImage("t"),
                  filter);
      rows.addAll(
          Sql.query(
              connection,
              query,
              StoredChanges::readChange,
              (Object) keysByTableId.get(tableId).toArray(byte[][]::new)));
    }
    return rows;
  }
}
