package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * After a restore, {@code nextval} repeats the keys that were issued after the backup until the
 * sequence is advanced. A write of such a key to a unique column advances it, and fails so that it
 * is retried.
 */
final class StaleKeyGuard {
  private static final Map<String, String> FUNCTIONS_BY_TYPE =
      Map.of("int8", "is_stale_key", "text", "has_stale_suffix", "varchar", "has_stale_suffix");

  private static final String CHECK =
      """
      IF (OLD.%1$s IS NULL OR NEW.%1$s OPERATOR(pg_catalog.<>) OLD.%1$s) AND rowship.%6$s(NEW.%1$s, %4$s, %5$s) THEN
        IF NOT EXISTS (SELECT FROM %2$s t WHERE t.%1$s OPERATOR(pg_catalog.=) NEW.%1$s) THEN
          RAISE serialization_failure USING MESSAGE = %3$s, HINT = 'The sequence has been advanced. Draw a new key, and repeat the transaction.';
        END IF;
      END IF;
      """;

  private StaleKeyGuard() {}

  /** Returns PL/pgSQL that checks the row {@code NEW}. */
  static String getTriggerCheck(Connection connection, Table table) throws SQLException {
    if (table.isInternal()) {
      return "";
    }
    List<String> uniqueColumnNames =
        Sql.query(
            connection,
            "SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = ?::regclass AND indisunique",
            row -> row.getString(1),
            table.name());
    String checks =
        table.schemaVersion().getColumns().stream()
            .filter(
                column ->
                    uniqueColumnNames.contains(column.name())
                        && FUNCTIONS_BY_TYPE.containsKey(column.baseType()))
            .map(
                column ->
                    CHECK.formatted(
                        column.getQuotedName(),
                        table.name(),
                        Sql.quoteLiteral(
                            "the key %s of %s comes from a sequence that was restored, and may have been issued before"
                                .formatted(column.getQuotedName(), table.name())),
                        Sql.quoteLiteral(table.name()),
                        Sql.quoteLiteral(column.name()),
                        FUNCTIONS_BY_TYPE.get(column.baseType())))
            .collect(Collectors.joining());
    return checks.isEmpty() ? "" : "IF rowship.may_be_restored() THEN\n" + checks + "END IF;\n";
  }
}
