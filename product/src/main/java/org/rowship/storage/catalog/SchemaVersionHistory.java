package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/**
 * The schema versions that migrations have replaced. Offline offices can still send changes in
 * them.
 */
public final class SchemaVersionHistory {
  private final Map<Integer, SchemaVersionStep> stepsBySchemaVersionId = new HashMap<>();
  private final Set<Integer> removedSchemaVersionIds = new HashSet<>();

  SchemaVersionHistory(Connection connection) throws SQLException {
    Sql.forEachRow(
        connection,
        "SELECT shape_id, step FROM rowship.earlier_shape",
        row -> {
          byte[] step = row.getBytes(2);
          if (step == null) {
            removedSchemaVersionIds.add(row.getInt(1));
          } else {
            stepsBySchemaVersionId.put(row.getInt(1), Json.decode(step, SchemaVersionStep.class));
          }
        });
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
