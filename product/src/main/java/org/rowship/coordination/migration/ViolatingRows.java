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
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.StoredChanges;

/**
 * Finds the rows that block a migration. It runs the script on emptied tables and inserts the rows
 * again, so that PostgreSQL judges each kind of constraint, and then rolls back.
 */
public final class ViolatingRows {
  private static final int BATCH_ROW_COUNT = 4096;

  /** The blocked migration's own attempts take the same locks. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** The replica role skips foreign key checks, so this returns a condition for each new key. */
  private static final String ORPHAN_CONDITIONS =
      """
      SELECT format('%s AND NOT EXISTS (SELECT FROM %s p WHERE %s)',
        format(CASE confmatchtype WHEN 'f' THEN 'num_nonnulls(%s) > 0' ELSE 'num_nulls(%s) = 0' END, string_agg(format('t.%I', a.attname), ', ')),
        confrelid::regclass, string_agg(format('p.%I%s OPERATOR(%s.%s) t.%I%s', p.attname, rowship.format_operand_cast(oprleft, p.atttypid),
          oprnamespace::regnamespace, oprname, a.attname, rowship.format_operand_cast(oprright, a.atttypid)), ' AND '))
      FROM pg_constraint k, unnest(conkey, confkey, conpfeqop) n (own, referenced, operator_id), pg_attribute a, pg_attribute p, pg_operator o
      WHERE conrelid = ?::regclass AND contype = 'f' AND convalidated AND conparentid = 0 AND k.oid::text <> ALL (?)
        AND (a.attrelid, a.attnum) = (conrelid, own) AND (p.attrelid, p.attnum) = (confrelid, referenced) AND o.oid = operator_id
      GROUP BY k.oid
      """;

  /** The replica role skips deferrable constraints too, so each new one gets an immediate copy. */
  private static final String IMMEDIATE_CONSTRAINTS =
      """
      SELECT format('ALTER TABLE %s ADD %s', conrelid::regclass, regexp_replace(pg_get_constraintdef(oid), ' DEFERRABLE( INITIALLY DEFERRED)?$', ''))
      FROM pg_constraint WHERE conrelid IN (SELECT rowship.get_table_tree(?::regclass))
        AND contype IN ('u', 'x') AND condeferrable AND conparentid = 0 AND oid::text <> ALL (?)
      """;

  private final Connection connection;
  private final ListMultimap<Integer, byte[]> keysByTableId = ArrayListMultimap.create();

  private ViolatingRows(Connection connection) {
    this.connection = connection;
  }

  /**
   * Returns the rows that block the next migration, without their values, or none if no rows do. Of
   * rows that collide, the one that the head office had stays, or else the oldest. {@code
   * connection} must be in auto-commit mode. The violating tables are locked while their rows are
   * copied twice.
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
      finder.findKeys(
          catalog,
          version == 0 ? null : migration,
          "ORDER BY (%s) IS TRUE, t._edited_at".formatted(isUnseen));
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

  private void findKeys(Catalog catalog, @Nullable Migration migration, String orderClause)
      throws SQLException {
    String script = migration == null ? "" : migration.change().script();
    Sql.execute(connection, "SET LOCAL rowship.keeps_validation = on");
    List<TableCopy> copies =
        TableCopy.runOnEmptiedTables(
            connection,
            catalog,
            orderClause,
            migration == null ? List.of() : AlteredTables.predictIds(connection, script),
            currentCopies -> {
              if (migration != null && !script.isEmpty()) {
                ConstraintNames.prepareNames(connection, catalog, migration);
                ScriptRunner.runScript(connection, migration.change(), currentCopies);
              }
            });
    for (TableCopy copy : copies) {
      copy.runWithoutTriggers(() -> insertValidRows(copy));
    }
    // A removed orphan can be the parent of other rows.
    for (int keyCount = -1; keyCount < keysByTableId.size(); ) {
      keyCount = keysByTableId.size();
      for (TableCopy copy : copies) {
        copy.runWithoutTriggers(() -> removeOrphans(copy));
      }
    }
  }

  private void insertValidRows(TableCopy copy) throws SQLException {
    Sql.executeGenerated(
        connection, IMMEDIATE_CONSTRAINTS, copy.readCurrentTable().name(), copy.getConstraintIds());
    Sql.execute(connection, "CREATE INDEX ON " + copy.getName() + " (row_number)");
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

  /** Bisects a range of row numbers that fails. */
  private void insertRange(String insert, long first, long last, List<Long> rejected)
      throws SQLException {
    try {
      Sql.execute(
          connection,
          "SAVEPOINT batch; %s WHERE row_number BETWEEN %s AND %s; RELEASE batch"
              .formatted(insert, first, last));
    } catch (SQLException e) {
      if (!isViolation(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO batch; RELEASE batch");
      if (first == last) {
        rejected.add(first);
      } else {
        long middle = (first + last) / 2;
        insertRange(insert, first, middle, rejected);
        insertRange(insert, middle + 1, last, rejected);
      }
    }
  }

  private void removeOrphans(TableCopy copy) throws SQLException {
    Table table = copy.readCurrentTable();
    for (String orphanCondition :
        Sql.queryStrings(connection, ORPHAN_CONDITIONS, table.name(), copy.getConstraintIds())) {
      String delete =
          "DELETE FROM %s t WHERE %s RETURNING %s"
              .formatted(table.name(), orphanCondition, table.schemaVersion().getKeyImage("t"));
      List<byte[]> keys = Sql.query(connection, delete, row -> row.getBytes(1));
      keysByTableId.putAll(table.id(), keys);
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
