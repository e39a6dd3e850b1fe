package org.rowship.storage.catalog;

import com.google.common.base.Joiner;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/** Generates the SQL that selects the rows of a subscription, and that refuses all others. */
public final class ScopeSql {
  private ScopeSql() {}

  /**
   * Returns the condition that an office with {@code subscription} holds {@code row}. It does not
   * depend on the search path, and can use an index of the scope columns.
   */
  public static String getRowCondition(Table table, Subscription subscription, String row) {
    if (table.scope().isShared() || !subscription.isPartial()) {
      return "true";
    }
    return table.getScopeColumns().stream()
        .map(
            column ->
                "%s.%s OPERATOR(pg_catalog.=) ANY (%s)"
                    .formatted(row, column.getQuotedName(), formatArray(column, subscription)))
        .collect(Collectors.joining(" OR ", "(", ")"));
  }

  /** Like {@link #getRowCondition} for the expression {@code keyImage}. It uses no index. */
  public static String getKeyCondition(Table table, Subscription subscription, String keyImage) {
    if (table.scope().isShared() || !subscription.isPartial()) {
      return "true";
    }
    List<String> conditions = new ArrayList<>();
    for (int keyIndex : table.scope().keyIndexes()) {
      Stream<byte[]> values =
          table.schemaVersion().keyColumns().get(keyIndex).wireType() == WireType.INT8
              ? subscription.getIntegers().stream().map(Longs::toByteArray)
              : subscription.getValues().stream()
                  .map(value -> value.getBytes(StandardCharsets.UTF_8));
      conditions.add(
          "rowship.get_key_field(%s, %s) = ANY (ARRAY[%s]::bytea[])"
              .formatted(
                  keyImage,
                  keyIndex,
                  values
                      .map(value -> "decode('" + HexFormat.of().formatHex(value) + "', 'hex')")
                      .collect(Collectors.joining(", "))));
    }
    return "(" + String.join(" OR ", conditions) + ")";
  }

  private static String formatArray(Column column, Subscription subscription) {
    return column.wireType() == WireType.INT8
        ? "'{%s}'::pg_catalog.int8[]".formatted(Joiner.on(',').join(subscription.getIntegers()))
        : subscription.getValues().stream()
            .map(Sql::quoteLiteral)
            .collect(Collectors.joining(", ", "ARRAY[", "]::pg_catalog.text[]"));
  }

  /**
   * Returns PL/pgSQL for the stamp trigger, which checks {@code NEW}. It is empty at a full office.
   */
  static String getRowGuard(Table table, Subscription subscription) {
    if (!subscription.isPartial() || table.isInternal()) {
      return "";
    } else if (table.scope().isShared()) {
      return "IF OLD._version IS NOT NULL THEN PERFORM rowship.check_shared_write(%s, OLD, NEW); END IF;"
          .formatted(CaptureTriggers.toRegclass(table.name()));
    }
    return "IF NOT %s THEN RAISE SQLSTATE 'RS003' USING MESSAGE = pg_catalog.concat(%s, ROW(%s), %s), HINT = %s; END IF;"
        .formatted(
            getRowCondition(table, subscription, "NEW"),
            Sql.quoteLiteral(
                "this office cannot write a row of %s with %s = "
                    .formatted(table.name(), formatColumnNames(table))),
            Column.joinColumns(table.getScopeColumns(), "NEW.%s", ", "),
            Sql.quoteLiteral(", because its subscription is " + subscription),
            Sql.quoteLiteral("Make this change at an office that holds the row."));
  }

  /**
   * Returns PL/pgSQL for a statement that has deleted a row or changed its key. It is empty at a
   * full office.
   */
  static String getDeleteGuard(Table table, Subscription subscription) {
    return subscription.isPartial() && !table.isInternal() && table.scope().isShared()
        ? "PERFORM rowship.check_shared_write(%s, NULL::int, NULL::int);"
            .formatted(CaptureTriggers.toRegclass(table.name()))
        : "";
  }

  /** Refuses a table that has a row which this office does not hold. */
  static void checkExistingRows(Connection connection, Table table) throws SQLException {
    Subscription subscription = SubsetStore.readLocalSubscription(connection);
    if (!subscription.isPartial() || table.scope().isShared()) {
      return;
    }
    List<String> keys =
        Sql.queryStrings(
            connection,
            "SELECT ROW(%s)::text FROM %s t WHERE NOT %s LIMIT 1"
                .formatted(
                    table.schemaVersion().joinKeyColumns("t.%s", ", "),
                    table.name(),
                    getRowCondition(table, subscription, "t")));
    if (!keys.isEmpty()) {
      throw new IllegalArgumentException(
          "table %s has the row with the key %s, whose scope %s is outside this office's subscription %s; move such rows to an office that holds them, and delete them here"
              .formatted(table.name(), keys.get(0), formatColumnNames(table), subscription));
    }
  }

  private static String formatColumnNames(Table table) {
    return table.getScopeColumns().stream()
        .map(Column::name)
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
