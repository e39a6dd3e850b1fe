package org.rowship.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rowship.catalog.Column;
import org.rowship.catalog.Shape;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.Loser;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.database.Sql;
import org.rowship.database.WireType;

/**
 * Set-based statements on the losers and the missing bases of rows. A missing base is passed as a
 * change of which only the key, the ID and the version are set.
 */
public final class ConflictStore {
  private static final String ID_MATCH =
      ChangeRelation.KEY_MATCH + " AND t.origin = u.origin AND t.counter = u.counter";

  private final Connection connection;

  public ConflictStore(Connection connection) {
    this.connection = connection;
  }

  public static Change createMissingBase(RowKey key, int shapeId, ChangeId id, long version) {
    return new Change(key, shapeId, null, new Stamp(id, version, 0, 0, 0), ChangeId.NONE);
  }

  /** Returns the losers that are heads, for the keys of {@code changes}. */
  public List<Loser> readHeads(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    return Sql.query(
        connection,
        "SELECT "
            + StoredChanges.LOSER_RECORD
            + ", t.is_reported FROM "
            + relation.toLookupSql("rowship.conflict_entry", "t.is_head"),
        row -> new Loser(StoredChanges.readChange(row), row.getBoolean(2)),
        relation.getParameters());
  }

  public List<Change> readMissingBases(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    return Sql.query(
        connection,
        "SELECT u.n, t.origin, t.counter, t.version FROM "
            + relation.toLookupSql("rowship.missing_base", "true"),
        row -> {
          Change change = changes.get(row.getInt(1));
          return createMissingBase(
              change.key(),
              change.shapeId(),
              new ChangeId(row.getLong(2), row.getLong(3)),
              row.getLong(4));
        },
        relation.getParameters());
  }

  public void insertMissingBases(List<Change> bases) throws SQLException {
    if (!bases.isEmpty()) {
      ChangeRelation relation = new ChangeRelation(bases).withRowKey().withStamp();
      Sql.update(
          connection,
          "INSERT INTO rowship.missing_base SELECT origin, counter, version, table_id, key FROM "
              + relation.toSql(),
          relation.getParameters());
    }
  }

  public void deleteMissingBases(List<Change> bases) throws SQLException {
    updateById(bases, "DELETE FROM rowship.missing_base t USING ");
  }

  public void deleteEntries(List<Change> losers) throws SQLException {
    updateById(losers, "DELETE FROM rowship.conflict_entry t USING ");
  }

  public void markReported(List<Change> losers) throws SQLException {
    updateById(losers, "UPDATE rowship.conflict_entry t SET is_reported = true FROM ");
  }

  public void markSuperseded(List<Change> losers) throws SQLException {
    updateById(losers, "UPDATE rowship.conflict_entry t SET is_head = false FROM ");
  }

  /** Logs losers of one shape, unless they are logged already. */
  public void insertEntries(Shape shape, List<Change> losers, boolean isHead, boolean isReported)
      throws SQLException {
    insertEntries(
        "rowship.conflict_entry",
        shape,
        losers,
        Map.of("is_head", String.valueOf(isHead), "is_reported", String.valueOf(isReported)));
  }

  /**
   * Logs changes in a table like {@code rowship.conflict_entry}, with SQL for its other columns.
   */
  public void insertEntries(
      String logName, Shape shape, List<Change> losers, Map<String, String> otherColumns)
      throws SQLException {
    ChangeRelation relation =
        new ChangeRelation(losers)
            .withRowKey()
            .withStamp()
            .withNumber("shape_id", WireType.INT4, Change::shapeId)
            .withBytes("row_values", Change::values)
            .withKeyColumns(shape.keyColumns())
            .withValueColumns(shape.valueColumns());
    List<String> keys = selectTyped(shape.keyColumns(), "u.k");
    List<String> columns = new ArrayList<>(keys);
    columns.addAll(selectTyped(shape.valueColumns(), "u.v"));
    String exactValues =
        shape.getColumns().stream()
            .filter(column -> !column.isExactInJson())
            .map(
                column ->
                    column.toText("r." + column.getQuotedName()) + " AS " + column.getQuotedName())
            .collect(Collectors.joining(", "));
    Sql.update(
        connection,
        """
        INSERT INTO %8$s (%1$s, table_id, key, shape_id, row_values, %2$s, row_key, losing_row, exact_values)
        SELECT %1$s, table_id, key, shape_id, row_values, %3$s, (SELECT to_jsonb(k.*) FROM (SELECT %4$s) k),
          CASE WHEN row_values IS NOT NULL THEN (SELECT to_jsonb(j.*) FROM (SELECT %9$s FROM (SELECT %5$s) r) j) END,
          CASE WHEN row_values IS NOT NULL THEN (SELECT to_jsonb(x.*) FROM (SELECT %6$s FROM (SELECT %5$s) r) x) END
        FROM %7$s ON CONFLICT DO NOTHING
        """
            .formatted(
                ChangeRelation.STAMP,
                String.join(", ", otherColumns.keySet()),
                String.join(", ", otherColumns.values()),
                String.join(", ", keys),
                String.join(", ", columns),
                exactValues,
                relation.toSql(),
                logName,
                shape.getColumns().stream()
                    .map(
                        column ->
                            column.toJsonInput("r." + column.getQuotedName())
                                + " AS "
                                + column.getQuotedName())
                    .collect(Collectors.joining(", "))),
        relation.getParameters());
  }

  private static List<String> selectTyped(List<Column> columns, String prefix) {
    List<String> items = new ArrayList<>();
    for (Column column : columns) {
      items.add(column.fromWire(prefix + items.size()) + " AS " + column.getQuotedName());
    }
    return items;
  }

  private void updateById(List<Change> changes, String statementStart) throws SQLException {
    if (!changes.isEmpty()) {
      ChangeRelation relation = new ChangeRelation(changes).withRowKey().withId();
      Sql.update(
          connection, statementStart + relation.toSql() + ID_MATCH, relation.getParameters());
    }
  }
}
