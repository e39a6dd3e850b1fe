package org.rowship.storage.catalog;

import static org.rowship.storage.catalog.OutboxSql.appendChunks;
import static org.rowship.storage.catalog.OutboxSql.appendRow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.topology.Office;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.platform.database.WireType;

/**
 * Generates the bodies of a table's capture functions. They read the changed rows as {@code n} and
 * tombstones as {@code d}.
 */
final class CaptureSql {
  /** A key must fit an index entry of the conflict log at every office. */
  private static final int MAX_KEY_BYTES = 2500;

  private static final String STAMP =
      "n.origin, n.counter, n.version, n.edited_at, n.token_epoch::int8, n.token_holder";
  private static final String NO_BASE = "0::int8, 0::int8";
  private static final String SINGLE_BASE = "base_origin, base_counter";
  private static final String UPDATE_BASE = "base_origins[n.row_index], base_counters[n.row_index]";
  private static final String IS_CHANGED =
      "(n.counter <> base_counters[n.row_index] OR n.origin <> base_origins[n.row_index])";
  private static final String NEXT_EPOCH =
      "rowship.get_next_epoch(d.token_epoch, d.token_holder, n.token_holder)";
  private static final String OUTRANKS_TOMBSTONE =
      "n.version > d.version AND n.token_epoch >= " + NEXT_EPOCH;

  private final Table table;
  private final SchemaVersion schemaVersion;
  private final TombstoneTable tombstones;
  private final boolean isPartitioned;
  private final Map<String, Object> tableVariables;

  /**
   * Where the deletes of changed keys find their new keys.
   *
   * @param singleRead a statement that sets {@code changed_key} for a single row
   * @param bulkRows the deleted rows with the further column {@code new_key}
   */
  private record KeyChanges(String singleRead, String bulkRows) {}

  CaptureSql(Table table, boolean isPartitioned, Map<String, Object> tableVariables) {
    this.table = table;
    this.isPartitioned = isPartitioned;
    this.tableVariables = tableVariables;
    schemaVersion = table.schemaVersion();
    tombstones = new TombstoneTable(schemaVersion);
  }

  /** Returns the body of each function {@code capture_KEY_ID}. */
  Map<String, String> getFunctionBodies() {
    String oldRows = selectRows("old_rows", "");
    String insertedRows =
        isPartitioned ? "(SELECT * FROM new_rows WHERE _counter = _origin_counter)" : "new_rows";
    Map<String, String> bodies = new HashMap<>();
    bodies.put("insert", captureInserts(selectRows(insertedRows, getImageColumns())));
    String takeMark = renderFragment("delete_mark", oldRows, Map.of());
    // A move between partitions leaves a mark too. Any other belongs to a delete of this statement.
    bodies.put(
        "update",
        (isPartitioned ? "IF rowship.captures_rows(true) THEN " + takeMark + " END IF;" : "")
            + logReplacedRows()
            + captureUpdates("old_rows", "new_rows"));
    bodies.put(
        "delete",
        takeMark
            + logReplacedRows()
            + captureDeletes(oldRows, logStaleDeletes("old_rows"), restampRows(oldRows), null)
            + renderFragment(
                "evicted_duplicates", selectRows("old_rows", getImageColumns()), Map.of()));
    if (isPartitioned) {
      String oldRow = selectRows(selectFields("OLD"), "");
      Map<String, String> variables = new HashMap<>();
      variables.put("capture_update", captureUpdates(selectFields("OLD"), selectFields("NEW")));
      KeyChanges keyChanges =
          new KeyChanges(
              "changed_key := rowship.exchange_new_key(%s, %s, deleted_key, NULL);"
                  .formatted(table.id(), SINGLE_BASE),
              "(SELECT n.*, NULL::text AS new_key FROM " + oldRow + " n)");
      variables.put(
          "capture_delete",
          captureDeletes(
              oldRow, logStaleDeletes(selectFields("OLD")), restampRows(oldRow), keyChanges));
      String newRow = selectRows(selectFields("NEW"), getImageColumns());
      variables.put("capture_insert", captureInserts(newRow));
      variables.put("queue_checks", queueChecks(newRow));
      bodies.put("row", renderFragment("row", oldRow, variables));
    }
    return bodies;
  }

  private String captureInserts(String rows) {
    String pairs =
        "%s n FULL JOIN (SELECT d.ctid AS tid, d.* FROM %s d WHERE d.ctid = ANY (tombstone_tids) OFFSET 0) d USING (compact_key)"
            .formatted(rows, tombstones.getName());
    Map<String, String> variables = new HashMap<>();
    variables.put("pairs", pairs);
    variables.put("replace_evicted_rows", replaceEvictedRows(pairs, "d.origin", "d.counter"));
    variables.put(
        "replace_single_evicted_row",
        replaceEvictedRows(rows + " n", "base_origin", "base_counter"));
    variables.put(
        "key_range_probe",
        tombstones.hasIntegerKey() ? renderFragment("key_range_probe", rows, Map.of()) : "");
    variables.put("outranks_tombstone", OUTRANKS_TOMBSTONE);
    variables.put(
        "token_guard",
        TokenSql.getInsertGuard(table, pairs) + guardNewKeys(selectDeletedNewKeys(pairs)));
    variables.put("new_key_token_guard", guardNewKeys(rows));
    // Without CASE, the first condition would get a plan node of its own.
    variables.put(
        "append_single_new_key",
        appendSingle(
            STAMP,
            NO_BASE,
            "%s n WHERE CASE WHEN %s THEN false ELSE NOT EXISTS %s END"
                .formatted(rows, getBulkCondition(rows), findTombstone())));
    variables.put("append_single", appendSingle(STAMP, NO_BASE, rows + " n"));
    variables.put("append_single_with_base", appendSingle(STAMP, SINGLE_BASE, rows + " n"));
    variables.put("append_bulk", appendBulk(STAMP, NO_BASE, rows + " n"));
    variables.put(
        "append_with_bases",
        appendBulk(
            "n.origin, n.counter, greatest(n.version, b.version), n.edited_at, greatest(n.token_epoch, b.token_epoch)::int8, n.token_holder",
            "coalesce(b.origin, 0), coalesce(b.counter, 0)",
            """
            %s LEFT JOIN LATERAL (SELECT d.origin, d.counter, d.version + 1 AS version, %s AS token_epoch
              WHERE CASE WHEN d.tid IS NOT NULL THEN %s OR n.counter = (SELECT t.counter FROM %s t) END OFFSET 0) b ON true"""
                .formatted(pairs, NEXT_EPOCH, OUTRANKS_TOMBSTONE, findStoredRow())));
    // IS NOT NULL would let the planner replace the FULL JOIN by a nested loop.
    variables.put(
        "restamp",
        restampRows("(SELECT n.* FROM " + pairs + " WHERE num_nulls(d.tid) = 0 OFFSET 0)"));
    return renderFragment("inserts", rows, variables);
  }

  private String guardNewKeys(String rows) {
    return TokenSql.getInsertGuard(
        table, "%s n, (SELECT (NULL::%s).*) d".formatted(rows, tombstones.getName()));
  }

  /**
   * Selects the inserted rows whose keys had no tombstone until a nested statement deleted them.
   * Such a tombstone has the row's unchecked holder, and so proves no token.
   */
  private String selectDeletedNewKeys(String pairs) {
    return """
        (SELECT n.* FROM %s WHERE CASE WHEN n.version = 1 AND d.origin = rowship.get_origin()
          THEN NOT EXISTS (SELECT FROM %s t WHERE t.counter < d.counter OR t.version <= d.version) END OFFSET 0)"""
        .formatted(pairs, findStoredRow());
  }

  /** A local tombstone can be that of a nested delete, which has replaced the evicted row's. */
  private String replaceEvictedRows(
      String source, String tombstoneOrigin, String tombstoneCounter) {
    return """
        IF EXISTS (SELECT FROM rowship.violation v WHERE v.cause = 'eviction' AND v.table_id = %1$s AND v.is_head) THEN
          PERFORM rowship.replace_evicted_row(%2$s, v.conflict_id, v.is_reported) FROM %3$s, LATERAL (
            SELECT v.conflict_id, v.is_reported FROM rowship.violation v
            WHERE v.cause = 'eviction' AND v.table_id = %1$s AND v.key = n.key AND v.is_head
              AND ((v.origin, v.counter) = (%4$s, %5$s) OR %4$s = rowship.get_origin()) OFFSET 0) v;
        END IF;"""
        .formatted(
            table.id(), tableVariables.get("relation"), source, tombstoneOrigin, tombstoneCounter);
  }

  private String logReplacedRows() {
    if (table.isInternal()) {
      return "";
    }
    String columns =
        ", %s AS row_json, %s AS logged_key, %s AS text_row"
            .formatted(
                selectJson(schemaVersion.getColumns()),
                selectJson(schemaVersion.keyColumns()),
                selectTextForms());
    return renderFragment("replaced_rows", selectRows("old_rows", columns), Map.of());
  }

  private String logStaleSaves(String oldSource) {
    return logStaleWrites(
        oldSource,
        "old_row.origin",
        "(SELECT %s FROM %s r WHERE %s)"
            .formatted(
                selectJson(schemaVersion.getColumns()),
                table.name(),
                joinKeyColumns("r.%s = n.k%s", " AND ")));
  }

  private String logStaleDeletes(String oldSource) {
    return logStaleWrites(oldSource, "base_origin", "NULL");
  }

  /**
   * @param singleOrigin the variable that has the origin of a single old row
   * @param savedRow SQL for the JSON of the row that has replaced {@code n}
   */
  private String logStaleWrites(String oldSource, String singleOrigin, String savedRow) {
    if (table.isInternal() || !tableVariables.containsKey("counter_names")) {
      return "";
    }
    String columns =
        "%s, %s AS row_json, %s AS text_row"
            .formatted(
                getImageColumns(), selectJson(schemaVersion.getColumns()), selectTextForms());
    return renderFragment(
        "stale_saves",
        selectRows(oldSource, columns),
        Map.of(
            "single_origin", singleOrigin,
            "saved_row", savedRow,
            "shape_id", String.valueOf(schemaVersion.id())));
  }

  private String selectTextForms() {
    return schemaVersion.valueColumns().stream()
        .filter(column -> !column.isExactInJson())
        .map(
            column ->
                "%s, %s COLLATE \"C\""
                    .formatted(
                        Sql.quoteLiteral(column.name()),
                        column.toText("r." + column.getQuotedName())))
        .collect(Collectors.joining(", ", "jsonb_object(ARRAY[", "]::text[])"));
  }

  /** A user's type gets its text form, because its cast to json would run as the agent's role. */
  private static String selectJson(List<Column> columns) {
    return columns.stream()
        .map(
            column -> {
              String value = "r." + column.getQuotedName();
              return (Set.of("enum", "other").contains(column.baseType())
                      ? column.toText(value)
                      : column.toJsonInput(value))
                  + " AS "
                  + column.getQuotedName();
            })
        .collect(Collectors.joining(", ", "(SELECT to_jsonb(j.*) FROM (SELECT ", ") j)"));
  }

  private String captureUpdates(String oldSource, String newSource) {
    String values = UnchangedColumns.selectValues(schemaVersion, "r");
    String keepsKey = " n WHERE n.local_counter = n.counter AND ";
    Map<String, String> variables = new HashMap<>();
    variables.put("token_guard", TokenSql.getWriteGuard(table, selectRows(oldSource, "")));
    variables.put("log_stale_saves", logStaleSaves(oldSource));
    variables.put("old_values", values);
    variables.put("old_source", oldSource);
    variables.put(
        "append_single",
        appendSingle(
            formatStamp(UnchangedColumns.compareValues(schemaVersion, "old_row", "n")),
            "old_row.origin, old_row.counter",
            selectRows(newSource, getImageColumns() + values)
                + keepsKey
                + "n.version > old_row.version"));
    variables.put("numbered_old_rows", selectNumberedRows(oldSource, values));
    variables.put("numbered_new_rows", selectNumberedRows(newSource, values));
    variables.put("unchanged_columns", UnchangedColumns.compareValues(schemaVersion, "o", "n"));
    variables.put(
        "append_bulk",
        appendBulk(
            formatStamp("masks[n.row_index]"),
            UPDATE_BASE,
            selectNumberedRows(newSource, getImageColumns()) + keepsKey + IS_CHANGED));
    variables.put("capture_key_changes", isPartitioned ? "" : captureKeyChanges());
    return renderFragment("updates", selectRows(oldSource, ""), variables);
  }

  /** {@code unchangedColumns} is SQL for the bits of {@link UnchangedColumns}. */
  private static String formatStamp(String unchangedColumns) {
    return STAMP.replace("n.token_epoch::int8", "n.token_epoch::int8 | " + unchangedColumns);
  }

  private String captureKeyChanges() {
    String filter = "(SELECT * FROM %s n WHERE key_changes[n.row_index])";
    String newRows = selectNumberedRows("new_rows", getImageColumns());
    String oldRows = selectNumberedRows("old_rows", "");
    String oldKeys = filter.formatted(oldRows);
    String newKeys =
        selectNumberedRows(
            "new_rows", ", " + KindColumns.getNewKey(schemaVersion, "r") + " AS new_key");
    KeyChanges keyChanges =
        new KeyChanges(
            "SELECT n.new_key INTO changed_key FROM %s n;".formatted(filter.formatted(newKeys)),
            "(SELECT n.*, k.new_key FROM %s n FULL JOIN (SELECT k.row_index, k.new_key FROM %s k) k USING (row_index) OFFSET 0)"
                .formatted(oldKeys, filter.formatted(newKeys)));
    return renderFragment(
        "key_changes",
        newRows,
        Map.of(
            "is_changed", IS_CHANGED,
            "capture_old_keys", captureDeletes(oldKeys, "", "", keyChanges),
            "capture_new_keys", captureInserts(filter.formatted(newRows)),
            "restamp_old_keys", restampRows(oldKeys),
            "queue_checks", queueChecks(filter.formatted(newRows))));
  }

  private String queueChecks(String rows) {
    return renderFragment("queue_checks", rows, Map.of());
  }

  private String captureDeletes(
      String rows, String logStaleDeletes, String restamp, @Nullable KeyChanges keyChanges) {
    String stamp = "rowship.get_origin(), drawn_counter, new_version, deleted_at, epoch, holder";
    String tombstone = "(" + stamp + ", deleted_key, changed_key)";
    String storeDeletes =
        """
        WITH n AS MATERIALIZED (
          SELECT rowship.get_origin() AS origin,
            coalesce(CASE WHEN rowship.is_drawing_block() THEN rowship.advance_block_position() END, rowship.draw_counter()) AS counter,
            n.version + 1 AS version, clock_timestamp() AS edited_at, n.token_epoch, n.token_holder, n.compact_key,
            n.origin AS base_origin, n.counter AS base_counter, %s AS new_key%s FROM %s n WHERE %s),
        stored AS (INSERT INTO %s SELECT n.origin, n.counter, n.version, n.edited_at, n.token_epoch, n.token_holder, n.compact_key, n.new_key FROM n"""
            .formatted(
                keyChanges == null ? "NULL::text" : "n.new_key",
                TokenSql.selectGuardColumns(table, "n"),
                keyChanges == null ? rows : keyChanges.bulkRows(),
                claimDelete("n.origin, n.counter, n.compact_key"),
                tombstones.getName());
    String selectDeletes =
        selectDelete("n.base_origin, n.base_counter", keyChanges != null)
            + " FROM n UNION ALL "
            + selectHint("n.base_origin, n.base_counter")
            + " FROM n WHERE delete_mark IS NOT NULL";
    String single =
        "(VALUES %s) n (origin, counter, version, edited_at, token_epoch, token_holder, compact_key, new_key)"
            .formatted(tombstone);
    Map<String, String> variables = new HashMap<>();
    variables.put("token_guard", TokenSql.getWriteGuard(table, rows));
    variables.put("log_stale_deletes", logStaleDeletes);
    variables.put("tombstone", tombstone);
    variables.put("read_new_key", keyChanges == null ? "" : keyChanges.singleRead());
    variables.put("old_key_match", joinKeyColumns("t.%s = old_key.k%s", " AND "));
    variables.put(
        "claim_single",
        isPartitioned
            ? "EXIT deletes WHEN NOT " + claimDelete(SINGLE_BASE + ", deleted_key") + ";"
            : "");
    variables.put(
        "append_single",
        appendRow(selectDelete(SINGLE_BASE, keyChanges != null) + " FROM " + single)
            + "IF delete_mark IS NOT NULL THEN %s END IF;"
                .formatted(appendChunks(selectHint(SINGLE_BASE) + " FROM " + single)));
    variables.put(
        "replace_single",
        appendChunks(
            replaceTombstones(
                "(SELECT n.*%s FROM %s, %s r) n"
                    .formatted(TokenSql.selectGuardColumns(table, "r"), single, rows))));
    variables.put("append_bulk", appendChunks(storeDeletes + ") " + selectDeletes));
    variables.put(
        "append_bulk_with_links",
        appendChunks(
            "%s ON CONFLICT DO NOTHING RETURNING counter) %s UNION ALL %s"
                .formatted(
                    storeDeletes,
                    selectDeletes,
                    replaceTombstones(
                        """
                        (SELECT n.* FROM n FULL JOIN stored s USING (counter)
                          WHERE s.counter IS NULL AND (SELECT count(*) FROM stored) < (SELECT count(*) FROM n) OFFSET 0) n"""))));
    variables.put("restamp", restamp);
    return renderFragment("deletes", rows, variables);
  }

  /** A hint is a link of version 0 that has the mark and the trigger depth in its token fields. */
  private String selectHint(String base) {
    return selectLink(
        "n.origin, n.counter, 0::int8, n.edited_at, greatest(delete_mark, 0), least(pg_trigger_depth(), %s)"
            .formatted(Office.MAX_ID),
        base,
        "n");
  }

  private String claimDelete(String arguments) {
    return isPartitioned
        ? "(NOT rowship.captures_rows(true) OR rowship.claim_delete(%s, %s))"
            .formatted(table.id(), arguments)
        : "true";
  }

  /**
   * Stores the tombstones {@code n} over those that their keys have, and selects the links. The
   * insert of each deleted row is not captured yet, and its guard will not see the replaced one.
   */
  private String replaceTombstones(String source) {
    return selectLinks(
        "n",
        "%s, rowship.replace_tombstone(ROW(%s, n.compact_key, n.new_key)::%s) d%s"
            .formatted(source, STAMP, tombstones.getName(), TokenSql.getInsertFilter(table)));
  }

  /** The insert of a row that is still stored has named the tombstone, and needs no link. */
  private String restampRows(String rows) {
    String storedPair = "LATERAL %s t, LATERAL %s d".formatted(findStoredRow(), findTombstone());
    String unlinkedPairs =
        "%s n, %s WHERE (t.counter, t.origin) <> (n.counter, n.origin)".formatted(rows, storedPair);
    return renderFragment(
        "restamp",
        rows,
        Map.of(
            // ANY leaves the planner only an index probe for each key.
            "key_match", joinKeyColumns("t.%s = ANY (ARRAY[d.k%s])", " AND "),
            "stored_pair", storedPair,
            "append_links", appendChunks(selectLinks("t", unlinkedPairs))));
  }

  /** States that the change with the alias {@code change} descends from the tombstone {@code d}. */
  private String selectLinks(String change, String source) {
    String stamp =
        "%1$s.origin, %1$s.counter, d.version + 1, d.edited_at, rowship.get_next_epoch(d.token_epoch, d.token_holder, %1$s.token_holder), %1$s.token_holder"
            .formatted(change);
    return selectLink(stamp, "d.origin, d.counter", "d") + " FROM " + source;
  }

  private String selectLink(String stamp, String base, String tombstone) {
    return selectTombstone(stamp, base, Change.LINK_SCHEMA_VERSION_ID, tombstone, "NULL::bytea");
  }

  private String selectDelete(String base, boolean hasNewKey) {
    return selectTombstone(
        STAMP
            + KindColumns.getEditFlag(table)
            + (hasNewKey ? KindColumns.getKeyChangeFlag("n.new_key") : ""),
        base,
        schemaVersion.id(),
        "n",
        hasNewKey ? KindColumns.getDeleteValues("n.new_key") : "NULL::bytea");
  }

  private String selectTombstone(
      String stamp, String base, int schemaVersionId, String tombstone, String values) {
    return "SELECT %s, %s, %s, %s, %s, %s"
        .formatted(
            stamp, table.id(), base, schemaVersionId, tombstones.getKeyImage(tombstone), values);
  }

  private String appendSingle(String stamp, String base, String source) {
    String values = checkImage("n.row_values", Change.MAX_IMAGE_BYTES, "row");
    return appendRow(selectChanges(stamp, base, values, source));
  }

  private String appendBulk(String stamp, String base, String source) {
    return appendChunks(selectChanges(stamp, base, "n.row_values", source));
  }

  private String selectChanges(String stamp, String base, String values, String source) {
    boolean hasLongKeys =
        schemaVersion.keyColumns().stream()
            .map(Column::getImageType)
            .anyMatch(type -> type == WireType.BYTEA || type == WireType.NUMERIC);
    String key = hasLongKeys ? checkImage("n.key", MAX_KEY_BYTES, "key") : "n.key";
    return "SELECT %s, %s, %s, %s, %s, %s FROM %s"
        .formatted(
            stamp + KindColumns.getEditFlag(table),
            table.id(),
            base,
            schemaVersion.id(),
            key,
            values,
            source);
  }

  private static String checkImage(String image, int maxBytes, String kind) {
    return "rowship.check_image(%s, %s, '%s', TG_RELID)".formatted(image, maxBytes, kind);
  }

  private static String getBulkCondition(String rows) {
    return "EXISTS (SELECT FROM " + rows + " n OFFSET 1)";
  }

  private String findTombstone() {
    return "(SELECT * FROM %s d WHERE d.compact_key = n.compact_key OFFSET 0)"
        .formatted(tombstones.getName());
  }

  private String findStoredRow() {
    return """
        (SELECT t._origin AS origin, t._origin_counter AS counter, t._version AS version, t._token_holder AS token_holder
          FROM %s t WHERE %s OFFSET 0)"""
        .formatted(table.name(), joinKeyColumns("t.%s = n.k%s", " AND "));
  }

  /** A statement starts faster with a parameter for each field than with {@code NEW.*}. */
  private String selectFields(String record) {
    return Stream.concat(
            schemaVersion.getColumns().stream().map(Column::getQuotedName),
            StampColumns.NAMES.stream())
        .map(name -> record + "." + name + " AS " + name)
        .collect(Collectors.joining(", ", "(SELECT ", ")"));
  }

  private String getImageColumns() {
    return ", %s AS key, %s AS row_values"
        .formatted(schemaVersion.getKeyImage("r"), schemaVersion.getValuesImage("r"));
  }

  private String selectNumberedRows(String source, String extraColumns) {
    return selectRows(source, extraColumns + ", row_number() OVER () AS row_index");
  }

  /** Hides the application's column names. The planner omits the columns that are not used. */
  private String selectRows(String source, String extraColumns) {
    return """
        (SELECT r._origin AS origin, r._origin_counter AS counter, r._version AS version, r._edited_at AS edited_at, r._counter AS local_counter,
          r._token_epoch AS token_epoch, r._token_holder::int AS token_holder, %s AS compact_key, %s%s%s FROM %s r)"""
        .formatted(
            tombstones.getCompactKey("r"),
            joinKeyColumns("r.%s AS k%s", ", "),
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

  private String renderFragment(String name, String rows, Map<String, String> fragmentVariables) {
    Map<String, Object> variables = new HashMap<>(tableVariables);
    variables.putAll(fragmentVariables);
    variables.put("rows", rows);
    variables.put("key_columns", joinKeyColumns("n.k%2$s", ", "));
    variables.put("is_bulk", getBulkCondition(rows));
    variables.put("append_marker", OutboxSql.APPEND_MARKER);
    return SqlTemplate.render("capture/" + name + ".sql", variables);
  }
}
