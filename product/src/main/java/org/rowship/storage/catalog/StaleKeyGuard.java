package org.rowship.storage.catalog;

import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;

/**
 * After a restore, {@code nextval} repeats the keys that were issued after the backup until the
 * sequence is advanced. An insert of such a key advances it, and fails so that it is retried.
 */
final class StaleKeyGuard {
  private static final String CHECK =
      """
      IF rowship.may_be_restored() AND OLD._version IS NULL THEN
        IF rowship.is_stale_key(NEW.%1$s, %4$s, %5$s) AND NOT EXISTS (SELECT FROM %2$s t WHERE t.%1$s OPERATOR(pg_catalog.=) NEW.%1$s) THEN
          RAISE serialization_failure USING MESSAGE = %3$s, HINT = 'The sequence has been advanced. Draw a new key, and repeat the transaction.';
        END IF;
      END IF;
      """;

  private StaleKeyGuard() {}

  /** Returns PL/pgSQL that checks the row {@code NEW}. */
  static String getTriggerCheck(Table table) {
    return table.schemaVersion().keyColumns().stream()
        .filter(column -> column.baseType().equals("int8") && !table.isInternal())
        .map(
            column ->
                CHECK.formatted(
                    column.getQuotedName(),
                    table.name(),
                    Sql.quoteLiteral(
                        "the key %s of %s comes from a sequence that was restored, and may have been issued before"
                            .formatted(column.getQuotedName(), table.name())),
                    Sql.quoteLiteral(table.name()),
                    Sql.quoteLiteral(column.name())))
        .collect(Collectors.joining());
  }
}
