package org.rowship.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.config.Json;
import org.rowship.core.change.Change;
import org.rowship.database.Sql;

/** The shapes that migrations have replaced. Offline offices can still send changes in them. */
public final class ShapeHistory {
  private final Map<Integer, ShapeStep> stepsByShapeId = new HashMap<>();
  private final Set<Integer> removedShapeIds = new HashSet<>();

  ShapeHistory(Connection connection) throws SQLException {
    Sql.forEachRow(
        connection,
        "SELECT shape_id, step FROM rowship.earlier_shape",
        row -> {
          byte[] step = row.getBytes(2);
          if (step == null) {
            removedShapeIds.add(row.getInt(1));
          } else {
            stepsByShapeId.put(row.getInt(1), Json.decode(step, ShapeStep.class));
          }
        });
  }

  public static void recordStep(Connection connection, ShapeStep step) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.earlier_shape VALUES (?, ?)",
        step.fromShapeId(),
        Json.encode(step));
  }

  static void recordRemoval(Connection connection, Shape shape) throws SQLException {
    Sql.update(connection, "INSERT INTO rowship.earlier_shape VALUES (?, NULL)", shape.id());
  }

  boolean isEmpty() {
    return stepsByShapeId.isEmpty() && removedShapeIds.isEmpty();
  }

  /** Returns the change in the newest shape that is known, or null if its table was removed. */
  @Nullable Change upgradeChange(Change change) {
    Change upgraded = change;
    for (ShapeStep step = stepsByShapeId.get(change.shapeId());
        step != null;
        step = stepsByShapeId.get(step.toShapeId())) {
      upgraded = step.convertChange(upgraded);
    }
    return removedShapeIds.contains(upgraded.shapeId()) ? null : upgraded;
  }
}
