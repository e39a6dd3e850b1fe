package org.rowship.coordination.migration;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowJson;
import org.rowship.storage.store.StoredChanges;

/**
 * Brings what Rowship stores about a table, above all its conflict log, into the next schema
 * version. A loser becomes what it would be if it had arrived after the migration.
 */
final class StoredSchemaVersions {
  private static final String RENAME =
      """
      WITH target AS (SELECT ?::int AS id, ?::jsonb AS names, ?::text[] AS dropped), renamed AS (
        UPDATE rowship.replicated_table SET restore_actions = rowship.rename_keys(restore_actions - dropped, names)
        FROM target WHERE table_id = id)
      UPDATE rowship.violation SET colliders = '[]' FROM target WHERE table_id = id
      """;

  private static final String RECORD_VALUE =
      """
      WITH added AS (SELECT ?::text AS name, v, to_jsonb(%s) AS json_value FROM unnest(?) v)
      UPDATE rowship.earlier_shape SET step = (
        SELECT convert_to((stored || jsonb_build_object(
          'added_losing_row', coalesce(stored -> 'added_losing_row', '{}') || jsonb_build_object(name, json_value),
          'added_exact_values', coalesce(stored -> 'added_exact_values', '{}') || jsonb_build_object(name, %s)))::text, 'UTF8')
        FROM added, CAST(convert_from(step, 'UTF8') AS jsonb) stored)
      WHERE shape_id = ?
      """;

  private StoredSchemaVersions() {}

  static void convertStoredState(
      Connection connection, SchemaVersionStep step, SchemaVersion schemaVersion)
      throws SQLException {

    if (!step.renamedColumns().isEmpty() || !step.droppedColumns().isEmpty()) {
      Sql.update(
          connection,
          RENAME,
          step.tableId(),
          new String(Json.encode(step.renamedColumns()), StandardCharsets.UTF_8),
          step.droppedColumns().toArray(String[]::new));
    }
    for (String logName : List.of("rowship.conflict_entry", "rowship.violation")) {
      convertLosers(connection, logName, step, schemaVersion);
    }
    recordAddedValues(connection, step, schemaVersion);
  }

  /** Adds to the stored step what {@code rowship.convert_published_conflict} cannot decode. */
  private static void recordAddedValues(
      Connection connection, SchemaVersionStep step, SchemaVersion schemaVersion)
      throws SQLException {
    for (int index = 0; index < step.sources().size(); index++) {
      SchemaVersionStep.Source source = step.sources().get(index);
      if (source.index() < 0) {
        Column column = schemaVersion.valueColumns().get(index);
        BinaryArray value = new BinaryArray(column.wireType(), 1);
        value.addBytes(source.constant());
        Sql.update(
            connection,
            RECORD_VALUE.formatted(
                column.wireToJsonInput("v"),
                column.isExactInJson() ? "json_value" : column.toText("v")),
            column.name(),
            value,
            step.fromSchemaVersionId());
      }
    }
  }

  /** Fetches one row at a time, since each can be as large as the row limit. */
  private static void convertLosers(
      Connection connection, String logName, SchemaVersionStep step, SchemaVersion schemaVersion)
      throws SQLException {
    Sql.execute(
        connection,
        "DECLARE losers CURSOR FOR SELECT %s FROM %s t WHERE table_id = %s FOR UPDATE"
            .formatted(StoredChanges.LOSER_RECORD, logName, step.tableId()));
    String json = new RowJson(schemaVersion).toSelectList();
    for (List<Change> losers = fetchLoser(connection);
        !losers.isEmpty();
        losers = fetchLoser(connection)) {
      ChangeRelation relation =
          new ChangeRelation(List.of(step.convertChange(losers.get(0))))
              .withBytes("row_values", Change::values)
              .withKeyColumns(schemaVersion.keyColumns())
              .withValueColumns(schemaVersion.valueColumns());
      Sql.update(
          connection,
          "UPDATE %s SET (shape_id, row_values, %s) = (SELECT %s, u.row_values, %s FROM %s) WHERE CURRENT OF losers"
              .formatted(
                  logName, RowJson.COLUMNS, step.toSchemaVersionId(), json, relation.toSql()),
          relation.getParameters());
    }
    Sql.execute(connection, "CLOSE losers");
  }

  private static List<Change> fetchLoser(Connection connection) throws SQLException {
    return Sql.query(connection, "FETCH losers", StoredChanges::readChange);
  }
}
