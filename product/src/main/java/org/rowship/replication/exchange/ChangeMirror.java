package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.StampColumns;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.StoredChanges;

/**
 * Temporary triggers on the live tables. They record each written key. While the mirror is enabled,
 * they also write the version to the shadow if it outranks the one there, in the writer's own
 * transaction, so that an MVCC snapshot that spans the exchange finds it.
 */
final class ChangeMirror {
  private static final String ROW_RANK =
      "(%1$s._token_epoch, %1$s._version, %1$s._edited_at, %1$s._origin, %1$s._origin_counter)";

  /**
   * Capture may not have stamped the delete yet, so its rank is derived from the deleted row. The
   * agent corrects the shadow if that was wrong.
   */
  private static final String DELETE_ROWS =
      """
      WITH removed AS (DELETE FROM %s t USING %s n WHERE %s
        AND (t._token_epoch, t._version, t._edited_at) < (n._token_epoch, n._version + 1, clock_timestamp()) RETURNING %s, %s, %s)
      INSERT INTO rowship_shadow.saved_version TABLE removed""";

  private static final String CONFLICT_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        NEW := coalesce(NEW, OLD);
        INSERT INTO rowship_shadow.changed_key VALUES (NEW.table_id, NEW.key, true, %2$s);
        RETURN NULL;
      END $$;
      """;

  private ChangeMirror() {}

  /** Returns, by the name of each live table, the script that creates its triggers. */
  static Map<String, String> getScripts(ShadowSet shadows) {
    Map<String, String> scripts = new LinkedHashMap<>();
    for (ShadowSet.ShadowTable table : shadows.getTables()) {
      scripts.put(table.rows().getRoot().liveName(), getRowScript(table));
      scripts.put(table.tombstones().getRoot().liveName(), getTombstoneScript(table));
    }
    for (String name : ShadowSet.CONFLICT_TABLES) {
      String function = "rowship_shadow.mirror_" + name;
      scripts.put(
          "rowship." + name,
          CONFLICT_FUNCTION.formatted(
                  function, name.equals("conflict_entry") ? "NEW.conflict_id" : "NULL")
              + getTriggerDdl(
                  "write",
                  "INSERT OR UPDATE OR DELETE",
                  "rowship." + name,
                  "FOR EACH ROW",
                  function));
    }
    return scripts;
  }

  /** Makes writers mirror their changes for the next 30 seconds. */
  static void enableWrites(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT setval('rowship_shadow.mirror_deadline', date_part('epoch', clock_timestamp())::int8 + 30)");
  }

  /**
   * Returns a value that changes when any of the triggers or their functions is altered or dropped.
   */
  static List<String> readTriggerVersions(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT concat((g.oid, g.xmin, p.xmin)) FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace = 'rowship_shadow'::regnamespace ORDER BY g.oid");
  }

  /** Returns the condition that the rows {@code t} and {@code alias} have one key. */
  static String matchKeys(SchemaVersion schemaVersion, String alias) {
    return schemaVersion.getKeyMatch(alias);
  }

  /**
   * A statement trigger needs one subtransaction for all rows. But a row that MERGE moves between
   * partitions can be in no transition table, so a partitioned table gets a row trigger.
   */
  private static String getRowScript(ShadowSet.ShadowTable table) {
    String function = "rowship_shadow.mirror_rows_" + table.table().id();
    String name = table.rows().getRoot().liveName();
    return renderFunction(table, function, false)
        + (table.rows().getRoot().hasFiles()
            ? getTriggerDdl("insert", "INSERT", name, "REFERENCING NEW TABLE new_rows", function)
                + getTriggerDdl(
                    "update",
                    "UPDATE",
                    name,
                    "REFERENCING OLD TABLE old_rows NEW TABLE new_rows",
                    function)
                + getTriggerDdl(
                    "delete", "DELETE", name, "REFERENCING OLD TABLE old_rows", function)
            : getTriggerDdl("write", "INSERT OR UPDATE OR DELETE", name, "FOR EACH ROW", function));
  }

  private static String getTombstoneScript(ShadowSet.ShadowTable table) {
    String function = "rowship_shadow.mirror_tombstones_" + table.table().id();
    String name = table.tombstones().getRoot().liveName();
    return renderFunction(table, function, true)
        + getTriggerDdl("insert", "INSERT", name, "REFERENCING NEW TABLE new_rows", function)
        + getTriggerDdl("update", "UPDATE", name, "REFERENCING NEW TABLE new_rows", function);
  }

  private static String getTriggerDdl(
      String suffix, String events, String tableName, String clause, String function) {
    return "CREATE OR REPLACE TRIGGER rowship_mirror_%1$s AFTER %2$s ON %3$s %4$s EXECUTE FUNCTION %5$s(); ALTER TABLE %3$s ENABLE ALWAYS TRIGGER rowship_mirror_%1$s;"
        .formatted(suffix, events, tableName, clause, function);
  }

  private static String getDelete(SchemaVersion shadow, String deletedRows) {
    return DELETE_ROWS.formatted(
        shadow.tableName(),
        deletedRows,
        matchKeys(shadow, "n"),
        shadow.tableId(),
        shadow.getKeyImage("t"),
        StoredChanges.getRowRecord(shadow));
  }

  /** A row or tombstone with origin 0 only locks a key, and is deleted in its transaction. */
  private static String renderFunction(
      ShadowSet.ShadowTable table, String function, boolean isForTombstones) {
    SchemaVersion shadow = table.getShadow();
    TombstoneTable tombstones = new TombstoneTable(shadow);
    List<String> columns =
        Stream.concat(
                shadow.getColumns().stream().map(Column::getQuotedName),
                StampColumns.NAMES.stream())
            .toList();
    boolean isStatementLevel = table.rows().getRoot().hasFiles();
    String newRows =
        "(SELECT * FROM "
            + (isStatementLevel ? "new_rows" : "(SELECT NEW.*)")
            + " n WHERE _origin <> 0)";
    String oldRows =
        "(SELECT * FROM "
            + (isStatementLevel ? "old_rows" : "(SELECT OLD.*)")
            + " n WHERE _origin <> 0)";
    String newTombstones = "(SELECT * FROM new_rows WHERE origin <> 0)";
    // A full join is never a nested loop, so a plan that was cached for one row stays linear.
    String oldKeys =
        "(SELECT n.* FROM %s n FULL JOIN %s t ON %s WHERE t._origin IS NULL OFFSET 0)"
            .formatted(oldRows, newRows, matchKeys(shadow, "n"));
    Map<String, Object> variables = new HashMap<>();
    variables.put("function", function);
    variables.put("is_for_tombstones", isForTombstones);
    variables.put(
        "settings",
        Database.TEXT_FORMAT_SETTINGS.entrySet().stream()
            .map(setting -> "SET " + setting.getKey() + " = '" + setting.getValue() + "'")
            .collect(Collectors.joining(" ")));
    variables.put("table_id", shadow.tableId());
    variables.put("new_rows", newRows);
    variables.put("old_rows", oldRows);
    variables.put("new_tombstones", newTombstones);
    variables.put("changed_rows", isForTombstones ? newTombstones : newRows);
    variables.put(
        "changed_key", isForTombstones ? tombstones.getKeyImage("n") : shadow.getKeyImage("n"));
    variables.put("delete_old_rows", getDelete(shadow, oldRows));
    variables.put("delete_old_keys", getDelete(shadow, oldKeys));
    variables.put("shadow", shadow.tableName());
    variables.put("columns", String.join(", ", columns));
    variables.put("excluded_columns", "excluded." + String.join(", excluded.", columns));
    variables.put("key_columns", String.join(", ", columns.subList(0, shadow.keyColumns().size())));
    variables.put("key_match", matchKeys(shadow, "n"));
    variables.put("key_image", shadow.getKeyImage("n"));
    variables.put("compact_key", tombstones.getCompactKey("n"));
    variables.put("row_record", StoredChanges.getRowRecord(shadow));
    variables.put("row_rank", ROW_RANK.formatted("t"));
    variables.put("new_rank", ROW_RANK.formatted("n"));
    variables.put("excluded_rank", ROW_RANK.formatted("excluded"));
    variables.put("tombstones", tombstones.getName());
    variables.put("tombstone_subquery", tombstones.getSubquery());
    variables.put("tombstone_record", StoredChanges.getTombstoneRecord(shadow));
    variables.put("tombstone_rank", "(t.token_epoch, t.version, t.edited_at, t.origin, t.counter)");
    return SqlTemplate.render("mirror.sql", variables);
  }
}
