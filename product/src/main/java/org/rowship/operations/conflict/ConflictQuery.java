package org.rowship.operations.conflict;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.TableInstaller;

/**
 * The SQL of a {@link Conflict.Filter}. The public view is a security barrier, which cannot return
 * rows in index order, so it selects from the base tables. Values are literals, so that the planner
 * can use their statistics.
 */
final class ConflictQuery {
  static final String APPLICATION_TABLES =
      """
      rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation AND c.relnamespace <> 'rowship'::regnamespace
      """;

  /** An entry that is not superseded. The server computes the subquery once. */
  private static final String IS_CURRENT =
      "(is_head AND conflict_id NOT IN (SELECT conflict_id FROM rowship.key_change_eviction))";

  private static final long BEFORE_FIRST_ID = -1;

  private ConflictQuery() {}

  static String createFromClause(
      Connection connection, Conflict.Filter filter, @Nullable Long afterId) throws SQLException {
    String idBound = "conflict_id > " + (afterId == null ? BEFORE_FIRST_ID : afterId);
    // Repeating the bound lets a merge join skip the resolutions before it.
    String isResolved =
        "EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id AND r.%s)"
            .formatted(idBound);
    List<String> conditions =
        new ArrayList<>(
            List.of(
                idBound,
                filter.state() == Conflict.State.PROVISIONAL ? "NOT is_reported" : "is_reported"));
    conditions.add("table_id = ANY ('{%s}')".formatted(listTableIds(connection, filter.table())));
    conditions.add(
        switch (filter.state()) {
          case OPEN -> IS_CURRENT + " AND NOT " + isResolved;
          case PROVISIONAL -> "is_head AND colliders IS NOT NULL";
          case SUPERSEDED -> "NOT " + IS_CURRENT + " AND NOT " + isResolved;
          case RESOLVED -> isResolved;
        });
    if (filter.losingOffice() != null) {
      conditions.add(
          "origin >> 48 IN (SELECT id FROM rowship.office WHERE name = %s)"
              .formatted(Sql.quoteLiteral(filter.losingOffice())));
    }
    if (filter.kind() != null) {
      conditions.add("kind = " + Sql.quoteLiteral(filter.kind()));
    }
    if (filter.key() != null) {
      conditions.add(matchKey(filter.key(), "strpos(lower(v.value), lower(%s)) > 0"));
    }
    if (filter.conflictIds() != null) {
      conditions.add(
          "conflict_id = ANY ('{%s}')".formatted(Joiner.on(',').join(filter.conflictIds())));
    }
    return "FROM rowship.conflict_log e WHERE " + String.join(" AND ", conditions);
  }

  /** A key that equals the search text precedes those that contain it. */
  static String createOrderClause(Conflict.Filter filter, Conflict.Order order) {
    return "ORDER BY "
        + (filter.key() == null ? "" : "(" + matchKey(filter.key(), "v.value = %s") + ") DESC, ")
        + switch (order) {
          case NEWEST -> "edited_at DESC";
          case OLDEST -> "edited_at";
          case KEY -> "row_key, table_id";
          case KEY_DESCENDING -> "row_key DESC, table_id";
          case OFFICE -> "(SELECT name FROM rowship.office o WHERE o.id = e.origin >> 48), row_key";
          case KIND -> "kind, row_key";
        }
        + ", conflict_id";
  }

  private static String matchKey(String text, String valueCondition) {
    if (isJsonObject(text)) {
      return "row_key @> " + Sql.quoteLiteral(text);
    }
    return Splitter.on(',')
        .trimResults()
        .splitToStream(text)
        .map(term -> matchTerm(term, valueCondition))
        .collect(Collectors.joining(" AND "));
  }

  /** A term like {@code id: 7} also matches that column's value. */
  private static String matchTerm(String term, String valueCondition) {
    String condition = valueCondition.formatted(Sql.quoteLiteral(term));
    List<String> parts =
        Splitter.on(':').limit(2).trimResults(CharMatcher.anyOf(" \"")).splitToList(term);
    if (parts.size() == 2) {
      condition +=
          " OR v.key = %s AND %s"
              .formatted(
                  Sql.quoteLiteral(parts.get(0)),
                  valueCondition.formatted(Sql.quoteLiteral(parts.get(1))));
    }
    return "EXISTS (SELECT FROM jsonb_each_text(row_key) v WHERE " + condition + ")";
  }

  private static boolean isJsonObject(String text) {
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text)
          .isObject();
    } catch (IOException e) {
      return false;
    }
  }

  private static String listTableIds(Connection connection, @Nullable String table)
      throws SQLException {
    String tableName = table == null ? null : TableInstaller.resolveName(connection, table);
    List<String> tableIds =
        Sql.queryStrings(
            connection,
            "SELECT table_id FROM "
                + APPLICATION_TABLES
                + " WHERE relation = coalesce(?::regclass, relation)",
            tableName);
    if (tableName != null && tableIds.isEmpty()) {
      throw new IllegalArgumentException("table " + tableName + " is not replicated");
    }
    return String.join(",", tableIds);
  }
}
