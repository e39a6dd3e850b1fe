package org.rowship.coordination.migration;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaDescription;
import org.rowship.storage.catalog.SequenceModes;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableInstaller;

/**
 * Compares the tables that a migration adds with the head office's. A local table has no DDL guard,
 * so it can differ, and its owner can correct it only until it is replicated.
 */
final class AddedTables {
  private static final String DIGESTS =
      """
      SELECT key, left(md5(value::text), 16) FROM jsonb_each(rowship.describe_table(?::regclass))
      WHERE key IN ('columns', 'column types', 'partitions', 'unique or exclusion constraints')
      """;

  /**
   * Selects the text to compare from the definitions of a {@link SchemaDescription}. An office can
   * have its own CHECK, NOT NULL and foreign key constraints.
   */
  private static final Map<String, Pattern> EXPRESSION_PATTERNS =
      Map.of(
          "definitions of the unique indexes", Pattern.compile("^(PRIMARY KEY|UNIQUE|EXCLUDE) .*"),
          "generation expressions", Pattern.compile(" GENERATED AS .*"),
          "partition bounds", Pattern.compile("^a table .*"));

  /**
   * An entry among the digests, because an office of format 3 relays only the fields that it knows.
   */
  private static final String SEQUENCE_MODES_KEY = "sequence modes";

  private AddedTables() {}

  /**
   * Returns the digests of {@code tables} and the modes of the sequences, for the other offices.
   */
  static Map<String, String> describeTables(Connection connection, List<TableConfig> tables)
      throws SQLException {
    Map<String, String> entries = readDigests(connection, tables);
    if (!tables.isEmpty()) {
      entries.put(SEQUENCE_MODES_KEY, SequenceModes.exportModes(connection));
    }
    return entries;
  }

  /** It must precede the addition of the tables. */
  static void importSequenceModes(Connection connection, Migration migration) throws SQLException {
    Map<String, String> entries = migration.addedTableDigests();
    SequenceModes.importModes(
        connection,
        entries == null ? null : entries.get(SEQUENCE_MODES_KEY),
        migration.change().addedTables());
  }

  /** Returns a digest for each part of each table's definition, by a name for messages. */
  private static Map<String, String> readDigests(Connection connection, List<TableConfig> tables)
      throws SQLException {
    Map<String, String> digests = new TreeMap<>();
    for (String name : TableInstaller.resolveNames(connection, tables)) {
      Sql.forEachRow(
          connection,
          DIGESTS,
          row -> digests.put(row.getString(1) + " of " + name, row.getString(2)),
          name);
      SchemaDescription description = SchemaDescription.read(connection, List.of(name));
      EXPRESSION_PATTERNS.forEach(
          (part, pattern) ->
              digests.put(part + " of " + name, computeDigest(description, pattern)));
    }
    return digests;
  }

  private static String computeDigest(SchemaDescription description, Pattern pattern) {
    StringBuilder text = new StringBuilder();
    description
        .objects()
        .forEach(
            (identity, object) -> {
              Matcher matcher = pattern.matcher(object.definition());
              if (matcher.find()) {
                text.append(identity).append('\n').append(matcher.group()).append('\n');
              }
            });
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString().substring(0, 16);
  }

  static void checkDigests(
      Connection connection, List<TableConfig> tables, Map<String, String> headDigests)
      throws SQLException {
    Map<String, String> differences = readDigests(connection, tables);
    differences.entrySet().removeAll(headDigests.entrySet());
    if (!differences.isEmpty()) {
      throw new IllegalArgumentException(
          "the %s differ from those at the head office; alter the table at this office until they are equal"
              .formatted(String.join(" and the ", differences.keySet())));
    }
  }

  /** Returns whether one of the local {@code tables} may have rows, without reading any. */
  static boolean hasPages(Connection connection, List<TableConfig> tables) throws SQLException {
    for (TableConfig table : tables) {
      if (Sql.queryBoolean(
          connection,
          "SELECT EXISTS (SELECT FROM rowship.get_table_tree(?::regclass) member WHERE pg_relation_size(member) > 0)",
          TableInstaller.findName(connection, table.name()).orElse(null))) {
        return true;
      }
    }
    return false;
  }

  static boolean hasRows(Connection connection, Table table) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT EXISTS (SELECT FROM " + table.name() + ")");
  }
}
