package org.rowship.storage.catalog;

import com.google.common.primitives.Longs;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/**
 * Keeps the application's sequences from giving one key at two offices, or again after a restore.
 * {@code routines/71_sequences.sql} decides the mode of each.
 */
public final class SequenceModes {
  /** Exceeds what concurrent callers can draw between reading and setting a sequence. */
  private static final long RAISE_MARGIN = 10_000;

  /** Bounds a random addition to the margin, so that two restores of one backup get other keys. */
  private static final long MAX_RANDOM_MARGIN = 1L << 33;

  private SequenceModes() {}

  /** Sets the options of each sequence that feeds {@code tables} by its mode. */
  public static void assignModes(Connection connection, List<TableConfig> tables)
      throws SQLException {
    List<String> names = TableInstaller.resolveNames(connection, tables);
    Sql.call(
        connection,
        "SELECT rowship.assign_sequence_modes(?::regclass[])",
        (Object) names.toArray(String[]::new));
  }

  /**
   * Does the same for {@code alteredTables}, or for all tables if the running migration has changed
   * a sequence or its comment.
   */
  public static void assignChangedModes(Connection connection, List<Table> alteredTables)
      throws SQLException {
    Sql.call(
        connection,
        """
        SELECT rowship.assign_sequence_modes(array_agg(relation)) FROM rowship.replicated_table
        WHERE definition IS NOT NULL AND (table_id = ANY (?::int[]) OR EXISTS (
          SELECT FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid LEFT JOIN pg_description d ON (objoid, classoid) = (c.oid, c.tableoid)
          WHERE rowship.is_own_xmin(s.xmin) OR rowship.is_own_xmin(c.xmin) OR d.objoid IS NOT NULL AND rowship.is_own_xmin(d.xmin)))
        HAVING count(*) > 0
        """,
        (Object) alteredTables.stream().mapToInt(Table::id).toArray());
  }

  /** Returns the modes of the replicated tables' sequences, as JSON for {@link #importModes}. */
  public static String exportModes(Connection connection) throws SQLException {
    return Sql.queryString(connection, "SELECT rowship.export_sequence_modes()");
  }

  /**
   * Stores the head office's {@code modes}, which apply to sequences that declare none here. A head
   * office of format 3 sends none and may have guessed, so {@code tables} then need declarations.
   */
  public static void importModes(
      Connection connection, @Nullable String modes, List<TableConfig> tables) throws SQLException {
    if (modes != null) {
      Sql.call(connection, "SELECT rowship.import_sequence_modes(?::jsonb)", modes);
    } else if (!tables.isEmpty()) {
      requireModes(connection, tables);
    }
  }

  private static void requireModes(Connection connection, List<TableConfig> tables)
      throws SQLException {
    List<String> messages =
        Sql.queryStrings(
            connection,
            """
            SELECT DISTINCT format('if the sequence %s has a range at the head office, run %s at this office, and otherwise %s',
              sequence, rowship.format_declaration(sequence, 'ranged'), rowship.format_declaration(sequence, 'local'))
            FROM rowship.get_sequence_uses(?::regclass[]) WHERE mode IS NULL AND NOT is_bound ORDER BY 1
            """,
            (Object) TableInstaller.resolveNames(connection, tables).toArray(String[]::new));
    if (!messages.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", messages));
    }
  }

  /** Keeps the ranged sequences above the values that they gave before a restore. */
  public static void advanceRanges(Connection connection) throws SQLException {
    Sql.call(connection, "SELECT rowship.advance_sequence_ranges()");
    recordPositions(connection);
  }

  /** Lets {@link StaleKeyGuard} accept, after a restart, the keys that were drawn until now. */
  public static void recordPositions(Connection connection) throws SQLException {
    Sql.call(connection, "SELECT rowship.record_sequence_positions()");
  }

  /**
   * Raises the ranged sequence of each table's first key column above its value in {@code keys}.
   */
  public static void raiseRanges(Connection connection, Map<Table, Long> keys) throws SQLException {
    Sql.call(
        connection,
        """
        WITH stored AS (SELECT * FROM unnest(?::regclass[], ?::name[], ?::int8[]) t (relation, column_name, key))
        SELECT rowship.raise_sequence(sequence, max(key) - rowship.get_range_start() + ?)
        FROM stored JOIN rowship.get_sequence_uses(ARRAY(SELECT relation FROM stored)) USING (relation, column_name)
          JOIN rowship.list_ranged_sequences() USING (sequence)
        WHERE key - rowship.get_range_start() > counter GROUP BY sequence
        """,
        keys.keySet().stream().map(Table::name).toArray(String[]::new),
        keys.keySet().stream()
            .map(table -> table.schemaVersion().keyColumns().get(0).name())
            .toArray(String[]::new),
        Longs.toArray(keys.values()),
        RAISE_MARGIN + new SecureRandom().nextLong(MAX_RANDOM_MARGIN));
  }
}
