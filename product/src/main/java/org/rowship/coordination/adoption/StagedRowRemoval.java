package org.rowship.coordination.adoption;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowJson;
import org.rowship.storage.store.RowStore;

/**
 * Handles the rows that are set aside when their table stops being replicated. Each row that the
 * table does not get and does not have goes to {@code rowship.adopted_value}, see {@link
 * DroppedValues}.
 */
public final class StagedRowRemoval {
  private static final String INSERT_VALUES =
      """
      INSERT INTO rowship.adopted_value SELECT %s, %s, %s, row_key, coalesce(row_values::jsonb, 'null'), edited_at
      FROM (SELECT %s, edited_at FROM %s) e (row_key, row_values, exact_values, edited_at)
      """;

  private final Connection connection;
  private final Table table;
  private final int version;
  private long loggedRowCount;

  /** {@code version} is that of the migration which removes {@code table}. */
  public StagedRowRemoval(Connection connection, Table table, int version) {
    this.connection = connection;
    this.table = table;
    this.version = version;
  }

  /**
   * Returns the count of logged rows.
   *
   * @param restoresRows whether the table gets each row whose key is unused and that it accepts
   */
  public long removeRows(Catalog catalog, boolean restoresRows) throws SQLException {
    for (List<Change> page = StagedRows.readPage(connection, 0, table.id());
        !page.isEmpty();
        page =
            StagedRows.readPage(connection, page.get(page.size() - 1).id().counter(), table.id())) {
      List<Change> extraRows = new ArrayList<>();
      List<Change> loggedRows = new ArrayList<>();
      for (StagedRows.Comparison row : StagedRows.compareRows(connection, catalog, page)) {
        if (restoresRows && row.outcome() == StagedRows.Outcome.EXTRA) {
          extraRows.add(row.change());
        } else if (row.outcome() != StagedRows.Outcome.EQUAL) {
          loggedRows.add(row.change());
        }
      }
      if (!extraRows.isEmpty()) {
        Sql.execute(connection, "SET LOCAL session_replication_role = replica");
        insertRows(extraRows, loggedRows);
        Sql.execute(connection, "SET LOCAL session_replication_role = DEFAULT");
      }
      logRows(loggedRows);
    }
    return loggedRowCount;
  }

  /** Adds each of {@code rows} that a key or a constraint rejects to {@code rejectedRows}. */
  private void insertRows(List<Change> rows, List<Change> rejectedRows) throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      ApplicationSettings.runUpdate(
          connection,
          unused ->
              rejectedRows.addAll(
                  new RowStore(() -> connection, table)
                      .insertRows(rows, change -> new Arrival(0, 0))));
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, "2[23].*")) {
        throw e;
      }
      connection.rollback(start);
      if (rows.size() == 1) {
        rejectedRows.addAll(rows);
      } else {
        insertRows(rows.subList(0, rows.size() / 2), rejectedRows);
        insertRows(rows.subList(rows.size() / 2, rows.size()), rejectedRows);
      }
    }
    connection.releaseSavepoint(start);
  }

  private void logRows(List<Change> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    ChangeRelation relation =
        ChangeRelation.ofRows(table.schemaVersion(), rows)
            .withStamp()
            .withBytes("row_values", Change::values);
    loggedRowCount +=
        Sql.update(
            connection,
            INSERT_VALUES.formatted(
                version,
                table.id(),
                Sql.quoteLiteral(table.name()),
                new RowJson(table.schemaVersion()).toSelectList(),
                relation.toSql()),
            relation.getParameters());
  }
}
