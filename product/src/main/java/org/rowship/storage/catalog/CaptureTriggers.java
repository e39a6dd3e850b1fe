package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.CounterBlocks;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/** Generates the stamp and capture triggers. */
public final class CaptureTriggers {
  /** Detects an insert that sets the first stamp column but not all, as a list of values does. */
  private static final String POSITION_GUARD =
      """
      IF (NEW._counter OPERATOR(pg_catalog.=) %s) IS NOT TRUE AND NEW._edited_at OPERATOR(pg_catalog.=) pg_catalog.now()
          AND OLD._version IS NULL THEN
        RAISE feature_not_supported USING MESSAGE = pg_catalog.format(
          'INSERT INTO %%I.%%I needs a column list, because its added columns follow the stamp columns', TG_TABLE_SCHEMA, TG_TABLE_NAME);
      END IF;"""
          .formatted(StampColumns.UNSET_COUNTER);

  private static final long MIN_MISSING_LASTVAL = Long.MIN_VALUE / 2;

  /** Triggers fire in the byte order of their names. */
  private static final String STAMP_TRIGGERS =
      """
      CREATE OR REPLACE TRIGGER "~rowship_restore" BEFORE UPDATE OF %3$s ON %1$s
        FOR EACH ROW EXECUTE FUNCTION rowship.restore_stamp();
      CREATE OR REPLACE TRIGGER "~rowship_stamp" BEFORE INSERT OR UPDATE%4$s ON %1$s
        FOR EACH ROW EXECUTE FUNCTION rowship.stamp_%2$s();
      """;

  /** They fire only on the table that a statement names, so each partition has its own. */
  private static final String STATEMENT_TRIGGERS =
      """
      CREATE OR REPLACE TRIGGER "!rowship_capture" AFTER INSERT ON %1$s
        REFERENCING NEW TABLE new_rows EXECUTE FUNCTION rowship.capture_insert_%2$s();
      CREATE OR REPLACE TRIGGER "!rowship_capture_update" AFTER UPDATE ON %1$s
        REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION rowship.capture_update_%2$s();
      CREATE OR REPLACE TRIGGER "!rowship_capture_delete" AFTER DELETE ON %1$s
        REFERENCING OLD TABLE old_rows EXECUTE FUNCTION rowship.capture_delete_%2$s();
      """;

  /** See {@code 31_row_capture.sql}. */
  private static final String ROW_TRIGGERS =
      """
      CREATE OR REPLACE TRIGGER "!rowship_capture_row" AFTER INSERT OR UPDATE ON %1$s
        FOR EACH ROW WHEN (NEW._counter <> NEW._origin_counter) EXECUTE FUNCTION rowship.capture_row_%2$s();
      CREATE OR REPLACE TRIGGER "!rowship_capture_row_delete" AFTER DELETE ON %1$s
        FOR EACH ROW WHEN (rowship.is_row_trigger_due()) EXECUTE FUNCTION rowship.capture_row_%2$s();
      """;

  private CaptureTriggers() {}

  /** Returns the variables of the capture functions that all tables share. */
  static Map<String, Object> getSupportVariables() {
    return Map.of(
        "block_size",
        CounterBlocks.SIZE,
        "first_block_counter",
        CounterBlocks.FIRST_COUNTER,
        "counter_lock_prefix",
        CounterBlocks.LOCK_PREFIX,
        "max_counter",
        CounterBlocks.MAX_COUNTER,
        "min_block_offset",
        MIN_MISSING_LASTVAL,
        "max_block_offset",
        MIN_MISSING_LASTVAL + CounterBlocks.SIZE - 1,
        "max_image_bytes",
        Change.MAX_IMAGE_BYTES,
        "draw_counter",
        Sql.readScript("capture/draw_counter.sql"),
        "append_chunk",
        OutboxSql.appendRow("VALUES (first_change.*, DEFAULT, DEFAULT, more_changes)"),
        "restore_stamp",
        StampColumns.NAMES.stream()
            .map("NEW.%1$s := OLD.%1$s;"::formatted)
            .collect(Collectors.joining(" ")));
  }

  /** Creates or replaces the triggers of {@code table}. */
  public static void install(Connection connection, Table table, int officeId) throws SQLException {
    boolean isPartitioned =
        Sql.queryBoolean(
            connection, "SELECT relkind = 'p' FROM pg_class WHERE oid = ?::regclass", table.name());
    List<String> members = DdlGuard.getTableTree(connection, table.name());
    Map<String, Object> variables = readTableVariables(connection, table, members);
    variables.put("office_id", officeId);
    variables.put("is_partitioned", isPartitioned);
    variables.putAll(TokenSql.install(connection, table, officeId, variables));
    StringBuilder script =
        new StringBuilder(SqlTemplate.render("capture/stamp_function.sql", variables));
    new CaptureSql(table, isPartitioned, variables)
        .getFunctionBodies()
        .forEach(
            (name, body) -> {
              variables.put("function", "rowship.capture_" + name + "_" + table.id());
              variables.put("body", body);
              variables.put(
                  "captures_writes",
                  name.equals("row") ? "TG_OP <> 'DELETE'" : !name.equals("delete"));
              script.append(SqlTemplate.render("capture/capture_function.sql", variables));
            });
    script.append(
        STAMP_TRIGGERS.formatted(
            table.name(),
            table.id(),
            String.join(", ", StampColumns.NAMES),
            table.token() ? " OR DELETE" : ""));
    members.forEach(member -> script.append(STATEMENT_TRIGGERS.formatted(member, table.id())));
    script.append(WriterStore.formatTrigger(table, officeId));
    script.append(ConstraintRechecks.formatTriggers(connection, table));
    Sql.execute(connection, script.toString());
    DdlGuard.installStatementTriggers(connection, table.name());
    InternalWrite.setTriggerConditions(connection, table.name(), true);
    if (isPartitioned) {
      Sql.execute(connection, ROW_TRIGGERS.formatted(table.name(), table.id()));
      grantFunctionsToPartitionOwner(connection, table);
    }
  }

  private static Map<String, Object> readTableVariables(
      Connection connection, Table table, List<String> members) throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    TombstoneTable tombstones = new TombstoneTable(schemaVersion);
    Map<String, Object> variables = new HashMap<>(getSupportVariables());
    variables.put("suffix", table.id());
    variables.put("table", table.name());
    variables.put("table_id", table.id());
    variables.put("relation", toRegclass(table.name()));
    // A function call has at most 100 arguments.
    variables.put(
        "relations",
        members.stream()
            .map(CaptureTriggers::toRegclass)
            .collect(Collectors.joining(", ", "VARIADIC ARRAY[", "]")));
    variables.put("tombstones", tombstones.getName());
    variables.put("new_key_match", schemaVersion.getKeyMatch("NEW"));
    variables.put("old_compact_key", tombstones.getCompactKey("OLD"));
    Sql.queryStrings(
            connection,
            """
            SELECT format('%L, %L', array_agg(name), ARRAY(SELECT rowship.list_lock_counters(?::regclass)))
            FROM rowship.list_counter_candidates(?::regclass) name HAVING count(*) > 0""",
            table.name(),
            table.name())
        .forEach(names -> variables.put("counter_names", names));
    variables.put("new_key", KindColumns.getNewKey(schemaVersion, "NEW"));
    variables.put("new_compact_key", tombstones.getCompactKey("NEW"));
    Subscription subscription = SubsetStore.readLocalSubscription(connection);
    variables.put("scope_delete_guard", ScopeSql.getDeleteGuard(table, subscription));
    variables.put(
        "value_guard",
        ScopeSql.getRowGuard(table, subscription)
            + IntervalGuard.getTriggerCheck(connection, table)
            + StaleKeyGuard.getTriggerCheck(connection, table)
            + XmlGuard.getTriggerCheck(table)
            + TextFormGuard.getTriggerStatements(connection, table));
    variables.put("position_guard", hasColumnAfterStamp(connection, table) ? POSITION_GUARD : "");
    variables.put(
        "stamp_settings",
        table.tokenCondition() == null ? "" : "SET search_path = pg_catalog, pg_temp");
    variables.put("key_settings", getSettings(schemaVersion.keyColumns()));
    variables.put("value_settings", getSettings(schemaVersion.getColumns()));
    variables.put(
        "is_same_key",
        joinColumns(
            schemaVersion.keyColumns(), "NEW.%1$s OPERATOR(pg_catalog.=) OLD.%1$s", " AND "));
    // A BEFORE trigger's new row lacks the generated values.
    variables.put(
        "has_same_values",
        hasGeneratedColumn(connection, table)
            ? "pg_catalog.record_image_eq(ROW(%s), ROW(%s))"
                .formatted(
                    joinColumns(schemaVersion.valueColumns(), "NEW.%s", ", "),
                    joinColumns(schemaVersion.valueColumns(), "OLD.%s", ", "))
            : "pg_catalog.record_image_eq(NEW, OLD)");
    return variables;
  }

  static String toRegclass(String tableName) {
    return Sql.quoteLiteral(tableName) + "::pg_catalog.regclass";
  }

  /**
   * A new partition clones the row triggers, and fails without this privilege before the DDL guard
   * can name the cause. The guard also refuses triggers with these functions on other tables.
   */
  private static void grantFunctionsToPartitionOwner(Connection connection, Table table)
      throws SQLException {
    String owner =
        Sql.queryString(
            connection,
            "SELECT relowner::regrole::text FROM pg_class WHERE oid = ?::regclass",
            table.name());
    Sql.execute(
        connection,
        "GRANT EXECUTE ON FUNCTION rowship.stamp_%1$s, rowship.capture_row_%1$s TO %2$s"
            .formatted(table.id(), owner));
  }

  private static boolean hasGeneratedColumn(Connection connection, Table table)
      throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT bool_or(attgenerated <> '') FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT rowship.get_table_tree(?::regclass)))",
        table.name());
  }

  private static boolean hasColumnAfterStamp(Connection connection, Table table)
      throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT attname::text <> ALL (?) FROM pg_attribute WHERE attrelid = ?::regclass AND NOT attisdropped ORDER BY attnum DESC LIMIT 1",
        StampColumns.NAMES.toArray(String[]::new),
        table.name());
  }

  private static String joinColumns(List<Column> columns, String format, String separator) {
    return columns.stream()
        .map(column -> format.formatted(column.getQuotedName()))
        .collect(Collectors.joining(separator));
  }

  /** Each setting costs time for every row, so only tables that need them get them. */
  private static String getSettings(List<Column> columns) {
    return columns.stream().anyMatch(Column::dependsOnSettings) ? getTextFormatSettings() : "";
  }

  static String getTextFormatSettings() {
    return Database.TEXT_FORMAT_SETTINGS.entrySet().stream()
        .map(setting -> "SET " + setting.getKey() + " = " + Sql.quoteLiteral(setting.getValue()))
        .collect(Collectors.joining(" "));
  }
}
