package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Large rows in conflict, and the periodic work on a large conflict log. */
class ConflictLogIT {
  private static final int ENTRY_COUNT = 300_000;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}\nscan: {}",
              "CREATE TABLE item (id int PRIMARY KEY, note text); CREATE TABLE scan (id int PRIMARY KEY)")
          .withSeed("INSERT INTO item SELECT generate_series(1, 300)")
          .withPostgresSetting("autovacuum", "off");

  @Test
  void mergesLargeAndSmallRowsAndLosersInOneBatch() throws Exception {
    String update =
        "UPDATE item SET note = repeat('%s', CASE WHEN id %% 3 = %d THEN 50000 ELSE 1 END)";
    String countLosers =
        """
        SELECT count(*) FROM rowship.conflict WHERE table_name = 'item' AND state = 'open'
          AND losing_row ->> 'note' = repeat('h', CASE WHEN (row_key -> 'id')::int % 3 = 0 THEN 50000 ELSE 1 END)
        """;
    cluster.cutLink("depot");
    cluster.execute("head", update.formatted("h", 0));
    cluster.execute("depot", update.formatted("d", 1));
    cluster.execute("depot", update.formatted("d", 1));
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "DELETE FROM item");
    cluster.execute("depot", "UPDATE item SET note = 'small'; UPDATE item SET note = 'winner'");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, countLosers)).isEqualTo(300);
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM item WHERE note = 'winner'"))
          .isEqualTo(300);
    }
  }

  @Test
  void periodicQueriesDoNotReadAnUnchangedLog() throws Exception {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      ConflictCounter counter = new ConflictCounter();
      long initialCount = counter.countOpen(connection, true);
      Sql.execute(
          connection,
          """
          INSERT INTO rowship.conflict_entry (origin, counter, version, edited_at, token_epoch, token_holder,
            conflict_id, table_id, shape_id, is_head, is_reported, key, row_key, row_values)
          SELECT 1, n, 1, now(), 0, 0, n, table_id, 0, true, true, int4send(n), '{}', ''
          FROM generate_series(1, %d) n, rowship.replicated_table WHERE relation = 'public.scan'::regclass;
          INSERT INTO rowship.resolution VALUES (0, 'winner', now() - interval '10 years');
          SELECT pg_stat_force_next_flush()
          """
              .formatted(ENTRY_COUNT));
      long expectedCount = initialCount + ENTRY_COUNT;
      waitUntilCount(counter, connection, expectedCount);
      // Requests are throttled for 20 times the duration of a count.
      long endNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
      connection.setAutoCommit(false);
      long initialReadCount = getReadCount(connection);
      while (System.nanoTime() < endNanos) {
        assertThat(counter.countOpen(connection, true)).isEqualTo(expectedCount);
      }
      assertThat(UnreportedConflicts.hasEntries(connection, Duration.ZERO)).isFalse();
      ConflictRetention.deleteResolvedConflicts(connection);
      assertThat(getReadCount(connection) - initialReadCount).isLessThan(ENTRY_COUNT / 100);
      connection.setAutoCommit(true);

      cluster.executeAsAdmin("head", "INSERT INTO rowship.resolution VALUES (1, 'winner')");
      waitUntilCount(counter, connection, expectedCount - 1);
      Sql.execute(connection, "DELETE FROM rowship.conflict_entry WHERE shape_id = 0");
    }
  }

  private static void waitUntilCount(
      ConflictCounter counter, Connection connection, long expectedCount) {
    waitUntilAsserted(
        () -> assertThat(counter.countOpen(connection, true)).isEqualTo(expectedCount));
  }

  /** Returns the heap and index entries of the log that this transaction has read. */
  private static long getReadCount(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relname LIKE 'conflict_entry%'",
        row -> row.getLong(1));
  }
}
