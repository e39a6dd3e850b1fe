package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.coordination.adoption.StagedRowRemoval;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.catalog.WriteRefusal;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.StoredChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a table the rows that it had at the head office when it was removed. An office that was
 * restored to before the removal may get the missing changes in a snapshot, which lacks that table.
 * The migration has a digest of the rows, so any office's unchanged plain table can supply them.
 */
public final class RemovedRows {
  /** It does not depend on the order of the rows. */
  private static final String DIGEST =
      "SELECT concat(count(*), ':', sum(('x' || left(md5(%s || %s), 16))::bit(64)::int8)) FROM %s t";

  private static final String PAGE =
      """
      SELECT key, row_values, row_number FROM (
        SELECT *, sum(length(key) + length(row_values)) OVER (ORDER BY row_number) - length(key) - length(row_values) AS preceding_bytes
        FROM (SELECT * FROM rowship.removed_row WHERE table_id = ? AND row_number > ? ORDER BY row_number LIMIT 2000) t) t
      WHERE preceding_bytes < ? ORDER BY row_number
      """;

  /**
   * The changes that the head office lacked stay, as they do at an office that was not restored.
   */
  private static final String DELETE_KNOWN_ROWS =
      """
      DELETE FROM %1$s t WHERE NOT (%2$s);
      DELETE FROM rowship.removed_row WHERE table_id = %3$s AND key IN (
        SELECT %4$s FROM %1$s t UNION ALL SELECT t.key FROM %5$s t WHERE %6$s)
      """;

  private static final Logger LOG = LoggerFactory.getLogger(RemovedRows.class);

  private RemovedRows() {}

  /**
   * Returns the digest of each of {@code tables} by its ID, blocks their writers, and creates their
   * {@link FinalCopies}.
   */
  static Map<Integer, String> lockAndDigest(Connection connection, List<Table> tables)
      throws SQLException {
    Map<Integer, String> digests = new HashMap<>();
    for (Table table : tables) {
      Sql.execute(connection, "LOCK TABLE " + table.name() + " IN SHARE MODE");
      digests.put(table.id(), computeDigest(connection, table.schemaVersion()));
      FinalCopies.createCopy(connection, table.schemaVersion());
    }
    return digests;
  }

  static String computeDigest(Connection connection, SchemaVersion table) throws SQLException {
    return Sql.queryString(
        connection,
        DIGEST.formatted(table.getKeyImage("t"), table.getValuesImage("t"), table.tableName()));
  }

  /** Returns whether {@code rowship.removed_row} has the rows that {@code migration} expects. */
  static boolean areRowsReceived(Connection connection, Migration migration, int tableId)
      throws SQLException {
    String rows = "(SELECT * FROM rowship.removed_row WHERE table_id = " + tableId + ")";
    return Sql.queryString(connection, DIGEST.formatted("key", "row_values", rows))
        .equals(migration.findRemovedDigest(tableId));
  }

  /** Returns the tables that may lack changes from before the pending {@code migration}. */
  static List<Table> findOutdatedTables(
      Connection connection, Migration migration, VersionVector applied) throws SQLException {
    List<Table> tables = new ArrayList<>();
    if (!applied.containsAll(migration.headVersionVector())) {
      for (Table table :
          migration.change().findRemovedTables(connection, CatalogReader.readCatalog(connection))) {
        if (!computeDigest(connection, table.schemaVersion())
            .equals(migration.findRemovedDigest(table.id()))) {
          tables.add(table);
        }
      }
    }
    return tables;
  }

  /** Corrects the outdated {@code table} in the migration's transaction, or records it as stale. */
  static void replaceRows(Connection connection, Migration migration, Table table)
      throws SQLException {
    if (!areRowsReceived(connection, migration, table.id())
        || !tryReplaceRows(connection, migration.headVersionVector(), table)) {
      recordStaleTable(connection, table.name());
    }
  }

  /**
   * After a {@link TableDrain}, all offices have the same rows, so those that are set aside are
   * only logged. They return to the table after an immediate removal, and at a new office, for
   * which the table has always been local.
   */
  static void removeStagedRows(
      Connection connection, Catalog catalog, Table table, int version, boolean isForced)
      throws SQLException {
    boolean restoresRows =
        isForced
            || !LocalState.hasHadRows(connection)
            || !WriteRefusal.readTableNames(connection).contains(table.name());
    long rowCount =
        new StagedRowRemoval(connection, table, version).removeRows(catalog, restoresRows);
    if (rowCount > 0) {
      LOG.warn(
          "{} rows of the removed table {} were set aside; they are kept in rowship.discarded_value",
          rowCount,
          table.name());
    }
  }

  static void recordStaleTable(Connection connection, String name) throws SQLException {
    Sql.update(
        connection, "INSERT INTO rowship.stale_table VALUES (?) ON CONFLICT DO NOTHING", name);
  }

  /** Describes each stale table that is still a local table. */
  public static List<String> describeStaleTables(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        """
        SELECT format('its table %s lacks changes from before ''table remove'' or ''partition expire''; copy it from another office or a backup, and run DELETE FROM rowship.stale_table as a superuser', table_name)
        FROM rowship.stale_table WHERE to_regclass(table_name) NOT IN (SELECT relation FROM rowship.replicated_table) ORDER BY 1
        """);
  }

  /** Returns false if a constraint refuses one of the rows. */
  private static boolean tryReplaceRows(Connection connection, VersionVector known, Table table)
      throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    String deletion =
        DELETE_KNOWN_ROWS.formatted(
            table.name(),
            StoredChanges.getUnknownCondition(known, "t._origin", "t._origin_counter"),
            table.id(),
            schemaVersion.getKeyImage("t"),
            new TombstoneTable(schemaVersion).getSubquery(),
            StoredChanges.getUnknownCondition(known, "t.origin", "t.counter"));
    Savepoint start = connection.setSavepoint();
    try {
      TableCopy.runWithoutTriggers(
          connection,
          table.id(),
          () -> {
            Sql.execute(connection, deletion);
            ApplicationSettings.runUpdate(connection, unused -> insertRows(connection, table));
          });
      return true;
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, "2[23].*")) {
        throw e;
      }
      LOG.warn("{} refuses a row from before its removal: {}", table.name(), e.getMessage());
      connection.rollback(start);
      return false;
    }
  }

  private static void insertRows(Connection connection, Table table) throws SQLException {
    RowStore store = new RowStore(connection, table.schemaVersion());
    Stamp stamp = new Stamp(ChangeId.NONE, 0, 0, 0, 0);
    for (long[] lastRowNumber = {0}; ; ) {
      List<Change> page =
          Sql.query(
              connection,
              PAGE,
              row -> {
                lastRowNumber[0] = row.getLong(3);
                return new Change(
                    new RowKey(table.id(), row.getBytes(1)),
                    table.schemaVersion().id(),
                    row.getBytes(2),
                    stamp,
                    ChangeId.NONE);
              },
              table.id(),
              lastRowNumber[0],
              BlockCodec.TARGET_BYTES);
      if (page.isEmpty()) {
        return;
      }
      store.appendRows(page, change -> new Arrival(0, 0));
    }
  }
}
