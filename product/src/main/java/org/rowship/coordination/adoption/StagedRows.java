package org.rowship.coordination.adoption;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.WinnerReader;

/** Reads the rows that were set aside, a page at a time, and compares them with the first copy. */
final class StagedRows {
  private static final String PAGE =
      """
      SELECT %s FROM (
        SELECT *, first_value(origin) OVER w AS first_origin,
          sum(length(key) + coalesce(length(row_values), 0)) OVER (w ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) AS preceding_bytes
        FROM (SELECT * FROM rowship.adopted_row WHERE counter > ? AND table_id = coalesce(?::int, table_id) ORDER BY counter LIMIT 2000) t WINDOW w AS (ORDER BY counter)) t
      WHERE origin = first_origin AND coalesce(preceding_bytes, 0) < ? ORDER BY counter
      """
          .formatted(StoredChanges.LOSER_RECORD);

  /** How a row relates to the network's row with its key. */
  enum Outcome {
    EQUAL,
    EXTRA,
    DIFFERING
  }

  record Comparison(Change change, Outcome outcome) {}

  private final Connection connection;

  /** Takes over {@code connection}, on which each row is then found by an index probe. */
  StagedRows(Connection connection) throws SQLException {
    this.connection = connection;
    Sql.execute(
        connection,
        "SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off");
  }

  /** Returns the next rows, which have one origin and ascending counters. */
  List<Change> readPage(long afterCounter) throws SQLException {
    return readPage(connection, afterCounter);
  }

  static List<Change> readPage(Connection connection, long afterCounter) throws SQLException {
    return readPage(connection, afterCounter, null);
  }

  /** Reads the rows of all tables if {@code tableId} is null. */
  static List<Change> readPage(Connection connection, long afterCounter, @Nullable Integer tableId)
      throws SQLException {
    return Sql.query(
        connection,
        PAGE,
        StoredChanges::readChange,
        afterCounter,
        tableId,
        BlockCodec.TARGET_BYTES);
  }

  List<Comparison> compareRows(Catalog catalog, List<Change> staged) throws SQLException {
    return compareRows(connection, catalog, staged);
  }

  static List<Comparison> compareRows(Connection connection, Catalog catalog, List<Change> staged)
      throws SQLException {
    List<Change> page = catalog.upgradeChanges(staged);
    IdentityHashMap<Change, Outcome> outcomes = new IdentityHashMap<>();
    for (List<Change> group : Change.groupByTable(page)) {
      SchemaVersion schemaVersion = catalog.getTable(group.get(0).key().tableId()).schemaVersion();
      new WinnerReader(connection, schemaVersion)
          .forEachGroup(
              group,
              winners -> {
                Map<RowKey, Change> stored = new HashMap<>();
                winners.getWinners().forEach(row -> stored.put(row.key(), row));
                winners
                    .keys()
                    .forEach(
                        change ->
                            outcomes.put(change, compareRow(change, stored.get(change.key()))));
              });
    }
    return page.stream()
        .map(change -> new Comparison(change, requireNonNull(outcomes.get(change))))
        .toList();
  }

  private static Outcome compareRow(Change staged, @Nullable Change stored) {
    if (stored == null) {
      return staged.isDelete() ? Outcome.EQUAL : Outcome.EXTRA;
    }
    return staged.schemaVersionId() == stored.schemaVersionId()
            && Arrays.equals(staged.values(), stored.values())
        ? Outcome.EQUAL
        : Outcome.DIFFERING;
  }
}
