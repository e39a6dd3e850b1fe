package org.rowship.storage.catalog;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.conflict.WriterRule;
import org.rowship.core.topology.TableWriters;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/** Stores the tables' lists of writers, and installs the trigger that refuses other offices. */
public final class WriterStore {
  private WriterStore() {}

  /** Returns the value of a column {@code writers}. */
  public static @Nullable String encodeWriters(TableWriters writers) {
    return writers.admitsAll() ? null : Json.encodeText(writers);
  }

  public static TableWriters decodeWriters(@Nullable String json) {
    return json == null
        ? TableWriters.ALL
        : Json.decode(json.getBytes(StandardCharsets.UTF_8), TableWriters.class);
  }

  /** The caller must renew the table's schema version and its triggers. */
  public static void updateWriters(Connection connection, int tableId, TableWriters writers)
      throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.replicated_table SET writers = ?::jsonb WHERE table_id = ?",
        encodeWriters(writers),
        tableId);
  }

  /** Keeps the list of {@code earlier}, whose schema version a recorded step has replaced. */
  public static void recordEarlierWriters(Connection connection, Table earlier)
      throws SQLException {
    if (!earlier.writers().admitsAll()) {
      Sql.update(
          connection,
          "UPDATE rowship.earlier_shape SET writers = ?::jsonb WHERE shape_id = ?",
          encodeWriters(earlier.writers()),
          earlier.schemaVersion().id());
    }
  }

  /** Returns the rule for the current schema versions of {@code tables} and all earlier ones. */
  static WriterRule readRule(Connection connection, List<Table> tables) throws SQLException {
    Map<Integer, TableWriters> writersById = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT shape_id, writers::text FROM rowship.earlier_shape WHERE writers IS NOT NULL",
        row -> writersById.put(row.getInt(1), decodeWriters(row.getString(2))));
    for (Table table : tables) {
      if (!table.writers().admitsAll()) {
        writersById.put(table.schemaVersion().id(), table.writers());
      }
    }
    return new WriterRule(Map.copyOf(writersById));
  }

  /** A writer has no such trigger, so its statements pay nothing for the list. */
  static String formatTrigger(Table table, int officeId) {
    return table.writers().admitsOffice(officeId)
        ? "DROP TRIGGER IF EXISTS \"!rowship_writers\" ON %s;".formatted(table.name())
        : "CREATE OR REPLACE TRIGGER \"!rowship_writers\" BEFORE INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION rowship.refuse_non_writer_row(%s);"
            .formatted(table.name(), Sql.quoteLiteral(Json.encodeText(table.writers())));
  }
}
