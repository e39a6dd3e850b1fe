package org.rowship.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A replicated table.
 *
 * @param observesEachChange whether it has a trigger that fires for applied changes
 * @param estimatedRowCount from the planner's statistics when the catalog was read
 */
public record Table(
    Shape shape,
    boolean token,
    @Nullable String tokenCondition,
    boolean observesEachChange,
    long estimatedRowCount) {
  public int id() {
    return shape.tableId();
  }

  /** Returns whether this is one of Rowship's own replicated tables. */
  public boolean isInternal() {
    return name().startsWith("rowship.");
  }

  /** Returns the quoted, qualified name. */
  public String name() {
    return shape.tableName();
  }
}
