package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.DdlGuard;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;

/**
 * Compares a table before and after a script. It refuses each difference that could not be
 * reproduced on a change that an offline office saves in the earlier schema version.
 */
final class StepPlanner {
  private final Connection connection;
  private final TableDefinition before;
  private final TableDefinition after;
  private final String script;

  StepPlanner(Connection connection, TableDefinition before, TableDefinition after, String script) {
    this.connection = connection;
    this.before = before;
    this.after = after;
    this.script = script;
  }

  void checkStructure() throws SQLException {
    List<String> identities =
        after.invariants().stream().map(TableDefinition.Invariant::identity).toList();
    for (TableDefinition.Invariant invariant : before.invariants()) {
      boolean isNeeded =
          invariant.typeOid() == 0
              || after.invariants().stream()
                  .anyMatch(other -> other.typeOid() == invariant.typeOid());
      if (isNeeded && !identities.contains(invariant.identity())) {
        throw createRefusal(
            "it changes or drops "
                + invariant.description()
                + ", which offline offices may still use");
      }
    }
  }

  void checkConversions() {
    if (!before.fileNodes().equals(after.fileNodes())
        && TypeConversions.hasComputedConversion(script)) {
      throw createRefusal(
          "USING would not be applied to the changes of offline offices; widen the type without it, or only cast the column to its new type");
    }
  }

  /** Refuses an attached partition with rows, which no other office would get. */
  void checkNewPartitions() throws SQLException {
    for (String member : DdlGuard.getTableTree(connection, after.table().name())) {
      if (Sql.queryBoolean(
          connection,
          "SELECT ?::regclass::int8 <> ALL (?::int8[]) AND EXISTS (TABLE ONLY " + member + ")",
          member,
          before.memberOids())) {
        throw createRefusal(
            "the new partition " + member + " has rows; insert them after the migration");
      }
    }
  }

  /** Refuses a constraint that a row which an offline office has already saved could violate. */
  void checkConstraints() {
    for (TableDefinition.Constraint constraint : after.constraints()) {
      String name = before.findName(constraint.columnNumber());
      // An earlier change has a constant in each new column that is not generated.
      if (name == null && constraint.columnNumber() > 0 && !constraint.hasGeneratedColumn()) {
        continue;
      }
      // Widening a column rebuilds its constraints with other expressions.
      boolean isRetyped =
          name != null
              && after.columns().values().stream()
                  .anyMatch(
                      column ->
                          column.number() == constraint.columnNumber()
                              && !column.type().equals(before.getColumn(name).type()));
      if (before.constraints().stream()
          .noneMatch(
              earlier ->
                  constraint.functionDigests().containsAll(earlier.functionDigests())
                      && (earlier.identity().equals(constraint.identity())
                          || (isRetyped
                              && earlier.description().equals(constraint.description()))))) {
        throw createRefusal(
            "a row that an offline office has saved could violate "
                + constraint.description()
                + " and would become a conflict; pass --allow-constraints if no application writes such rows");
      }
    }
  }

  /**
   * Returns whether a replicated column was added, dropped, renamed or given another type, or the
   * writers have changed.
   */
  boolean changesSchemaVersion() {
    return !describeColumns(before).equals(describeColumns(after))
        || !before.table().writers().equals(after.table().writers());
  }

  /**
   * Returns the conversion to {@code schemaVersion}, which has the columns after the script. {@code
   * replayed} is null at the head office, and otherwise supplies the values of added columns.
   */
  SchemaVersionStep planStep(
      SchemaVersion schemaVersion, @Nullable ExpiredKeys expiredKeys, @Nullable Migration replayed)
      throws SQLException {
    SchemaVersion earlier = before.table().schemaVersion();
    Map<String, String> renamedColumns = new TreeMap<>();
    List<String> droppedColumns = new ArrayList<>();
    for (Column column : earlier.getColumns()) {
      String name = after.findName(before.getColumn(column.name()).number());
      if (name == null) {
        droppedColumns.add(column.name());
        continue;
      }
      checkType(
          column,
          schemaVersion.getColumns().stream()
              .filter(other -> other.name().equals(name))
              .findFirst()
              .orElseThrow());
      if (!name.equals(column.name())) {
        renamedColumns.put(column.name(), name);
      }
    }
    List<String> earlierNames = earlier.valueColumns().stream().map(Column::name).toList();
    List<SchemaVersionStep.Source> sources = new ArrayList<>();
    for (Column column : schemaVersion.valueColumns()) {
      TableDefinition.Attribute attribute = after.getColumn(column.name());
      String name = before.findName(attribute.number());
      if (name != null && !earlierNames.contains(name)) {
        throw createRefusal(
            "changes in the earlier schema version have no value for the generated column " + name);
      }
      sources.add(
          name == null
              ? new SchemaVersionStep.Source(
                  -1,
                  replayed == null
                      ? AddedColumns.evaluateDefault(connection, before, after, column, script)
                      : replayed.findConstant(schemaVersion.tableId(), sources.size()),
                  column.getImageType(),
                  0)
              : new SchemaVersionStep.Source(
                  earlierNames.indexOf(name),
                  null,
                  column.getImageType(),
                  Math.max(0, attribute.type().getScale())));
    }
    return new SchemaVersionStep(
        schemaVersion.tableId(),
        earlier.id(),
        schemaVersion.id(),
        sources,
        renamedColumns,
        droppedColumns,
        expiredKeys);
  }

  private void checkType(Column earlier, Column column) {
    ColumnType earlierType = before.getColumn(earlier.name()).type();
    ColumnType type = after.getColumn(column.name()).type();
    boolean changesKeyImage =
        before.table().schemaVersion().keyColumns().contains(earlier)
            && (earlier.wireType() != column.wireType()
                || earlierType.getScale() != type.getScale()
                || (type.baseName().equals("numeric") && type.modifier() < 0));
    if (changesKeyImage || !earlierType.canWidenTo(type)) {
      throw createRefusal(
          "changing %s from %s to %s is not a supported widening; add a column, backfill it, and drop the old one later"
              .formatted(column.name(), earlier.declaredType(), column.declaredType()));
    }
  }

  private static List<List<Object>> describeColumns(TableDefinition definition) {
    return definition.table().schemaVersion().getColumns().stream()
        .map(column -> List.<Object>of(column, definition.getColumn(column.name()).number()))
        .toList();
  }

  private IllegalArgumentException createRefusal(String cause) {
    return createRefusal(before, cause);
  }

  static IllegalArgumentException createRefusal(TableDefinition before, String cause) {
    return new IllegalArgumentException(
        "the migration is refused for " + before.table().name() + ": " + cause);
  }
}
