package org.rowship.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/** Summarizes an office's tables with plain SQL, so that a check does not rely on the engine. */
public final class TableDigests {
  public static final String EMPTY_DIGEST = "0 rows, hash 0";

  /** The columns that differ between copies by design are left out, and column order is ignored. */
  private static final String DIGEST_QUERY =
      """
      SELECT count(*) || ' rows, hash ' || coalesce(sum(hashtextextended(r::text, 0)), 0)
      FROM (SELECT %s FROM %s WHERE %s) r
      """;

  private static final String DIGESTS_BY_VALUE_QUERY =
      """
      SELECT value, sum(row_count) || ' rows, hash ' || sum(hash)
      FROM (SELECT %3$s, count(*) AS row_count, sum(hashtextextended(r::text, 0)) AS hash
        FROM (SELECT %1$s FROM %2$s) r GROUP BY %3$s) routes,
        LATERAL (SELECT DISTINCT unnest(ARRAY[%3$s])::text AS value) scope
      GROUP BY value
      """;

  private static final String COLUMNS_QUERY =
      """
      SELECT string_agg(quote_ident(attname), ', ' ORDER BY attname) FROM pg_attribute
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
        AND attname NOT IN ('_counter', '_source')
      """;

  private TableDigests() {}

  /** Returns the row count and a hash of the values and stamps, by table name. */
  public static Map<String, String> computeDigests(LocalOffice office, List<String> tables)
      throws SQLException {
    return computeDigests(office.getServer().getAdminUrl(), tables);
  }

  public static Map<String, String> computeDigests(String adminUrl, List<String> tables)
      throws SQLException {
    return computeDigests(adminUrl, tables, table -> "true");
  }

  /** Returns what an office with {@code subscription} must have of the rows of {@code office}. */
  public static Map<String, String> computeHeldDigests(
      LocalOffice office, List<TableConfig> tables, Subscription subscription) throws SQLException {
    return computeHeldDigests(office.getServer().getAdminUrl(), tables, subscription);
  }

  public static Map<String, String> computeHeldDigests(
      String adminUrl, List<TableConfig> tables, Subscription subscription) throws SQLException {
    Map<String, TableConfig> tablesByName = Maps.uniqueIndex(tables, TableConfig::name);
    String values =
        subscription.getValues().stream().map(Sql::quoteLiteral).collect(Collectors.joining(", "));
    return computeDigests(
        adminUrl,
        List.copyOf(tablesByName.keySet()),
        name -> {
          List<String> columns = requireNonNull(tablesByName.get(name)).scope().getColumnNames();
          return columns.isEmpty()
              ? "true"
              : "ARRAY[%s::text] && ARRAY[%s]".formatted(String.join("::text, ", columns), values);
        });
  }

  /**
   * Returns, from one scan, the digest of {@code table} for each subscription of one value. The
   * {@code scopeColumns} must have one type.
   */
  public static Map<String, String> computeDigestsByValue(
      String adminUrl, String table, List<String> scopeColumns) throws SQLException {
    Map<String, String> digests = new TreeMap<>();
    try (Connection connection = new Database(adminUrl).connect()) {
      Sql.execute(connection, "SET search_path = public");
      String columns = Sql.queryString(connection, COLUMNS_QUERY, table);
      Sql.forEachRow(
          connection,
          DIGESTS_BY_VALUE_QUERY.formatted(columns, table, String.join(", ", scopeColumns)),
          row -> digests.put(row.getString(1), row.getString(2)));
    }
    return digests;
  }

  private static Map<String, String> computeDigests(
      String adminUrl, List<String> tables, UnaryOperator<String> conditions) throws SQLException {
    Map<String, String> digests = new TreeMap<>();
    try (Connection connection = new Database(adminUrl).connect()) {
      Sql.execute(connection, "SET search_path = public");
      for (String table : tables) {
        String columns = Sql.queryString(connection, COLUMNS_QUERY, table);
        String query = DIGEST_QUERY.formatted(columns, table, conditions.apply(table));
        digests.put(table, Sql.queryString(connection, query));
      }
    }
    return digests;
  }
}
