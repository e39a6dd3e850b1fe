package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/** Generates the token guard of a table's triggers, and the query that reads a key's token. */
public final class TokenSql {
  /** The internal table whose keys are the table tokens. */
  public static final String TABLE_TOKEN_NAME = "rowship.table_token";

  public static final int TABLE_TOKEN_ID = SchemaVersion.computeId(TABLE_TOKEN_NAME + " 0");

  private static final String LACKS_TOKEN =
      """
      CASE WHEN %1$s.token_holder <> rowship.get_office_id() THEN true
        WHEN (%4$s OR rowship.is_token_usable(%1$s.origin, %1$s.counter)) IS NOT TRUE THEN true
        WHEN %1$s.origin >> 48 <> rowship.get_office_id()
          THEN NOT rowship.check_transfer(%2$s, %3$s, %1$s.origin, %1$s.counter, %1$s.version, %1$s.edited_at, %1$s.token_epoch) END""";

  private static final String IS_INSERT_REFUSED =
      """
      CASE WHEN d.token_holder <> 0 THEN %s
        WHEN n.token_holder <> 0 AND %s IS NOT TRUE THEN
          CASE WHEN NOT rowship.may_insert_first_token(%s, n.home_key, n.token_epoch) THEN NOT %s END END""";

  private static final String INSERT_HOLDER =
      "coalesce(nullif(d.token_holder, 0), rowship.get_first_holder(%s, n.home_key))";

  /** The keys of one home office for which this office may create tokens form a range. */
  private static final String CHECK_FIRST_TOKENS =
      """
      may_create_all := NOT EXISTS (
        SELECT FROM %s WHERE CASE WHEN d.token_holder <> 0 THEN false ELSE n.token_holder <> 0 END GROUP BY n.home_key >> 51
        HAVING NOT (rowship.may_insert_first_token(%2$s, min(n.home_key), min(n.token_epoch)) AND rowship.may_create_token(%2$s, max(n.home_key))));""";

  private static final String TOKEN_QUERY =
      """
      SELECT s.holder, s.epoch, s.version, (s.origin >> 48)::int AS author_id, s.is_live,
        CASE WHEN s.holder <> rowship.get_office_id() THEN false WHEN s.is_first THEN rowship.is_first_token_usable(%1$s)
          ELSE rowship.is_token_usable(s.origin, s.counter) END AS is_usable
      FROM (
        SELECT coalesce(t._token_holder, e.token_holder, nullif(d.token_holder, 0), rowship.get_first_holder(%6$s, %1$s), -1) AS holder,
          coalesce(t._token_epoch, d.token_epoch, 0)::int8 AS epoch, coalesce(t._version, d.version, 0) AS version,
          coalesce(t._origin, d.origin, 0) AS origin, coalesce(t._origin_counter, d.counter, 0) AS counter,
          coalesce(t._version, e.version) IS NOT NULL AS is_live, t._version IS NULL AND coalesce(d.token_holder, 0) = 0 AS is_first
        FROM (SELECT) one LEFT JOIN %2$s t ON %3$s
          LEFT JOIN %4$s d ON d.compact_key = %5$s
          LEFT JOIN LATERAL (SELECT e.token_holder, e.version FROM rowship.violation e WHERE d.token_holder = 0
            AND (e.table_id, e.cause, e.key, e.origin, e.counter) = (%6$s, 'eviction', %7$s, d.origin, d.counter) OFFSET 0) e ON true
        OFFSET 0) s""";

  private TokenSql() {}

  /**
   * Returns a lateral subquery over the key columns of the alias {@code k}. Its one row has holder,
   * epoch, version, author_id, is_live and is_usable. An evicted row without a token counts as
   * live.
   *
   * @param keyMatch the condition that the row {@code t} has the key of {@code k}
   */
  public static String getTokenQuery(SchemaVersion schemaVersion, String keyMatch) {
    TombstoneTable tombstones = new TombstoneTable(schemaVersion);
    return TOKEN_QUERY.formatted(
        getHomeKey(schemaVersion, "k"),
        schemaVersion.tableName(),
        keyMatch,
        tombstones.getName(),
        tombstones.getCompactKey("k"),
        schemaVersion.tableId(),
        tombstones.getKeyImage("d"));
  }

  /** Returns SQL for the lowest epoch of a first token for the key of {@code row}. */
  public static String getMinFirstEpoch(SchemaVersion schemaVersion, String row) {
    return "rowship.get_min_first_epoch(%s, %s)"
        .formatted(
            schemaVersion.tableId(),
            // The stamp trigger has the application's search path, which cannot replace "bigint".
            hasHomeKey(schemaVersion)
                ? row + "." + schemaVersion.keyColumns().get(0).getQuotedName() + "::bigint"
                : "NULL");
  }

  /** Returns a query for the key image and the holder of each row and tombstone. */
  public static String getHolderQuery(SchemaVersion schemaVersion) {
    return "SELECT %s AS key, t._token_holder AS holder FROM %s t UNION ALL SELECT key, token_holder FROM %s d"
        .formatted(
            schemaVersion.getKeyImage("t"),
            schemaVersion.tableName(),
            new TombstoneTable(schemaVersion).getSubquery());
  }

  /** Returns SQL for the key of {@code row} as JSON, without running any cast of a user. */
  public static String getKeyJson(SchemaVersion schemaVersion, String row) {
    return "jsonb_build_object(%s)"
        .formatted(
            joinKeyColumns(
                schemaVersion,
                ", ",
                column -> {
                  String value = row + "." + column.getQuotedName();
                  return Sql.quoteLiteral(column.name())
                      + ", "
                      + (column.isExactInJson() ? value : column.toText(value));
                }));
  }

  /** Returns the columns of {@code row} that the guards need, each after a comma. */
  static String getGuardColumns(Table table, String row) {
    return table.token()
        ? ", %s AS key_json, %s AS home_key"
            .formatted(
                getKeyJson(table.schemaVersion(), row), getHomeKey(table.schemaVersion(), row))
        : "";
  }

  /** Returns a statement that refuses to update or delete {@code oldRows} without their tokens. */
  static String getWriteGuard(Table table, String oldRows) {
    return renderGuard(
        table,
        oldRows + " n",
        "n.token_holder <> 0 AND " + getTokenCheck(table, "n", "are_all_usable"),
        "n.token_holder",
        "");
  }

  /** {@code pairs} joins the inserted rows {@code n} to their tombstones {@code d}. */
  static String getInsertGuard(Table table, String pairs) {
    return renderGuard(
        table,
        pairs,
        IS_INSERT_REFUSED.formatted(
            getTokenCheck(table, "d", "are_all_usable"),
            "may_create_all",
            table.id(),
            "rowship.replaces_held_row(%s, n.compact_key, n.counter)".formatted(table.id())),
        INSERT_HOLDER.formatted(table.id()),
        CHECK_FIRST_TOKENS.formatted(pairs, table.id()));
  }

  /**
   * Returns {@link #getInsertGuard} as a WHERE clause, which is true unless it raises the error.
   */
  static String getInsertFilter(Table table) {
    return table.token()
        ? " WHERE CASE WHEN %s THEN rowship.raise_token_error(%s, n.key_json, %s) IS NULL ELSE true END"
            .formatted(
                IS_INSERT_REFUSED.formatted(
                    getTokenCheck(table, "d", "false"), "false", table.id(), "false"),
                Sql.quoteLiteral(table.name()),
                INSERT_HOLDER.formatted(table.id()))
        : "";
  }

  /** Passes on the columns of {@link #getGuardColumns}. */
  static String selectGuardColumns(Table table, String row) {
    return table.token() ? ", %1$s.key_json, %1$s.home_key".formatted(row) : "";
  }

  private static String renderGuard(
      Table table, String source, String isRefused, String holder, String firstTokenCheck) {
    if (!table.token()) {
      return "";
    }
    return SqlTemplate.render(
        "capture/token_guard.sql",
        Map.of(
            "relation", Sql.quoteLiteral(table.name()),
            "source", source,
            "is_refused", isRefused,
            "holder", holder,
            "check_first_tokens", firstTokenCheck));
  }

  private static String getTokenCheck(Table table, String row, String isUsable) {
    return LACKS_TOKEN.formatted(
        row, table.id(), new TombstoneTable(table.schemaVersion()).getKeyImage(row), isUsable);
  }

  /** Creates the table's token functions and returns the token variables of its stamp trigger. */
  static Map<String, String> install(
      Connection connection, Table table, int officeId, Map<String, Object> triggerVariables)
      throws SQLException {
    if (!table.token()) {
      return Map.of(
          "has_tokens",
          "false",
          "first_token_holder",
          "0::smallint",
          "first_token_epoch",
          "0",
          "record_removal",
          "",
          "record_delete",
          "",
          "may_insert_first_token",
          "false");
    }
    SchemaVersion schemaVersion = table.schemaVersion();
    Map<String, Object> variables = new HashMap<>(triggerVariables);
    variables.put("condition", table.tokenCondition() == null ? "true" : table.tokenCondition());
    variables.put("row_columns", readRowColumns(connection, table));
    variables.put("key_image", schemaVersion.getKeyImage("k"));
    variables.put("holder_query", getHolderQuery(schemaVersion));
    variables.put(
        "image_home_key",
        hasHomeKey(schemaVersion)
            ? "('x' || encode(substr(%s, 1, 8), 'hex'))::bit(64)::int8"
                .formatted(new TombstoneTable(schemaVersion).compactImage("h.key"))
            : "NULL");
    variables.put("token_query", getTokenQuery(schemaVersion, schemaVersion.getKeyMatch("k")));
    variables.put(
        "key_declarations",
        joinKeyColumns(
            schemaVersion, ", ", column -> column.getQuotedName() + " " + column.declaredType()));
    Sql.execute(connection, SqlTemplate.render("token_table.sql", variables));

    String isProtected =
        table.tokenCondition() == null ? "true" : "rowship.is_protected_" + table.id() + "(NEW)";
    String recordRemoval = "PERFORM rowship.record_removal_" + table.id() + "(OLD, OLD.xmin);";
    return Map.of(
        "record_removal",
        recordRemoval,
        "record_delete",
        "IF pg_catalog.texteq(TG_OP, 'DELETE') THEN " + recordRemoval + " RETURN OLD; END IF;",
        "may_insert_first_token",
        "rowship.may_insert_first_token(%s, %s, NEW._token_epoch)"
            .formatted(table.id(), getHomeKey(schemaVersion, "NEW")),
        "has_tokens",
        "true",
        "first_token_holder",
        "CASE WHEN %s THEN %s ELSE 0 END".formatted(isProtected, officeId),
        "first_token_epoch",
        "CASE WHEN NEW._token_holder OPERATOR(pg_catalog.=) 0 THEN 0 ELSE greatest(1, %s) END"
            .formatted(getMinFirstEpoch(schemaVersion, "NEW")));
  }

  /**
   * Returns a select list that computes the generated columns, which a BEFORE trigger's row lacks.
   */
  private static String readRowColumns(Connection connection, Table table) throws SQLException {
    return Sql.queryString(
        connection,
        """
        SELECT CASE WHEN bool_or(attgenerated <> '') THEN string_agg(CASE WHEN attgenerated <> ''
          THEN format('(%s)::%s %s AS %I', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod),
            'COLLATE ' || nullif(attcollation, 0)::regcollation, attname)
          ELSE quote_ident(attname) END, ', ' ORDER BY attnum) ELSE '*' END
        FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
        """,
        table.name());
  }

  /**
   * Evaluates {@code token_condition} for the rows that {@code table} had before it was enabled.
   */
  static void protectSeededRows(Connection connection, Table table) throws SQLException {
    runWithCondition(
        connection,
        table,
        "SET LOCAL session_replication_role = replica; UPDATE %s t SET _token_holder = 0 WHERE (\n%s\n) IS NOT TRUE; SET LOCAL session_replication_role = DEFAULT");
  }

  /** Fails if {@code token_condition} cannot be evaluated for each row. */
  static void checkCondition(Connection connection, Table table) throws SQLException {
    runWithCondition(connection, table, "SELECT count(*) FROM %s t WHERE (\n%s\n)");
  }

  private static void runWithCondition(Connection connection, Table table, String scriptFormat)
      throws SQLException {
    if (table.tokenCondition() == null) {
      return;
    }
    try {
      // The triggers resolve the condition's names without the application's search path.
      Sql.execute(
          connection,
          "SELECT FROM %s t WHERE (\n%s\n) IS NOT TRUE LIMIT 0"
              .formatted(table.name(), table.tokenCondition()));
      ApplicationSettings.executeScript(
          connection, scriptFormat.formatted(table.name(), table.tokenCondition()));
    } catch (SQLException e) {
      throw new IllegalArgumentException(
          "token_condition '%s' of table %s is invalid: %s"
              .formatted(table.tokenCondition(), table.name(), e.getMessage()),
          e);
    }
  }

  private static String getHomeKey(SchemaVersion schemaVersion, String row) {
    return hasHomeKey(schemaVersion) ? schemaVersion.keyColumns().get(0).toWire(row) : "NULL::int8";
  }

  private static boolean hasHomeKey(SchemaVersion schemaVersion) {
    return schemaVersion.keyColumns().get(0).baseType().equals("int8");
  }

  private static String joinKeyColumns(
      SchemaVersion schemaVersion, String separator, Function<Column, String> format) {
    return schemaVersion.keyColumns().stream().map(format).collect(Collectors.joining(separator));
  }
}
