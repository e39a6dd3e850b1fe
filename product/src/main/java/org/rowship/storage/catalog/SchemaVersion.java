package org.rowship.storage.catalog;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.topology.TableWriters;

/**
 * One version of a replicated table's columns. Value columns are ordered by name, so their physical
 * order may differ between offices.
 *
 * @param tableName quoted and qualified
 */
public record SchemaVersion(
    int id, int tableId, String tableName, List<Column> keyColumns, List<Column> valueColumns) {

  /**
   * Creates a schema version with the ID that each office derives from the same columns, writers
   * and migration.
   */
  public static SchemaVersion create(
      int tableId,
      int migrationId,
      String tableName,
      List<Column> keyColumns,
      List<Column> valueColumns,
      TableWriters writers) {
    String description =
        Stream.of(keyColumns, valueColumns)
            .map(
                columns ->
                    columns.stream()
                        .map(column -> column.getQuotedName() + column.declaredType())
                        .toList())
            .toList()
            .toString();
    return new SchemaVersion(
        computeId(tableId + " " + migrationId + description + (writers.admitsAll() ? "" : writers)),
        tableId,
        tableName,
        keyColumns,
        valueColumns);
  }

  /** Returns a positive ID for a table's qualified name or a schema version's description. */
  public static int computeId(String text) {
    return Math.max(
        Change.MIGRATION_TABLE_ID + 1,
        Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asInt() >>> 1);
  }

  /** Returns the same columns in the shadow table {@code shadowName}. */
  public SchemaVersion toShadow(String shadowName) {
    return new SchemaVersion(id, tableId, shadowName, keyColumns, valueColumns);
  }

  /** Returns the schema of the table's tombstones and conflict entries. A shadow has its own. */
  public String getSideSchema() {
    return tableName.startsWith("rowship_shadow.") ? "rowship_shadow" : "rowship";
  }

  public List<Column> getColumns() {
    return Stream.concat(keyColumns.stream(), valueColumns.stream()).toList();
  }

  public String[] getKeyNames() {
    return keyColumns.stream().map(Column::name).toArray(String[]::new);
  }

  /** See {@link Column#joinColumns}. */
  public String joinKeyColumns(String format, String separator) {
    return Column.joinColumns(keyColumns, format, separator);
  }

  /** Returns the condition that the aliases {@code t} and {@code row} have the same key. */
  public String getKeyMatch(String row) {
    return joinKeyColumns("t.%1$s = " + row + ".%1$s", " AND ");
  }

  /** Returns SQL for the key of {@code row} as a row image. */
  public String getKeyImage(String row) {
    return getImage(keyColumns, row);
  }

  /** Returns SQL for the other columns of {@code row} as a row image. */
  public String getValuesImage(String row) {

    return getImage(valueColumns, row);
  }

  private static String getImage(List<Column> columns, String row) {
    return columns.stream()
        .map(column -> column.toWire(row))
        .collect(Collectors.joining(", ", "record_send(ROW(", "))"));
  }
}
