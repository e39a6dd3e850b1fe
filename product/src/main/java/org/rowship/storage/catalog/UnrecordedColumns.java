package org.rowship.storage.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowImage;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/**
 * Derives the {@link DiscardedColumns} of a migration that ran before format 3, which recorded
 * none. The types come from the changes' row images. A column whose name is stored nowhere is named
 * after its index in the image.
 */
final class UnrecordedColumns {
  private final List<StoredMigration> migrations;

  /** The fields of {@code rowship.migration.encoded} that this class needs. */
  private record StoredMigration(
      int version,
      int id,
      StoredChange change,
      List<SchemaVersionStep> steps,
      @JsonProperty("head_knowledge") VersionVector headVersionVector) {}

  private record StoredChange(List<String> removedTables) {}

  UnrecordedColumns(Connection connection) throws SQLException {
    migrations =
        Sql.query(
            connection,
            "SELECT encoded FROM rowship.migration ORDER BY version DESC",
            row -> Json.decode(row.getBytes(1), StoredMigration.class));
  }

  /**
   * {@code changes} have the schema version before {@code step}. {@code table} is null if it was
   * removed later.
   */
  DiscardedColumns describeDrop(
      SchemaVersionStep step, @Nullable Table table, List<Change> changes) {
    List<Column> valueColumns = inferValueColumns("_kept_", changes);
    Iterator<String> droppedNames = step.droppedColumns().iterator();
    for (int index = 0; index < valueColumns.size(); index++) {
      int sourceIndex = index;
      if (step.sources().stream().noneMatch(source -> source.index() == sourceIndex)) {
        valueColumns.set(
            index, createColumn(droppedNames.next(), valueColumns.get(index).wireType()));
      }
    }
    StoredMigration migration =
        migrations.stream()
            .filter(
                other ->
                    other.steps().stream()
                        .anyMatch(
                            stored -> stored.fromSchemaVersionId() == step.fromSchemaVersionId()))
            .findFirst()
            .orElse(null);
    return describeColumns(
        migration,
        table == null ? describeRemoval(changes).tableName() : table.name(),
        table == null ? inferKeyColumns(changes) : table.schemaVersion().keyColumns(),
        valueColumns,
        step.droppedColumns());
  }

  /** {@code changes} have the last schema version of a removed table. */
  DiscardedColumns describeRemoval(List<Change> changes) {
    int tableId = changes.get(0).key().tableId();
    for (StoredMigration migration : migrations) {
      for (String configuredName : migration.change().removedTables()) {
        for (String name : List.of(configuredName, "public." + configuredName)) {
          if (wasAddedAs(tableId, name)) {
            return describeColumns(
                migration,
                name,
                inferKeyColumns(changes),
                inferValueColumns("column_", changes),
                null);
          }
        }
      }
    }
    return describeColumns(
        null,
        "table ID " + tableId,
        inferKeyColumns(changes),
        inferValueColumns("column_", changes),
        null);
  }

  private boolean wasAddedAs(int tableId, String name) {
    return Stream.concat(Stream.of(0), migrations.stream().map(StoredMigration::id))
        .anyMatch(migrationId -> TableInstaller.computeTableId(name, migrationId) == tableId);
  }

  /** {@code migration} is null if it is not identified, as after a rename of the removed table. */
  private static DiscardedColumns describeColumns(
      @Nullable StoredMigration migration,
      String tableName,
      List<Column> keyColumns,
      List<Column> valueColumns,
      @Nullable List<String> droppedNames) {
    return new DiscardedColumns(
        migration == null ? 0 : migration.version(),
        tableName,
        keyColumns,
        valueColumns,
        droppedNames,
        migration == null ? VersionVector.EMPTY : migration.headVersionVector());
  }

  static List<Column> inferKeyColumns(List<Change> changes) {
    return inferColumns("key_", changes.stream().map(change -> change.key().image()).toList());
  }

  static List<Column> inferValueColumns(String namePrefix, List<Change> changes) {
    return inferColumns(
        namePrefix, changes.stream().map(Change::values).filter(Objects::nonNull).toList());
  }

  /** An image has text as {@code bytea}, so such a column is text unless a value cannot be. */
  private static List<Column> inferColumns(String namePrefix, List<byte[]> images) {
    List<Column> columns = new ArrayList<>();
    for (byte[] image : images) {
      int offset = RowImage.FIRST_COLUMN_OFFSET;
      for (int index = 0; index < RowImage.getColumnCount(image); index++) {
        WireType type = WireType.forTypeOid(RowImage.getTypeOid(image, offset));
        if (type == WireType.BYTEA && isText(SchemaVersionStep.readValue(image, offset))) {
          type = WireType.TEXT;
        }
        if (index == columns.size()) {
          columns.add(createColumn(namePrefix + (index + 1), type));
        } else if (type == WireType.BYTEA) {
          columns.set(index, createColumn(columns.get(index).name(), type));
        }
        offset = RowImage.getNextOffset(image, offset);
      }
    }
    return columns;
  }

  private static boolean isText(byte @Nullable [] value) {
    return value == null || (Utf8.isWellFormed(value) && !Bytes.contains(value, (byte) 0));
  }

  static Column createColumn(String name, WireType type) {
    return new Column(name, type.getSqlName(), type.getSqlName(), type.getSqlName(), type);
  }
}
