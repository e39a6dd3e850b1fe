package org.rowship.storage.catalog;

import com.google.common.base.Suppliers;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/**
 * The schema versions that migrations have replaced. Offline offices can still send changes in
 * them.
 */
public final class SchemaVersionHistory {
  private final Map<Integer, SchemaVersionStep> stepsBySchemaVersionId = new HashMap<>();
  private final Set<Integer> removedSchemaVersionIds = new HashSet<>();
  private final Map<Integer, Supplier<DiscardedColumns>> discardedBySchemaVersionId =
      new HashMap<>();
  private final Map<Integer, ExpiredKeys> expiredKeysByTableId = new HashMap<>();

  SchemaVersionHistory(Connection connection) throws SQLException {
    Sql.forEachRow(
        connection,
        // An upgrade reads the catalog before it adds the column discarded_columns.
        "SELECT shape_id, step, (to_jsonb(s) ->> 'discarded_columns')::bytea FROM rowship.earlier_shape s",
        row -> {
          byte[] discarded = row.getBytes(3);
          if (discarded != null) {
            discardedBySchemaVersionId.put(
                row.getInt(1),
                Suppliers.memoize(() -> Json.decode(discarded, DiscardedColumns.class)));
          }
          byte[] step = row.getBytes(2);
          if (step == null) {
            removedSchemaVersionIds.add(row.getInt(1));
          } else {
            stepsBySchemaVersionId.put(row.getInt(1), Json.decode(step, SchemaVersionStep.class));
          }
        });
    for (SchemaVersionStep step : stepsBySchemaVersionId.values()) {
      if (step.expiredKeys() != null) {
        expiredKeysByTableId.merge(step.tableId(), step.expiredKeys(), ExpiredKeys::union);
      }
    }
  }

  public static void recordStep(Connection connection, SchemaVersionStep step) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.earlier_shape VALUES (?, ?)",
        step.fromSchemaVersionId(),
        Json.encode(step));
  }

  /** The table's ID also covers a schema version that only another office had. */
  static void recordRemoval(Connection connection, SchemaVersion schemaVersion)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.earlier_shape VALUES (?, NULL), (?, NULL)",
        schemaVersion.id(),
        schemaVersion.tableId());
  }

  /** The step or the removal of {@code schemaVersionId} must already be recorded. */
  public static void recordDiscardedColumns(
      Connection connection, int schemaVersionId, DiscardedColumns columns) throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.earlier_shape SET discarded_columns = ? WHERE shape_id = ?",
        Json.encode(columns),
        schemaVersionId);
  }

  public static @Nullable DiscardedColumns findDiscardedColumns(
      Connection connection, int schemaVersionId) throws SQLException {
    return Sql.queryFirst(
            connection,
            "SELECT discarded_columns FROM rowship.earlier_shape WHERE shape_id = ? AND discarded_columns IS NOT NULL",
            row -> Json.decode(row.getBytes(1), DiscardedColumns.class),
            schemaVersionId)
        .orElse(null);
  }

  /** See {@link Catalog#groupByDiscardedColumns}. */
  Map<DiscardedColumns, List<Change>> groupByDiscardedColumns(
      Supplier<Connection> connection, Catalog catalog, List<Change> changes) throws SQLException {
    if (isEmpty()) {
      return Map.of();
    }
    Map<Integer, List<Change>> groups = new HashMap<>();
    for (Change received : changes) {
      for (Change change = received; change != null; ) {
        int id = change.schemaVersionId();
        SchemaVersionStep step = stepsBySchemaVersionId.get(id);
        boolean expires = step != null && step.expiresKey(change.key());
        boolean discardsValues =
            step == null
                ? removedSchemaVersionIds.contains(id)
                : expires || !step.droppedColumns().isEmpty();
        if (discardsValues && !change.isNeverEdited()) {
          groups.computeIfAbsent(id, unused -> new ArrayList<>()).add(change);
        }
        change = step == null || expires ? null : step.convertChange(change);
      }
    }
    Map<DiscardedColumns, List<Change>> changesByColumns = new HashMap<>();
    for (List<Change> group : groups.values()) {
      DiscardedColumns discarded = findDiscardedColumns(connection, catalog, group);
      group.removeIf(change -> discarded.headVersionVector().contains(change.id()));
      if (!group.isEmpty()
          && (discarded.droppedNames() == null || !discarded.valueColumns().isEmpty())) {
        changesByColumns.put(discarded, group);
      }
    }
    return changesByColumns;
  }

  private DiscardedColumns findDiscardedColumns(
      Supplier<Connection> connection, Catalog catalog, List<Change> group) throws SQLException {
    int id = group.get(0).schemaVersionId();
    Supplier<DiscardedColumns> recorded = discardedBySchemaVersionId.get(id);
    if (recorded != null) {
      return recorded.get();
    }
    UnrecordedColumns unrecorded = new UnrecordedColumns(connection.get());
    SchemaVersionStep step = stepsBySchemaVersionId.get(id);
    return step == null
        ? unrecorded.describeRemoval(group)
        : unrecorded.describeDrop(step, catalog.findTable(step.tableId()), group);
  }

  /** See {@link Catalog#getColumnNames}. */
  ColumnNames getColumnNames(int schemaVersionId, Map<Integer, SchemaVersion> currentVersions) {
    SchemaVersion current = currentVersions.get(schemaVersionId);
    Supplier<DiscardedColumns> recorded = discardedBySchemaVersionId.get(schemaVersionId);
    SchemaVersionStep step = stepsBySchemaVersionId.get(schemaVersionId);
    if (current != null) {
      return ColumnNames.of(current.tableName(), current.keyColumns(), current.valueColumns());
    } else if (recorded != null) {
      DiscardedColumns columns = recorded.get();
      return ColumnNames.of(columns.tableName(), columns.keyColumns(), columns.valueColumns());
    }
    return step == null
        ? ColumnNames.UNKNOWN
        : getColumnNames(step.toSchemaVersionId(), currentVersions).revertStep(step);
  }

  boolean contains(int schemaVersionId) {
    return stepsBySchemaVersionId.containsKey(schemaVersionId)
        || removedSchemaVersionIds.contains(schemaVersionId);
  }

  boolean isExpired(RowKey key) {
    ExpiredKeys keys =
        expiredKeysByTableId.isEmpty() ? null : expiredKeysByTableId.get(key.tableId());
    return keys != null && keys.containsKey(key);
  }

  boolean isEmpty() {
    return stepsBySchemaVersionId.isEmpty() && removedSchemaVersionIds.isEmpty();
  }

  /**
   * Returns the change in the newest schema version that is known, or null if its table was
   * removed.
   */
  @Nullable Change upgradeChange(Change change) {
    Change upgraded = change;
    for (SchemaVersionStep step = stepsBySchemaVersionId.get(change.schemaVersionId());
        step != null;
        step = stepsBySchemaVersionId.get(step.toSchemaVersionId())) {
      upgraded = step.convertChange(upgraded);
    }
    return removedSchemaVersionIds.contains(upgraded.schemaVersionId())
            || removedSchemaVersionIds.contains(change.key().tableId())
        ? null
        : upgraded;
  }
}
