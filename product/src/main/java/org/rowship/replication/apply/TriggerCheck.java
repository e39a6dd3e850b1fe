package org.rowship.replication.apply;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.WinnerReader;

/** A trigger that fires for applied changes can store another row than the origin has. */
public final class TriggerCheck {
  /** The counters only grow within a transaction, and stay 0 if {@code track_counts} is off. */
  private static final String WRITE_COUNT =
      """
      SELECT sum(pg_stat_get_xact_tuples_inserted(relid) + pg_stat_get_xact_tuples_updated(relid) + pg_stat_get_xact_tuples_deleted(relid))
      FROM unnest(?::text[]::regclass[]) relation, LATERAL (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation)) r (relid)
      """;

  private final ApplyTransaction transaction;
  private final List<Change> changes;
  private final List<Table> tables = new ArrayList<>();
  private long expectedWriteCount;

  TriggerCheck(ApplyTransaction transaction, List<Change> changes) {
    this.transaction = transaction;
    this.changes = changes;
  }

  /** Records that a statement is about to write {@code rowCount} of the changes. */
  void expectWrites(int rowCount) throws SQLException {
    if (tables.isEmpty() && rowCount > 0) {
      for (SchemaVersion schemaVersion : transaction.groupBySchemaVersion(changes).keySet()) {
        tables.add(transaction.getCatalog().getTable(schemaVersion.tableId()));
      }
      expectedWriteCount = readWriteCount();
    }
    expectedWriteCount += rowCount;
  }

  /** Reads the rows back, unless only AFTER triggers ran and none of them wrote to these tables. */
  void finishCheck() throws SQLException {
    if (!tables.isEmpty()
        && (tables.stream().anyMatch(table -> table.writeTraits().hasEarlyTrigger())
            || readWriteCount() != expectedWriteCount)) {
      checkUnmodified(transaction, Lists.transform(RowEdit.groupByRow(changes), RowEdit::getLast));
    }
  }

  private long readWriteCount() throws SQLException {
    return Sql.queryLong(
        transaction.getConnection(),
        WRITE_COUNT,
        (Object) tables.stream().map(Table::name).toArray(String[]::new));
  }

  /** Fails if a table holds one of the applied {@code changes} with other values or another key. */
  public static void checkUnmodified(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(changes).entrySet()) {
      SchemaVersion schemaVersion = group.getKey();
      new WinnerReader(transaction.getConnection(), schemaVersion)
          .forEachRowGroup(
              group.getValue(), stored -> checkGroup(transaction, schemaVersion, stored));
    }
  }

  private static void checkGroup(
      ApplyTransaction transaction, SchemaVersion schemaVersion, WinnerReader.Group stored)
      throws SQLException {
    // The text form of a value such as a regconfig depends on the session that printed it.
    List<Change> suspects = findOtherImages(schemaVersion, stored.keys(), stored.rows());
    if (!suspects.isEmpty()
        && !transaction.getRowStore(schemaVersion).findDifferentRows(suspects).isEmpty()) {
      throw createException("a row", schemaVersion);
    }
    // Whichever change wins, its key has a row or a tombstone, unless a trigger moved the row.
    List<Change> absent = FastPath.excludeKeys(stored.keys(), stored.rows());
    List<Change> moved =
        FastPath.excludeKeys(
            absent, transaction.getTombstoneStore(schemaVersion).readStamps(absent));
    if (!moved.isEmpty()) {
      throw createKeyException(schemaVersion, moved.get(0).key());
    }
  }

  /** Returns the {@code changes} whose stored {@code rows} have their IDs, but other bytes. */
  private static List<Change> findOtherImages(
      SchemaVersion schemaVersion, List<Change> changes, List<Change> rows) throws SQLException {
    ListMultimap<RowKey, Change> changesByKey = ArrayListMultimap.create();
    Set<ChangeId> ids = new HashSet<>();
    List<Change> suspects = new ArrayList<>();
    for (Change change : changes) {
      changesByKey.put(change.key(), change);
      ids.add(change.id());
    }
    for (Change stored : rows) {
      if (ids.contains(stored.id())) {
        Change change =
            changesByKey.get(stored.key()).stream()
                .filter(candidate -> candidate.id().equals(stored.id()))
                .findFirst()
                .orElseThrow(() -> createKeyException(schemaVersion, stored.key()));
        if (!Arrays.equals(stored.values(), change.values())) {
          suspects.add(change);
        }
      }
    }
    return suspects;
  }

  private static SQLException createKeyException(SchemaVersion schemaVersion, RowKey key) {
    return createException("the primary key of row " + key, schemaVersion);
  }

  private static SQLException createException(String subject, SchemaVersion schemaVersion) {
    return new SQLException(
        "an ENABLE ALWAYS or ENABLE REPLICA trigger modified %s of %s while it was applied; make it an ordinary trigger"
            .formatted(subject, schemaVersion.tableName()));
  }
}
