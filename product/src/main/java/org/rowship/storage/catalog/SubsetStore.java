package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.database.Sql;

/** Reads and writes the tables' scopes and this database's subscription. */
public final class SubsetStore {
  private SubsetStore() {}

  public static Subscription readLocalSubscription(Connection connection) throws SQLException {
    return Subscription.of(
        Sql.queryStrings(
            connection, "SELECT unnest(scope_values) FROM rowship.local_subscription"));
  }

  /** Returns whether the network has ever had a scope or a subscription. */
  public static boolean isInUse(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (TABLE rowship.table_scope) OR EXISTS (TABLE rowship.office_subscription)");
  }

  /** It must precede the installation of the tables, whose triggers enforce it. */
  public static void insertLocalSubscription(Connection connection, Subscription subscription)
      throws SQLException {
    if (subscription.isPartial()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.local_subscription VALUES (?)",
          (Object) subscription.getValues().toArray(String[]::new));
    }
  }

  /** Returns the scopes by table ID, including those of removed tables. */
  static Map<Integer, Scope> readScopes(Connection connection, int minTableId, int maxTableId)
      throws SQLException {
    Map<Integer, Scope> scopes = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT scoped_table_id, key_indexes::text[] FROM rowship.table_scope WHERE scoped_table_id BETWEEN ? AND ?",
        row ->
            scopes.put(
                row.getInt(1),
                new Scope(Sql.getStrings(row, 2).stream().map(Integer::valueOf).toList())),
        minTableId,
        maxTableId);
    return scopes;
  }

  /** {@link ScopeChecks} must have accepted {@code scope} for the table. */
  static void insertScope(Connection connection, int tableId, String tableName, ScopeConfig scope)
      throws SQLException {
    if (!scope.isEmpty()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.table_scope VALUES (?, ARRAY(SELECT array_position(rowship.get_key_columns(?::regclass), name) - 1 FROM unnest(?::text[]) name))",
          tableId,
          tableName,
          scope.getColumnNames().stream().map(ScopeChecks::parseName).toArray(String[]::new));
    }
  }
}
