package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.store.StoredChanges;

/**
 * Brings what Rowship stores about a table, above all its conflict log, into the next schema
 * version.
 */
final class StoredSchemaVersions {
  private static final String RENAME =
      """
      WITH target AS (SELECT ?::int AS id, ?::jsonb AS names, ?::text[] AS dropped), renamed AS (
        UPDATE rowship.replicated_table SET restore_actions = rowship.rename_keys(restore_actions - dropped, names)
        FROM target WHERE table_id = id), violations AS (
        UPDATE rowship.violation SET row_key = rowship.rename_keys(row_key, names), colliders = '[]',
          losing_row = rowship.rename_keys(losing_row::jsonb, names), exact_values = rowship.rename_keys(exact_values::jsonb, names)
        FROM target WHERE table_id = id)
      UPDATE rowship.conflict_entry SET row_key = rowship.rename_keys(row_key, names),
        losing_row = rowship.rename_keys(losing_row::jsonb, names), exact_values = rowship.rename_keys(exact_values::jsonb, names)
      FROM target WHERE table_id = id
      """;

  private StoredSchemaVersions() {}

  static void convertStoredState(
      Connection connection, SchemaVersionStep step, SchemaVersion schemaVersion, int version)
      throws SQLException {
    // A dropped column keeps its value under a name that no later column has.
    Map<String, String> newNames = new HashMap<>(step.renamedColumns());
    step.droppedColumns()
        .forEach(name -> newNames.put(name, name + " (dropped by migration " + version + ")"));
    if (!newNames.isEmpty()) {
      Sql.update(
          connection,
          RENAME,
          step.tableId(),
          Json.encodeText(newNames),
          step.droppedColumns().toArray(String[]::new));
    }
    for (String logName : List.of("rowship.conflict_entry", "rowship.violation")) {
      convertLosers(connection, logName, step);
      for (int index = 0; index < step.sources().size(); index++) {
        if (step.sources().get(index).index() < 0) {
          addValue(connection, logName, schemaVersion, schemaVersion.valueColumns().get(index));
        }
      }
    }
  }

  /** Gives the losers the constant that the table's rows have in an added column. */
  private static void addValue(
      Connection connection, String logName, SchemaVersion schemaVersion, Column column)
      throws SQLException {
    String constant =
        Sql.queryOne(
            connection,
            "SELECT coalesce(first_default, 'NULL') FROM rowship.migration_column JOIN pg_attribute ON (attrelid, attnum) = (relation, column_number) WHERE relation = ?::regclass AND attname = ?",
            row -> "(" + row.getString(1) + ")::" + column.declaredType(),
            schemaVersion.tableName(),
            column.name());
    Sql.execute(
        connection,
        """
        UPDATE %1$s SET losing_row = losing_row::jsonb || jsonb_build_object(%2$s, %3$s),
          exact_values = coalesce(exact_values::jsonb, '{}') || jsonb_build_object(%2$s, %4$s)
        WHERE table_id = %5$d AND losing_row IS NOT NULL
        """
            .formatted(
                logName,
                Sql.quoteLiteral(column.name()),
                column.toJsonInput(constant),
                column.toText(constant),
                schemaVersion.tableId()));
  }

  /** Fetches one row at a time, since each can be as large as the row limit. */
  private static void convertLosers(Connection connection, String logName, SchemaVersionStep step)
      throws SQLException {
    Sql.execute(
        connection,
        "DECLARE losers CURSOR FOR SELECT %s FROM %s t WHERE table_id = %d FOR UPDATE"
            .formatted(StoredChanges.LOSER_RECORD, logName, step.tableId()));
    for (List<Change> losers = fetchLoser(connection);
        !losers.isEmpty();
        losers = fetchLoser(connection)) {
      Sql.update(
          connection,
          "UPDATE %s SET shape_id = ?, row_values = ? WHERE CURRENT OF losers".formatted(logName),
          step.toSchemaVersionId(),
          step.convertChange(losers.get(0)).values());
    }
    Sql.execute(connection, "CLOSE losers");
  }

  private static List<Change> fetchLoser(Connection connection) throws SQLException {
    return Sql.query(connection, "FETCH losers", StoredChanges::readChange);
  }
}
