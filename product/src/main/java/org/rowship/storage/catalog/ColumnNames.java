package org.rowship.storage.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.WireType;

/**
 * Describes a schema version to an office that does not have it. The types come from the row
 * images, so that no text of the describing office becomes SQL except as a quoted name.
 *
 * @param keyNames in the order of the key image
 * @param valueNames in the order of the value image
 * @param binaryNames the {@code bytea} columns, which an image does not distinguish from text
 */
public record ColumnNames(
    String tableName, List<String> keyNames, List<String> valueNames, Set<String> binaryNames) {
  /** Its columns are named after their indexes. */
  public static final ColumnNames UNKNOWN = new ColumnNames("", List.of(), List.of(), Set.of());

  private static final Pattern QUALIFIED_NAME = Pattern.compile("(\\w+\\.|\")[^\\x00]+");
  private static final Pattern COLUMN_NAME = Pattern.compile("[^\\x00]{1,63}");

  /** Throws {@link NullPointerException} for a decoded message that lacks a field. */
  public ColumnNames {
    Objects.requireNonNull(tableName);
    keyNames = List.copyOf(keyNames);
    valueNames = List.copyOf(valueNames);
    binaryNames = Set.copyOf(binaryNames);
  }

  static ColumnNames of(String tableName, List<Column> keyColumns, List<Column> valueColumns) {
    return new ColumnNames(
        tableName,
        keyColumns.stream().map(Column::name).toList(),
        valueColumns.stream().map(Column::name).toList(),
        Stream.concat(keyColumns.stream(), valueColumns.stream())
            .filter(column -> column.wireType() == WireType.BYTEA)
            .map(Column::name)
            .collect(Collectors.toSet()));
  }

  /** Returns the columns that precede {@code step}, under their names after it. */
  ColumnNames revertStep(SchemaVersionStep step) {
    if (step.sources().size() != valueNames.size() || !step.droppedColumns().isEmpty()) {
      return UNKNOWN;
    }
    TreeMap<Integer, String> namesByIndex = new TreeMap<>();
    for (int index = 0; index < valueNames.size(); index++) {
      namesByIndex.put(step.sources().get(index).index(), valueNames.get(index));
    }
    return new ColumnNames(
        tableName, keyNames, List.copyOf(namesByIndex.tailMap(0).values()), binaryNames);
  }

  /** Returns the columns of {@code changes}, which have one table and schema version. */
  public DiscardedColumns describeChanges(List<Change> changes) {
    return new DiscardedColumns(
        0,
        QUALIFIED_NAME.matcher(tableName).matches()
            ? tableName
            : "table ID " + changes.get(0).key().tableId(),
        renameColumns(UnrecordedColumns.inferKeyColumns(changes), keyNames),
        renameColumns(UnrecordedColumns.inferValueColumns("column_", changes), valueNames),
        null,
        VersionVector.EMPTY);
  }

  private List<Column> renameColumns(List<Column> inferred, List<String> names) {
    if (names.size() != inferred.size() || !names.stream().allMatch(ColumnNames::isValidName)) {
      return inferred;
    }
    List<Column> columns = new ArrayList<>();
    for (String name : names) {
      WireType type = inferred.get(columns.size()).wireType();
      boolean isBinary = type == WireType.TEXT && binaryNames.contains(name);
      columns.add(UnrecordedColumns.createColumn(name, isBinary ? WireType.BYTEA : type));
    }
    return columns;
  }

  private static boolean isValidName(String name) {
    return COLUMN_NAME.matcher(name).matches() && !StampColumns.NAMES.contains(name);
  }
}
