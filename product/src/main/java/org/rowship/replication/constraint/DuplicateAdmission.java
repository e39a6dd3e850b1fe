package org.rowship.replication.constraint;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.WinnerReader;

/**
 * Puts rows back into a table that has gained unique or exclusion constraints without them. Rows
 * that collide are evicted by the same rule as at an office that had the constraints first.
 */
public final class DuplicateAdmission {
  private static final String STAGED_ROWS = "pg_temp.staged_row";
  private static final String ALL_ROWS = "pg_temp.admitted_row";
  private static final int PAGE_ROW_COUNT = 10_000;

  private static final String DROP_NOT_NULLS =
      "SELECT format('ALTER TABLE %s ALTER %I DROP NOT NULL', attrelid::regclass, attname) FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND attnotnull";

  private static final String WRITABLE_COLUMNS =
      "SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''";

  private final Connection connection;
  private final TableConstraints table;
  private final SchemaVersion schemaVersion;

  public DuplicateAdmission(Connection connection, Table table) throws SQLException {
    this.connection = connection;
    this.table = ConstraintReader.readTable(connection, table);
    schemaVersion = table.schemaVersion();
  }

  /** Returns whether an insert in the replica role can store duplicates without an error. */
  public boolean hasDeferrableIndex() {
    return table.hasDeferrableIndex();
  }

  /**
   * Needs a transaction in the replica role that has locked the table.
   *
   * @param insertBuilder returns the statement that inserts the rows into the table that it is
   *     given
   * @return the keys of the rows that it has evicted, which can include rows of the table
   */
  public List<RowKey> insertRows(UnaryOperator<String> insertBuilder) throws SQLException {
    Sql.execute(
        connection,
        """
        CREATE TEMP TABLE %1$s (LIKE %2$s INCLUDING GENERATED); CREATE INDEX ON %1$s (%4$s);
        CREATE TEMP VIEW %3$s AS SELECT tableoid, ctid, * FROM %1$s UNION ALL SELECT tableoid, ctid, * FROM %2$s"""
            .formatted(
                STAGED_ROWS,
                schemaVersion.tableName(),
                ALL_ROWS,
                schemaVersion.joinKeyColumns("%1$s", ", ")));
    Sql.executeGenerated(connection, DROP_NOT_NULLS, STAGED_ROWS);
    String columns = Sql.queryString(connection, WRITABLE_COLUMNS, STAGED_ROWS);
    ApplicationSettings.runUpdate(
        connection,
        unused -> {
          Sql.execute(connection, insertBuilder.apply(STAGED_ROWS) + "; ANALYZE " + STAGED_ROWS);
          Sql.update(
              connection,
              "CREATE TEMP TABLE colliding_row AS SELECT ctid AS row_id FROM (%s) c WHERE tableoid = '%s'::regclass"
                  .formatted(
                      String.join(" UNION ", ShadowConstraints.getColliderQueries(table, ALL_ROWS)),
                      STAGED_ROWS));
        });
    RelaxedChecks.runRelaxing(
        connection,
        () ->
            ApplicationSettings.executeScript(
                connection,
                "INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM %3$s t WHERE NOT EXISTS (SELECT FROM pg_temp.colliding_row c WHERE c.row_id = t.ctid)"
                    .formatted(schemaVersion.tableName(), columns, STAGED_ROWS)));
    List<RowKey> evictedKeys = new ArrayList<>();
    if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE pg_temp.colliding_row)")) {
      Set<RowKey> earlierKeys = readEvictedKeys();
      ApplicationSettings.runUpdate(connection, unused -> evictColliders());
      evictedKeys.addAll(Sets.difference(readEvictedKeys(), earlierKeys));
    }
    Sql.execute(
        connection,
        "DROP VIEW %s; DROP TABLE %s, pg_temp.colliding_row".formatted(ALL_ROWS, STAGED_ROWS));
    return evictedKeys;
  }

  /**
   * Evicts the table's rows with {@code keys}. The {@link ConstraintMonitor} reports them. Needs a
   * transaction like that of {@link #insertRows}.
   */
  public void evictRows(List<RowKey> keys) throws SQLException {
    Evictor evictor = new Evictor(connection, table, DependencyVector.EMPTY);
    RowStore rows = new RowStore(connection, schemaVersion);
    for (List<RowKey> page : Lists.partition(keys, PAGE_ROW_COUNT)) {
      List<Change> changes =
          page.stream().map(key -> Change.ofKey(key, schemaVersion.id())).toList();
      ApplicationSettings.runUpdate(
          connection, unused -> evictor.evictRows(rows.readStamps(changes, false)));
    }
  }

  private Set<RowKey> readEvictedKeys() throws SQLException {
    Set<RowKey> keys = new HashSet<>();
    new ViolationStore(connection, schemaVersion, ViolationStore.EVICTION)
        .forEachPage(
            ViolationStore.Scope.ADDED,
            page -> page.forEach(entry -> keys.add(entry.change().key())));
    return keys;
  }

  /** Evicts each colliding row, and then returns those that no row of a higher rank blocks. */
  private void evictColliders() throws SQLException {
    Evictor evictor = new Evictor(connection, table, DependencyVector.EMPTY);
    WinnerReader reader = new WinnerReader(connection, schemaVersion.toShadow(STAGED_ROWS));
    for (List<Change> page = takePage(); !page.isEmpty(); page = takePage()) {
      reader.forEachRowGroup(
          page,
          group ->
              evictor.storeEvicted(
                  group.rows().stream().map(row -> row.withBase(ChangeId.NONE)).toList()));
    }
    evictor.settleEvictions(ViolationStore.Scope.NEW, VersionVector.EMPTY);
  }

  /** Returns the keys and stamps of some colliding rows that it has not returned before. */
  private List<Change> takePage() throws SQLException {
    return Sql.query(
        connection,
        """
        WITH page AS (DELETE FROM pg_temp.colliding_row WHERE ctid = ANY (ARRAY(SELECT ctid FROM pg_temp.colliding_row LIMIT %s)) RETURNING row_id)
        SELECT %s FROM %s t WHERE t.ctid = ANY (ARRAY(TABLE page))"""
            .formatted(PAGE_ROW_COUNT, StoredChanges.getRowStampRecord(schemaVersion), STAGED_ROWS),
        StoredChanges::readChange);
  }
}
