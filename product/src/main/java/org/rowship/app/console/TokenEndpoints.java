package org.rowship.app.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenKeys;
import org.rowship.coordination.token.TokenStatus;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;

/** The console's view of edit tokens. */
public final class TokenEndpoints {
  private static final int PAGE_SIZE = 50;
  private static final Endpoint<HolderRequest, Holders> HOLDERS =
      new Endpoint<>("console/token-holders", HolderRequest.class, Holders.class);

  /**
   * Without {@code table}, it selects the first protected one; without {@code key}, the first rows.
   */
  record HolderRequest(@Nullable String table, @Nullable String key) {}

  record Holders(List<String> tables, List<Holder> holders) {}

  record Holder(String rowKey, @Nullable String office, long epoch, boolean hasRow) {}

  private TokenEndpoints() {}

  public static void register(AdminServer admin, Database database) {
    new ConsoleDatabase(admin, database).register(HOLDERS, TokenEndpoints::listHolders);
  }

  private static Holders listHolders(Connection connection, HolderRequest request)
      throws SQLException {
    List<String> tables =
        Sql.queryStrings(
            connection,
            "SELECT relation::text FROM rowship.replicated_table WHERE token ORDER BY 1");
    if (tables.isEmpty()) {
      return new Holders(tables, List.of());
    }
    String table = request.table() == null ? tables.get(0) : request.table();
    if (!tables.contains(table)) {
      throw new IllegalArgumentException("table " + table + " is not protected by tokens");
    }
    return new Holders(tables, readHolders(connection, table, request.key()));
  }

  private static List<Holder> readHolders(Connection connection, String table, @Nullable String key)
      throws SQLException {
    if (key != null) {
      List<String> keys = TokenKeys.parseKeys(connection, table, List.of(key));
      TokenStatus status = TokenStatus.readAll(connection, table, keys).get(0);
      boolean hasRow =
          Sql.queryBoolean(
              connection,
              "SELECT rowship.get_stamped_row(?::regclass, ?::jsonb) IS NOT NULL",
              table,
              status.rowKey());
      return List.of(new Holder(status.rowKey(), status.holder(), status.epoch(), hasRow));
    }
    String keyColumns =
        Sql.queryStrings(connection, "SELECT unnest(rowship.get_key_columns(?::regclass))", table)
            .stream()
            .map(name -> "t." + Sql.quoteIdentifier(name))
            .collect(Collectors.joining(", "));
    return Sql.query(
        connection,
        """
        SELECT (SELECT to_jsonb(k.*) FROM (SELECT %1$s) k), rowship.get_office_name(t._token_holder), t._token_epoch
        FROM %2$s t ORDER BY %1$s LIMIT %3$s
        """
            .formatted(keyColumns, table, PAGE_SIZE),
        row -> new Holder(row.getString(1), row.getString(2), row.getLong(3), true));
  }
}
