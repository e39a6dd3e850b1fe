package org.rowship.storage.catalog;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** Finds subscription values that no row can have. A subscription cannot be corrected later. */
public final class SubscriptionChecks {
  private final boolean hasOnlyIntegerScopes;

  /** Reads the types of the scope columns of {@code tables}. It needs no schema {@code rowship}. */
  public SubscriptionChecks(Connection connection, List<TableConfig> tables) throws SQLException {
    List<String> typeCategories = new ArrayList<>();
    for (TableConfig table : tables) {
      for (String configuredName : table.scope().getColumnNames()) {
        typeCategories.add(
            Sql.queryString(
                connection,
                "SELECT coalesce(min(typcategory::text), '') FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = ?::regclass AND attname = ?",
                TableInstaller.findName(connection, table.name()).orElse(null),
                ScopeChecks.parseName(configuredName)));
      }
    }
    hasOnlyIntegerScopes =
        !typeCategories.isEmpty() && typeCategories.stream().allMatch("N"::equals);
  }

  public static SubscriptionChecks ofReplicatedTables(Connection connection) throws SQLException {
    return new SubscriptionChecks(
        connection, TableEntry.filterUserTables(TableEntry.readAll(connection)));
  }

  /** Returns the values of {@code values} that match no scope column's type. */
  public List<String> findUnmatchableValues(List<String> values) {
    return values.stream()
        .filter(value -> hasOnlyIntegerScopes && Longs.tryParse(value) == null)
        .toList();
  }

  /** Returns a message with a remedy for each such value. */
  public List<String> findObstacles(String officeName, List<String> values) {
    return findUnmatchableValues(values).stream()
        .map(
            value ->
                "the subscription of office '%s' has the value '%s', which matches no row, because every scope column is an integer; list each integer, like 10,11,12, or omit the subscription for a full office"
                    .formatted(officeName, value))
        .toList();
  }

  public List<String> findObstacles(Office office) {
    return findObstacles(office.name(), office.subscription().getValues());
  }
}
