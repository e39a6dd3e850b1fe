package org.rowship.operations.conflict;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a resolution does to one row.
 *
 * @param action {@code insert}, {@code update} or {@code delete}
 * @param columns those whose values change, in text form and truncated if they are long
 */
public record RowEffect(String table, String rowKey, String action, List<Column> columns) {

  /** A value is null for SQL NULL, and if the row does not exist. */
  public record Column(String name, @Nullable String before, @Nullable String after) {}
}
