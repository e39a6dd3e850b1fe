package org.rowship.storage.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.platform.database.WireType;

/**
 * Generates the set-based statements of a table's capture function. They read the changed rows as
 * {@code n} and tombstones as {@code d}.
 */
final class CaptureSql {
  /** A key must fit an index entry of the conflict log at every office. */
  private static final int MAX_KEY_BYTES = 2500;

  private static final String STAMP =
      "n.origin, n.counter, n.version, n.edited_at, n.token_epoch, n.token_holder";
  private static final String NEXT_EPOCH =
      "rowship.get_next_epoch(d.token_epoch, d.token_holder, n.token_holder)";
  private static final String OUTRANKS_TOMBSTONE =
      "n.version > d.version AND n.token_epoch >= " + NEXT_EPOCH;

  private final Table table;
  private final SchemaVersion schemaVersion;
  private final TombstoneTable tombstones;
  private final boolean isRowLevel;
  private final String newRows;
  private final String oldRows;

  /** With {@code isRowLevel}, the function serves a row trigger, which has no transition tables. */
  CaptureSql(Table table, boolean isRowLevel) {
    this.table = table;
    this.isRowLevel = isRowLevel;
    schemaVersion = table.schemaVersion();
    tombstones = new TombstoneTable(schemaVersion);
    newRows = isRowLevel ? selectFields("NEW") : "new_rows";
    oldRows = isRowLevel ? selectFields("OLD") : "old_rows";
  }

  Map<String, String> getVariables() {
    String deletedRows = selectRows(oldRows, "");
    String oldKeys = selectKeyChanges(oldRows);
    Map<String, String> variables = new HashMap<>();
    variables.put("is_row_level", String.valueOf(isRowLevel));
    variables.put("new_rows", newRows);
    variables.put("old_rows", oldRows);
    variables.put("token_write_guard", TokenSql.getWriteGuard(table, deletedRows));
    variables.put(
        "append_single_update",
        appendRows(
            STAMP,
            "o._origin, o._origin_counter",
            """
            (SELECT o._origin, o._origin_counter, o._version FROM %s o WHERE %s %s) o, %s n
            WHERE n.version > o._version AND n.local_counter = n.counter"""
                .formatted(
                    oldRows,
                    getSingleRowCondition(oldRows),
                    isRowLevel ? "" : "OFFSET 0",
                    selectRows(newRows, ", r._counter AS local_counter"))));
    variables.put(
        "append_updates",
        appendRows(
            STAMP,
            "base_origins[n.row_index], base_counters[n.row_index]",
            selectNumberedRows(newRows)
                + " n WHERE n.local_counter = n.counter"
                + " AND (n.counter, n.origin) <> (base_counters[n.row_index], base_origins[n.row_index])"));
    variables.put("append_marker", append("", "VALUES (0, 0, 0, now(), 0, 0, 0, 0, 0, 0, '')", ""));
    variables.put("capture_old_keys", captureDeletes(oldKeys));
    variables.put("capture_new_keys", captureInserts(selectKeyChanges(newRows)));
    variables.put("restamp_old_keys", restampRows(oldKeys));
    variables.put("capture_inserts", captureInserts(selectRows(newRows, "")));
    variables.put("capture_row_delete", isRowLevel ? captureRowDelete(deletedRows) : "");
    variables.put("capture_deletes", captureDeletes(deletedRows));
    variables.put("restamp_deleted_keys", restampRows(deletedRows));
    variables.put(
        "append_first_deletes", append(stampDeletes(deletedRows) + ")", selectDeletes(), ""));
    return variables;
  }

  private String captureInserts(String rows) {
    String pairs =
        "%s n FULL JOIN (SELECT d.ctid AS tid, d.* FROM %s d WHERE d.ctid = ANY (tombstone_tids) OFFSET 0) d USING (compact_key)"
            .formatted(rows, tombstones.getName());
    Map<String, String> variables = new HashMap<>();
    variables.put("rows", rows);
    variables.put("is_single_row", getSingleRowCondition(newRows));
    variables.put("pairs", pairs);
    variables.put("outranks_tombstone", OUTRANKS_TOMBSTONE);
    variables.put("token_insert_guard", TokenSql.getInsertGuard(table, pairs));
    variables.put(
        "append_new_keys",
        appendRows(
            STAMP,
            "0, 0",
            "%1$s n WHERE NOT EXISTS (SELECT FROM %1$s n, LATERAL %2$s d)"
                .formatted(rows, findTombstone())));
    variables.put("has_tokens", String.valueOf(table.token()));
    variables.put(
        "append_with_base", appendRows(STAMP, "tombstone_origin, tombstone_counter", rows + " n"));
    variables.put("append_without_bases", appendRows(STAMP, "0, 0", rows + " n"));
    variables.put(
        "append_with_bases",
        appendRows(
            "n.origin, n.counter, greatest(n.version, b.version), n.edited_at, greatest(n.token_epoch, b.token_epoch), n.token_holder",
            "coalesce(b.origin, 0), coalesce(b.counter, 0)",
            """
            %s LEFT JOIN LATERAL (SELECT d.origin, d.counter, d.version + 1 AS version, %s AS token_epoch
              WHERE CASE WHEN d.tid IS NOT NULL THEN %s OR n.counter = (SELECT t.counter FROM %s t) END OFFSET 0) b ON true"""
                .formatted(pairs, NEXT_EPOCH, OUTRANKS_TOMBSTONE, findStoredRow())));
    // IS NOT NULL would let the planner replace the FULL JOIN by a nested loop.
    variables.put(
        "restamp",
        restampRows("(SELECT n.* FROM " + pairs + " WHERE num_nulls(d.tid) = 0 OFFSET 0)"));
    return render("inserts", variables);
  }

  /** A statement starts faster with a parameter for each field than with {@code NEW.*}. */
  private String selectFields(String record) {
    return Stream.concat(
            schemaVersion.getColumns().stream().map(Column::getQuotedName),
            StampColumns.NAMES.stream())
        .map(name -> record + "." + name + " AS " + name)
        .collect(Collectors.joining(", ", "(SELECT ", ")"));
  }

  private String getSingleRowCondition(String source) {
    return isRowLevel ? "true" : "NOT EXISTS (SELECT FROM " + source + " OFFSET 1)";
  }

  private String captureRowDelete(String rows) {
    String stamp =
        "rowship.get_origin(), delete_counter, OLD._version + 1, delete_time, OLD._token_epoch, OLD._token_holder";
    String change =
        "VALUES (%s, %s, OLD._origin, OLD._origin_counter, %s, %s)"
            .formatted(stamp, table.id(), schemaVersion.id(), schemaVersion.getKeyImage("OLD"));
    return render(
        "row_delete",
        Map.of(
            "stamp", stamp,
            "compact_key", tombstones.getCompactKey("OLD"),
            "append_delete", append("", change, ""),
            "restamp", restampRows(rows)));
  }

  private String captureDeletes(String rows) {
    String isUnstored =
        isRowLevel
            ? "WHERE NOT EXISTS (TABLE stored)"
            : "FULL JOIN stored s USING (counter) WHERE s.counter IS NULL AND (SELECT count(*) FROM stored) < (SELECT count(*) FROM n)";
    return render(
        "deletes",
        Map.of(
            "append_deletes",
            append(
                stampDeletes(rows) + " ON CONFLICT DO NOTHING RETURNING counter), appended AS (",
                selectDeletes(),
                """
                ) SELECT array_agg(ROW(%s, n.compact_key)::%s) INTO unstored FROM n %s"""
                    .formatted(STAMP, tombstones.getName(), isUnstored)),
            "append_link",
            appendLinks("(SELECT deleted.*) t, (SELECT earlier.*) d")));
  }

  /** The insert of a row that is still stored has named the tombstone, and needs no link. */
  private String restampRows(String rows) {
    String storedPair = "LATERAL %s t, LATERAL %s d".formatted(findStoredRow(), findTombstone());
    return render(
        "restamp",
        Map.of(
            "rows",
            rows,
            "key_columns",
            joinKeyColumns("n.k%2$s", ", "),
            // ANY leaves the planner only an index probe for each key.
            "key_match",
            joinKeyColumns("t.%s = ANY (ARRAY[d.k%s])", " AND "),
            "stored_pair",
            storedPair,
            "append_links",
            appendLinks(
                rows
                    + " n, "
                    + storedPair
                    + " WHERE (t.counter, t.origin) <> (n.counter, n.origin)")));
  }

  /** Returns a WITH clause whose last query, which stores the tombstones, is unterminated. */
  private String stampDeletes(String rows) {
    return """
        WITH n AS MATERIALIZED (
          SELECT rowship.get_origin() AS origin, rowship.draw_counter() AS counter, n.version + 1 AS version, clock_timestamp() AS edited_at,
            n.token_epoch, n.token_holder, n.origin AS base_origin, n.counter AS base_counter, n.compact_key FROM %s n),
        stored AS (INSERT INTO %s SELECT %s, n.compact_key FROM n"""
        .formatted(rows, tombstones.getName(), STAMP);
  }

  private String selectDeletes() {
    return "SELECT %s, %s, n.base_origin, n.base_counter, %s, %s FROM n"
        .formatted(STAMP, table.id(), schemaVersion.id(), tombstones.getKeyImage("n"));
  }

  /** States that the change {@code t} descends from the tombstone {@code d}. */
  private String appendLinks(String source) {
    return append(
        "",
        """
        SELECT t.origin, t.counter, d.version + 1, d.edited_at, rowship.get_next_epoch(d.token_epoch, d.token_holder, t.token_holder),
          t.token_holder, %s, d.origin, d.counter, %s, %s FROM %s"""
            .formatted(
                table.id(), Change.LINK_SCHEMA_VERSION_ID, tombstones.getKeyImage("d"), source),
        "");
  }

  private String appendRows(String stamp, String base, String source) {
    boolean hasLongKeys =
        schemaVersion.keyColumns().stream()
            .map(Column::getImageType)
            .anyMatch(type -> type == WireType.BYTEA || type == WireType.NUMERIC);
    return append(
        "",
        "SELECT %s, %s, %s, %s, %s, rowship.check_image(n.row_values, %s, 'row', TG_RELID) FROM %s"
            .formatted(
                stamp,
                table.id(),
                base,
                schemaVersion.id(),
                hasLongKeys
                    ? "rowship.check_image(n.key, " + MAX_KEY_BYTES + ", 'key', TG_RELID)"
                    : "n.key",
                Change.MAX_IMAGE_BYTES,
                source),
        "");
  }

  /** Inserts the rows of {@code query} into the active outbox table. */
  private static String append(String prefix, String query, String suffix) {
    return """
        IF outbox_index = 0 THEN %1$s INSERT INTO rowship.outbox_0 %2$s;
        ELSIF outbox_index = 1 THEN %1$s INSERT INTO rowship.outbox_1 %2$s;
        ELSE %1$s INSERT INTO rowship.outbox_2 %2$s;
        END IF;"""
        .formatted(prefix, query + suffix);
  }

  private String findTombstone() {
    return "(SELECT * FROM %s d WHERE d.compact_key = n.compact_key OFFSET 0)"
        .formatted(tombstones.getName());
  }

  private String findStoredRow() {
    return """
        (SELECT t._origin AS origin, t._origin_counter AS counter, t._token_holder AS token_holder
          FROM %s t WHERE %s OFFSET 0)"""
        .formatted(table.name(), joinKeyColumns("t.%s = n.k%s", " AND "));
  }

  private String selectKeyChanges(String source) {
    return "(SELECT * FROM %s n WHERE key_changes[n.row_index])"
        .formatted(selectNumberedRows(source));
  }

  private String selectNumberedRows(String source) {
    return selectRows(source, ", r._counter AS local_counter, row_number() OVER () AS row_index");
  }

  /** Hides the application's column names. The planner omits the columns that are not used. */
  private String selectRows(String source, String extraColumns) {
    return """
        (SELECT r._origin AS origin, r._origin_counter AS counter, r._version AS version, r._edited_at AS edited_at,
          r._token_epoch AS token_epoch, r._token_holder AS token_holder, %s AS compact_key, %s%s%s%s FROM %s r)"""
        .formatted(
            tombstones.getCompactKey("r"),
            joinKeyColumns("r.%s AS k%s", ", "),
            source.equals(newRows)
                ? ", %s AS key, %s AS row_values"
                    .formatted(schemaVersion.getKeyImage("r"), schemaVersion.getValuesImage("r"))
                : "",
            TokenSql.getGuardColumns(table, "r"),
            extraColumns,
            source);
  }

  /** {@code format} takes a key column's quoted name and its index. */
  private String joinKeyColumns(String format, String separator) {
    List<Column> columns = schemaVersion.keyColumns();
    return IntStream.range(0, columns.size())
        .mapToObj(index -> format.formatted(columns.get(index).getQuotedName(), index))
        .collect(Collectors.joining(separator));
  }

  private String render(String name, Map<String, String> fragmentVariables) {
    Map<String, String> variables = new HashMap<>(fragmentVariables);
    variables.put("table", table.name());
    variables.put("relation", CaptureTriggers.toRegclass(table.name()));
    variables.put("tombstones", tombstones.getName());
    return SqlTemplate.render("capture/" + name + ".sql", variables);
  }
}
