package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;

/** Reads primary keys as an operator types them. */
public final class TokenKeys {
  /** The SQLSTATE classes of malformed JSON, of a malformed value and of a domain's constraint. */
  private static final String INVALID_VALUE_STATES = "2[23].*";

  private TokenKeys() {}

  /**
   * Returns each key as JSON text, which is equal for equal keys of a protected table.
   *
   * @param texts each a JSON object, or the key's values separated by commas
   */
  public static List<String> parseKeys(Connection connection, String tableName, List<String> texts)
      throws SQLException {
    if (texts.isEmpty()) {
      return List.of();
    }
    Table table = CatalogReader.readCatalog(connection).getUserTable(tableName);
    List<String> keys = new ArrayList<>();
    for (String text : texts) {
      try {
        keys.add(parseKey(connection, table, text));
      } catch (SQLException e) {
        if (!SqlStates.hasState(e, INVALID_VALUE_STATES)) {
          throw e;
        }
        List<String> columns =
            table.schemaVersion().keyColumns().stream()
                .map(column -> column.name() + " " + column.declaredType())
                .toList();
        throw new IllegalArgumentException(
            "'%s' is not a key of %s; expected the values of (%s), or a JSON object with exactly those columns"
                .formatted(text, tableName, String.join(", ", columns)));
      }
    }
    return keys;
  }

  private static String parseKey(Connection connection, Table table, String text)
      throws SQLException {
    String[] names = table.schemaVersion().getKeyNames();
    String json =
        text.stripLeading().startsWith("{")
            ? text
            : Sql.queryString(
                connection,
                "SELECT jsonb_object(?::text[], ?::text[])",
                names,
                text.split(", *", names.length));
    Sql.call(
        connection, "SELECT rowship.get_key_condition(?::regclass, ?::jsonb)", table.name(), json);
    if (!table.token()) {
      return json;
    }
    RowKey key =
        Sql.queryOne(
            connection,
            "SELECT rowship.list_token_keys_" + table.id() + "(jsonb_build_array(?::jsonb))",
            row -> new RowKey(table.id(), row.getBytes(1)),
            json);
    return new TokenTable(connection, table.schemaVersion()).formatKeys(List.of(key)).get(0);
  }
}
