package org.rowship.coordination.adoption;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.StoredHeads;
import org.rowship.storage.store.VisibleVersionVector;

/** Sets an office's rows aside in {@code rowship.adopted_row}, inside the caller's transaction. */
public final class RowStaging {
  private static final String INSERT =
      "INSERT INTO rowship.adopted_row (origin, edited_at, token_holder, table_id, shape_id, key, row_values) SELECT ";

  /** Bounds the memory of the keys. */
  private static final int MAX_LOOKUP_COUNT = 20_000;

  private static final SecureRandom RANDOM = new SecureRandom();

  private RowStaging() {}

  /** Moves all rows of the replicated tables. */
  public static void moveAllRows(Connection connection) throws SQLException {
    long origin = createOrigin(connection);
    for (Table table : readTables(connection)) {
      copyRows(connection, origin, table.schemaVersion());
    }
    deleteRows(connection);
  }

  /** Moves all rows of {@code table}, and returns the origin of the copies. */
  public static long moveRows(Connection connection, Table table) throws SQLException {
    long origin = createOrigin(connection);
    copyRows(connection, origin, table.schemaVersion());
    deleteRows(connection, List.of(table));
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    return origin;
  }

  /**
   * Copies the rows and tombstones that this office wrote, except {@code delivered}. Returns their
   * count.
   */
  public static long copyUndeliveredRows(Connection connection, VersionVector delivered)
      throws SQLException {
    long origin = createOrigin(connection);
    int officeId = ChangeId.getOfficeId(origin);
    VersionVector own = delivered.filterOffice(officeId);
    long rowCount = 0;
    for (Table table : readTables(connection)) {
      rowCount +=
          Sql.update(
              connection,
              INSERT
                  + "?, edited_at, token_holder, table_id, shape_id, key, row_values FROM %s WHERE t.origin >> 48 = ? AND %s"
                      .formatted(
                          StoredHeads.getRelation(table.schemaVersion()),
                          StoredChanges.getUnknownCondition(own, "t.origin", "t.counter")),
              origin,
              officeId);
    }
    return rowCount;
  }

  /**
   * Copies the rows, tombstones and losers that have one of {@code ids}, and the unapplied changes
   * among them. With {@code includesReplaced}, it copies the applied ones from the log too. Returns
   * the origin of the copies.
   */
  public static long copyUnprovenRows(
      Connection connection, VersionVector ids, boolean includesReplaced) throws SQLException {
    // The lock excludes migrations, which could change the columns between the statements below.
    Sql.execute(connection, "LOCK TABLE rowship.migration_column IN ACCESS SHARE MODE");
    // It is read first, so that a change that is applied during the scan is not missed.
    VersionVector unapplied = ids.subtract(VisibleVersionVector.readVersionVector(connection));
    long origin = createOrigin(connection);
    Catalog catalog = CatalogReader.readCatalog(connection);
    List<Change> keys = readLoggedKeys(connection, catalog, ids);
    for (Table table : catalog.getUserTables()) {
      copyUnprovenHeads(connection, origin, table.schemaVersion(), ids, keys);
    }
    ReceivedRowStaging.copyUnprovenChanges(connection, origin, includesReplaced ? ids : unapplied);
    return origin;
  }

  /** Returns each key of {@code ids} once, or null if the log lacks some or they are too many. */
  private static @Nullable List<Change> readLoggedKeys(
      Connection connection, Catalog catalog, VersionVector ids) throws SQLException {
    if (ids.getCount() > MAX_LOOKUP_COUNT
        || !VersionVectorStore.LOG_START.read(connection).intersect(ids).isEmpty()
        // A repair can have delivered another history's row, whose key the log lacks.
        || ComparisonRequests.hasRepairedRows(connection)) {
      return null;
    }
    Map<RowKey, Change> keys = new HashMap<>();
    VersionVector found =
        LoggedChanges.forEachBlock(
            connection,
            ids.countByOffice().keySet(),
            ids::intersect,
            block ->
                catalog
                    .upgradeChanges(block)
                    .forEach(
                        change ->
                            keys.putIfAbsent(
                                change.key(),
                                Change.ofKey(change.key(), change.schemaVersionId()))));
    return found.containsAll(ids) ? List.copyOf(keys.values()) : null;
  }

  /** Scans the table if {@code keys} is null. */
  private static void copyUnprovenHeads(
      Connection connection,
      long origin,
      SchemaVersion table,
      VersionVector ids,
      @Nullable List<Change> keys)
      throws SQLException {
    String source = StoredHeads.getRelation(table);
    Object[] parameters = {};
    if (keys != null) {
      ChangeRelation relation =
          ChangeRelation.ofKeys(
                  table, keys.stream().filter(key -> key.schemaVersionId() == table.id()).toList())
              .withRowKey();
      source = relation.toSql() + ", " + StoredHeads.getLookup(table);
      parameters = relation.getParameters();
    }
    Sql.update(
        connection,
        """
        INSERT INTO rowship.adopted_row (origin, edited_at, token_holder, table_id, shape_id, key, row_values, unproven_origin, unproven_counter)
        SELECT %s, t.edited_at, t.token_holder, t.table_id, t.shape_id, t.key, t.row_values, t.origin, t.counter FROM %s
        WHERE EXISTS (SELECT FROM %s WHERE k.origin = t.origin AND k.counters @> t.counter)
        """
            .formatted(origin, source, StoredChanges.getCounterRelation(ids)),
        parameters);
  }

  /** Returns whether rows of one of the qualified {@code tableNames} are set aside. */
  public static boolean hasRows(Connection connection, List<String> tableNames)
      throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.adopted_row WHERE table_id IN (SELECT table_id FROM rowship.replicated_table WHERE relation::text = ANY (?)))",
        (Object) tableNames.toArray(String[]::new));
  }

  /** Blocks the applications until the transaction ends. */
  public static void lockTables(Connection connection) throws SQLException {
    for (Table table : readTables(connection)) {
      Sql.execute(connection, "LOCK TABLE " + table.name());
    }
  }

  /** Empties the replicated tables without capture, cascades or foreign key checks. */
  public static void deleteRows(Connection connection) throws SQLException {
    deleteRows(connection, readTables(connection));
  }

  private static void deleteRows(Connection connection, List<Table> tables) throws SQLException {
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
    for (Table table : tables) {
      InternalWrite.REMOVAL.runMarked(
          connection, () -> Sql.execute(connection, "DELETE FROM " + table.name()));
    }
  }

  private static void copyRows(Connection connection, long origin, SchemaVersion schemaVersion)
      throws SQLException {
    Sql.update(
        connection,
        INSERT
            + "?, t._edited_at, t._token_holder, ?, ?, %s, %s FROM %s t"
                .formatted(
                    schemaVersion.getKeyImage("t"),
                    schemaVersion.getValuesImage("t"),
                    schemaVersion.tableName()),
        origin,
        schemaVersion.tableId(),
        schemaVersion.id());
  }

  /** Adopted rows get an origin of their own, which no trigger uses. */
  static long createOrigin(Connection connection) throws SQLException {
    long origin = LocalState.readOrigin(connection);
    return origin ^ RANDOM.nextLong(1, 1L << ChangeId.INCARNATION_BITS);
  }

  private static List<Table> readTables(Connection connection) throws SQLException {
    return CatalogReader.readCatalog(connection).getUserTables();
  }
}
