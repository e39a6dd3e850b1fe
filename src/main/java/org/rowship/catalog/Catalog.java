package org.rowship.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;

/** The replicated tables at one moment. */
public final class Catalog {
  private static final String UNDEFINED_OBJECT = "42704";

  private final long version;
  private final ImmutableMap<Integer, Table> tablesById;
  private final ImmutableMap<Integer, Shape> shapesById;

  Catalog(long version, List<Table> tables) {
    this.version = version;
    tablesById = Maps.uniqueIndex(tables, Table::id);
    shapesById = Maps.uniqueIndex(tables.stream().map(Table::shape).toList(), Shape::id);
  }

  /** Returns the row count of {@code rowship.catalog_change} before the tables were read. */
  public long getVersion() {
    return version;
  }

  public Collection<Table> getTables() {
    return tablesById.values();
  }

  public boolean observesEachChange() {
    return getTables().stream().anyMatch(Table::observesEachChange);
  }

  public Table getTable(int tableId) throws SQLException {
    Table table = tablesById.get(tableId);
    if (table == null) {
      throw new SQLException(
          "a change is for table ID " + tableId + ", which this office does not replicate",
          UNDEFINED_OBJECT);
    }
    return table;
  }

  public Shape getShape(int tableId, int shapeId) throws SQLException {
    Shape shape = shapesById.get(shapeId);
    if (shape == null || shape.tableId() != tableId) {
      throw new SQLException(
          "a change of "
              + getTable(tableId).name()
              + " has other column names or types than this office's table",
          UNDEFINED_OBJECT);
    }
    return shape;
  }
}
