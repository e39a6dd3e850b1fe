package org.rowship.storage.store;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/** Captures changes that the agent makes itself, inside the caller's transaction. */
public final class OutboxStore {
  /** A block counts as a whole, because all of it belongs to one transaction. */
  private static final String COUNTER_RANGES =
      """
      SELECT int8send(origin) || int8send(min(first)) || int8send(max(first + size - 1)) FROM (
        SELECT *, first - sum(size) OVER (PARTITION BY origin ORDER BY first) AS run FROM (
          SELECT DISTINCT origin, counter & -size AS first, size
          FROM rowship.outbox, LATERAL (SELECT CASE WHEN counter < %s THEN 1 ELSE %s END AS size) s
          WHERE table_id <> 0 AND counter BETWEEN %%s AND %%s) c) c
      GROUP BY origin, run ORDER BY min(first)
      """
          .formatted(CounterBlocks.FIRST_COUNTER, CounterBlocks.SIZE);

  private OutboxStore() {}

  /**
   * Returns the IDs of the visible outbox rows with counters from {@code first} to {@code last}.
   */
  public static VersionVector readChangeIds(Connection connection, long first, long last)
      throws SQLException {
    Map<Long, CounterSet.Builder> counters = new HashMap<>();
    try (CopyReader reader = new CopyReader(connection, COUNTER_RANGES.formatted(first, last))) {
      for (byte[] bytes = reader.read(); bytes != null; bytes = reader.read()) {
        ByteBuffer range = ByteBuffer.wrap(bytes);
        counters
            .computeIfAbsent(range.getLong(), origin -> new CounterSet.Builder())
            .addRange(range.getLong(), range.getLong());
      }
    }
    VersionVector.Builder ids = new VersionVector.Builder();
    counters.forEach((origin, builder) -> ids.add(origin, builder.build()));
    return ids.build();
  }

  /** Draws the ID of a change that this transaction appends. */
  public static ChangeId drawChangeId(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT rowship.get_origin(), rowship.draw_counter()",
        row -> new ChangeId(row.getLong(1), row.getLong(2)));
  }

  /** Appends {@code changes} to the outbox. The caller writes their rows or tombstones. */
  public static void appendChanges(Connection connection, List<Change> changes)
      throws SQLException {
    int outboxIndex = Sql.queryInt(connection, "SELECT last_value FROM rowship.outbox_index");
    ChangeRelation relation =
        new ChangeRelation(changes)
            .withStamp()
            .withRowKey()
            .withBase()
            .withNumber("shape_id", WireType.INT4, Change::schemaVersionId)
            .withBytes("row_values", Change::values);
    Sql.update(
        connection,
        "INSERT INTO rowship.outbox_%s SELECT %s, table_id, base_origin, base_counter, shape_id, key, row_values FROM %s"
            .formatted(outboxIndex, ChangeRelation.STAMP, relation.toSql()),
        relation.getParameters());
  }
}
