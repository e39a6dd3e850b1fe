package org.rowship.storage.store;

import java.util.ArrayList;
import java.util.List;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * SQL that turns the key and value columns of a {@link ChangeRelation} into the JSON of the
 * conflict log.
 */
public final class RowJson {
  /** The columns of the conflict log that {@link #toSelectList} has values for. */
  public static final String COLUMNS = "row_key, losing_row, exact_values";

  private final List<String> keys = new ArrayList<>();
  private final List<String> jsonValues = new ArrayList<>();
  private final List<String> exactValues = new ArrayList<>();

  private final boolean isKeyInTimeZone;

  public RowJson(SchemaVersion schemaVersion) {
    isKeyInTimeZone =
        schemaVersion.keyColumns().stream()
            .map(Column::baseType)
            .anyMatch(type -> type.contains("timestamptz") || type.contains("tstz"));
    int keyCount = schemaVersion.keyColumns().size();
    for (Column column : schemaVersion.getColumns()) {
      int index = jsonValues.size();
      String value = index < keyCount ? "u.k" + index : "u.v" + (index - keyCount);
      String alias = " AS " + column.getQuotedName();
      if (index < keyCount) {
        keys.add(column.wireToJsonInput(value) + alias);
      }
      jsonValues.add(column.wireToJsonInput(value) + alias);
      if (!column.isExactInJson()) {
        exactValues.add(column.toText(value) + alias);
      }
    }
  }

  public String toKey() {
    return "(SELECT %s(k.*) FROM (SELECT %s) k)"
        .formatted(
            isKeyInTimeZone ? "rowship.convert_to_jsonb_in_utc" : "to_jsonb",
            String.join(", ", keys));
  }

  /** The relation also needs the column {@code row_values}. */
  public String toSelectList() {
    return String.join(", ", toKey(), toJsonObject(jsonValues), toJsonObject(exactValues));
  }

  /** Returns SQL that is null for a delete, and if {@code selectItems} is empty. */
  private static String toJsonObject(List<String> selectItems) {
    return selectItems.isEmpty()
        ? "NULL::json"
        : "CASE WHEN u.row_values IS NOT NULL THEN (SELECT row_to_json(j.*) FROM (SELECT %s) j) END"
            .formatted(String.join(", ", selectItems));
  }
}
