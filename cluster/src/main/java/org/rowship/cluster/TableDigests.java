package org.rowship.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/** Summarizes an office's tables with plain SQL, so that a check does not rely on the engine. */
public final class TableDigests {
  /** The columns that differ between copies by design are left out, and column order is ignored. */
  private static final String DIGEST_QUERY =
      """
      SELECT count(*) || ' rows, hash ' || coalesce(sum(hashtextextended(r::text, 0)), 0)
      FROM (SELECT %s FROM %s) r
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
    Map<String, String> digests = new TreeMap<>();
    try (Connection connection = new Database(adminUrl).connect()) {
      Sql.execute(connection, "SET search_path = public");
      for (String table : tables) {
        String columns = Sql.queryString(connection, COLUMNS_QUERY, table);
        String query = DIGEST_QUERY.formatted(columns, table);
        digests.put(table, Sql.queryString(connection, query));
      }
    }
    return digests;
  }
}
