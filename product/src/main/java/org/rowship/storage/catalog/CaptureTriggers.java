package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/** Generates the stamp and capture triggers. */
public final class CaptureTriggers {
  /** A key must fit an index entry of the conflict log at every office. */
  private static final int MAX_KEY_BYTES = 2500;

  /** Detects an insert that sets the first stamp column but not all, as a list of values does. */
  private static final String POSITION_GUARD =
      """
      IF NEW._counter IS DISTINCT FROM %d AND NEW._edited_at = now() AND TG_OP = 'INSERT' THEN
            RAISE feature_not_supported USING MESSAGE = format(
              'INSERT INTO %%s needs a column list, because its added columns follow the stamp columns', TG_RELID::regclass);
          END IF;"""
          .formatted(StampColumns.UNSET_COUNTER);

  private static final String IS_ROW_INVALID =
      "NEW._origin <> rowship.get_origin() OR NEW._counter <> NEW._origin_counter OR length(values_image) > "
          + Change.MAX_IMAGE_BYTES;

  /**
   * PostgreSQL's triggers that check foreign keys, and deferrable unique or exclusion constraints.
   */
  private static final List<String> CONSTRAINT_TRIGGER_PREFIXES =
      List.of("RI_ConstraintTrigger_c", "Unique_ConstraintTrigger");

  private CaptureTriggers() {}

  /** Returns the variables of the capture functions that all tables share. */
  static Map<String, Object> getSupportVariables() {
    return Map.of("max_key_bytes", MAX_KEY_BYTES, "max_image_bytes", Change.MAX_IMAGE_BYTES);
  }

  /** Creates or replaces the triggers of {@code table}. */
  public static void install(Connection connection, Table table, int officeId) throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    Map<String, Object> variables = new HashMap<>();
    variables.put("suffix", table.id());
    variables.put("table", table.name());
    variables.put("table_id", table.id());
    variables.put("shape_id", schemaVersion.id());
    variables.put("office_id", officeId);
    variables.put("position_guard", hasColumnAfterStamp(connection, table) ? POSITION_GUARD : "");
    variables.put("max_key_bytes", MAX_KEY_BYTES);
    variables.put("is_row_invalid", IS_ROW_INVALID);
    variables.put("key_settings", getSettings(schemaVersion.keyColumns()));
    variables.put("value_settings", getSettings(schemaVersion.getColumns()));
    variables.put("is_same_key", matchKey(schemaVersion, name -> "NEW." + name + " = OLD." + name));
    variables.put(
        "key_condition",
        Sql.quoteLiteral(matchKey(schemaVersion, name -> "t." + name + " = ($1)." + name)));
    variables.put("old_compact_key", new TombstoneTable(schemaVersion).getCompactKey("OLD"));
    variables.put("new_compact_key", new TombstoneTable(schemaVersion).getCompactKey("NEW"));
    variables.put(
        "append_delete",
        getOutboxAppend(
            "base.origin, base.counter, base.version, base.edited_at, base.token_epoch, base.token_holder, %s, OLD._origin, OLD._origin_counter, %s, %s, NULL"
                .formatted(table.id(), schemaVersion.id(), schemaVersion.getKeyImage("OLD"))));
    variables.put("new_key", schemaVersion.getKeyImage("NEW"));
    variables.put("new_values", schemaVersion.getValuesImage("NEW"));
    variables.put("append_update", getRowAppend(schemaVersion, "OLD._origin, OLD._origin_counter"));
    variables.put("append_insert", getRowAppend(schemaVersion, "base.origin, base.counter"));
    variables.putAll(TokenSql.install(connection, table, officeId, variables));
    Sql.execute(connection, SqlTemplate.render("capture.sql", variables));
    for (String prefix : CONSTRAINT_TRIGGER_PREFIXES) {
      variables.put("prefix", prefix);
      Sql.execute(connection, SqlTemplate.render("restamp_triggers.sql", variables));
    }
    DdlGuard.installStatementTriggers(connection, table.name());
    grantFunctionsToPartitionOwner(connection, table);
  }

  /**
   * A new partition clones the row triggers, and fails without this privilege before the DDL guard
   * can name the cause. The guard also refuses triggers with these functions on other tables.
   */
  private static void grantFunctionsToPartitionOwner(Connection connection, Table table)
      throws SQLException {
    for (String owner :
        Sql.query(
            connection,
            "SELECT relowner::regrole::text FROM pg_class WHERE oid = ?::regclass AND relkind = 'p'",
            row -> row.getString(1),
            table.name())) {
      Sql.execute(
          connection,
          "GRANT EXECUTE ON FUNCTION rowship.stamp_%1$d, rowship.capture_%1$d TO %2$s"
              .formatted(table.id(), owner));
    }
  }

  private static boolean hasColumnAfterStamp(Connection connection, Table table)
      throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT attname::text <> ALL (?) FROM pg_attribute WHERE attrelid = ?::regclass AND NOT attisdropped ORDER BY attnum DESC LIMIT 1",
        StampColumns.NAMES.toArray(String[]::new),
        table.name());
  }

  private static String matchKey(SchemaVersion schemaVersion, Function<String, String> comparison) {
    return schemaVersion.keyColumns().stream()
        .map(Column::getQuotedName)
        .map(comparison)
        .collect(Collectors.joining(" AND "));
  }

  /** Each setting costs time for every row, so only tables that need them get them. */
  private static String getSettings(List<Column> columns) {
    if (columns.stream().noneMatch(Column::dependsOnSettings)) {
      return "";
    }
    return Database.TEXT_FORMAT_SETTINGS.entrySet().stream()
        .map(setting -> "SET " + setting.getKey() + " = " + Sql.quoteLiteral(setting.getValue()))
        .collect(Collectors.joining(" "));
  }

  private static String getRowAppend(SchemaVersion schemaVersion, String baseId) {
    return getOutboxAppend(
        "NEW._origin, NEW._origin_counter, NEW._version, NEW._edited_at, NEW._token_epoch, NEW._token_holder, %s, %s, %s, key_image, values_image"
            .formatted(schemaVersion.tableId(), baseId, schemaVersion.id()));
  }

  /** A CASE statement would look up the type of its variable in each call. */
  private static String getOutboxAppend(String values) {
    return """
        outbox_index := pg_sequence_last_value('rowship.outbox_index');
          IF outbox_index = 0 THEN INSERT INTO rowship.outbox_0 VALUES (%1$s);
          ELSIF outbox_index = 1 THEN INSERT INTO rowship.outbox_1 VALUES (%1$s);
          ELSE INSERT INTO rowship.outbox_2 VALUES (%1$s);
          END IF;"""
        .formatted(values);
  }
}
