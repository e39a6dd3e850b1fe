package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.rowship.platform.database.Sql;

/**
 * Counts the open conflicts for status reports. Counting scans an index of the log, so a large log
 * is counted again only after it has changed, and only for a share of the time.
 */
public final class ConflictCounter {
  private static final Duration ALWAYS_COUNT_DURATION = Duration.ofMillis(20);

  /** Counting takes at most 1/20 of the time on request, and 1/500 in the background. */
  private static final int REQUEST_FACTOR = 20;

  private static final int BACKGROUND_FACTOR = 500;

  /**
   * A backend publishes its write counters after its commit, so each write that a count has missed
   * changes this text, up to 10 s later. Without counters, or for a log below 32 MiB, the text
   * changes each time.
   */
  private static final String READ_WRITE_COUNTERS =
      """
      SELECT CASE WHEN current_setting('track_counts')::boolean AND sum(pg_relation_size(relation)) > 32 << 20
        THEN string_agg(concat_ws(' ', pg_relation_filenode(relation), pg_stat_get_tuples_inserted(relation),
          pg_stat_get_tuples_updated(relation), pg_stat_get_tuples_deleted(relation)), ',')
        ELSE clock_timestamp()::text END
      FROM unnest('{rowship.conflict_entry, rowship.violation, rowship.resolution, rowship.replicated_table}'::regclass[]) relation
      """;

  private String countedWriteCounters = "";
  private Map<String, Long> countsByTable = Map.of();
  private long countedAtNanos = System.nanoTime();
  private long countDurationNanos;

  /** {@code connection} is in autocommit mode. */
  public long countOpen(Connection connection, boolean isRequested) throws SQLException {
    String writeCounters = Sql.queryString(connection, READ_WRITE_COUNTERS);
    long startNanos = System.nanoTime();
    long pauseNanos = countDurationNanos * (isRequested ? REQUEST_FACTOR : BACKGROUND_FACTOR);
    if (countDurationNanos < ALWAYS_COUNT_DURATION.toNanos()
        || (!writeCounters.equals(countedWriteCounters)
            && startNanos - countedAtNanos >= pauseNanos)) {
      countsByTable =
          new ConflictReader(connection)
              .countByTable(new Conflict.Filter(Conflict.State.OPEN, null));
      countedWriteCounters = writeCounters;
      countedAtNanos = System.nanoTime();
      countDurationNanos = countedAtNanos - startNanos;
    }
    return countsByTable.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the terms of the last result of {@link #countOpen}. */
  public Map<String, Long> getCountsByTable() {
    return countsByTable;
  }
}
