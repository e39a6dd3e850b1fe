package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.queryLong;
import static org.rowship.replication.Fixtures.selectAmount;
import static org.rowship.replication.Fixtures.startThread;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What readers and writers see while received changes are applied. */
@Timeout(300)
class ApplyIT {
  /**
   * Holds the apply of an event with a negative ID until the query in the table gate returns true.
   */
  private static final String GATE =
      """
      CREATE TABLE gate (query text);
      CREATE FUNCTION wait_for_gate() RETURNS trigger LANGUAGE plpgsql AS $$
      DECLARE is_open boolean;
      BEGIN
        LOOP
          EXECUTE coalesce((TABLE public.gate), 'SELECT false') INTO is_open;
          EXIT WHEN is_open;
          PERFORM pg_sleep(0.005);
        END LOOP;
        RETURN NULL;
      END $$;
      CREATE TRIGGER wait_for_gate AFTER INSERT ON event FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION wait_for_gate();
      ALTER TABLE event ENABLE REPLICA TRIGGER wait_for_gate;
      """;

  private static final String GATED_COUNT =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster(
          "head: {id: 1}\nleft: {id: 2, parent: head}\nright: {id: 3, parent: head}", GATE);

  /**
   * Transaction n inserts the rows 100,000 + 10n to 100,009 + 10n, and adds 1 to each of 2 skewed
   * rows, so a prefix of n transactions has 10n such rows without a hole, and a sum of 2n.
   */
  @Test
  void readersSeeAPrefixOfWholeTransactionsUnderParallelApply() throws Exception {
    cluster.execute("left", "INSERT INTO item SELECT generate_series(1000, 1999)");
    cluster.waitUntilConverged();
    cluster.cutLink("left");
    cluster.execute(
        "left",
        """
        DO $$ BEGIN SET synchronous_commit = off; FOR n IN 0..5999 LOOP
          INSERT INTO item SELECT generate_series(100000 + 10 * n, 100009 + 10 * n);
          UPDATE item SET amount = amount + 1 WHERE id = (SELECT 1000 + (999 * random() ^ 6)::int);
          UPDATE item SET amount = amount + 1 WHERE id = (SELECT 1000 + (999 * random() ^ 6)::int);
          COMMIT;
        END LOOP; END $$
        """);
    Future<Integer> headReader = startThread(() -> readPrefixes("head"));
    Future<Integer> rightReader = startThread(() -> readPrefixes("right"));
    cluster.healLink("left");
    assertThat(headReader.get() + rightReader.get()).as("distinct prefixes seen").isGreaterThan(4);
    cluster.waitUntilConverged();
  }

  @Test
  void largeTransactionAppearsAtOnceAndDelaysNoOtherChannel() throws Exception {
    String count = "SELECT count(*) FROM item WHERE id BETWEEN 10000 AND 19999";
    cluster.execute("head", "TRUNCATE gate");
    cluster.execute("right", "TRUNCATE gate; INSERT INTO gate VALUES ('SELECT true')");
    cluster.execute(
        "left",
        "INSERT INTO item SELECT i, 0, convert_to(repeat(md5(i::text), 30), 'UTF8') FROM generate_series(10000, 19999) i; INSERT INTO event VALUES (-1)");
    cluster.waitUntilValue("head", GATED_COUNT, 1);
    cluster.execute(
        "right", "INSERT INTO item VALUES (1); UPDATE item SET amount = 5 WHERE id = 1");
    cluster.waitUntilValue("head", selectAmount(1), 5);
    assertThat(cluster.queryLong("head", count)).isZero();
    cluster.execute("head", "INSERT INTO gate VALUES ('SELECT true')");
    cluster.waitUntilValue("head", count, 10000);
    cluster.waitUntilConverged();
  }

  /**
   * The applier closes the cycle shortly before the application's own deadlock check, so a lock
   * timeout alone would end the applier's wait too late.
   */
  @Test
  void applicationIsNotTheDeadlockVictim() throws Exception {
    cluster.execute("head", "TRUNCATE gate; INSERT INTO item VALUES (2), (3)");
    cluster.execute("right", "TRUNCATE gate; INSERT INTO gate VALUES ('SELECT true')");
    cluster.waitUntilConverged();
    try (Connection application =
        beginTransaction(cluster, "head", "SELECT FROM item WHERE id = 3 FOR UPDATE")) {
      // The payloads make it a streamed transaction, which has no lock timeout, of three chunks.
      cluster.execute(
          "left",
          "UPDATE item SET amount = 1, payload = convert_to(repeat('x', 3000000), 'UTF8') WHERE id = 2; INSERT INTO event VALUES (-2, NULL, convert_to(repeat('x', 600000), 'UTF8')); UPDATE item SET amount = 1 WHERE id = 3");
      cluster.waitUntilValue("head", GATED_COUNT, 1);
      cluster.execute(
          "head",
          "INSERT INTO gate VALUES ($$SELECT EXISTS (SELECT FROM pg_locks WHERE waitstart < clock_timestamp() - interval '620 ms')$$)");
      assertThat(queryLong(application, "SELECT amount FROM item WHERE id = 2 FOR UPDATE"))
          .isZero();
      application.commit();
    } finally {
      cluster.execute("head", "UPDATE gate SET query = 'SELECT true'");
    }
    cluster.waitUntilValue("head", selectAmount(3), 1);
  }

  @Test
  void manyInsertsWithOneOccupiedKeyReportOneConflict() throws Exception {
    cluster.cutLink("left");
    cluster.execute("left", "INSERT INTO item SELECT generate_series(30000, 30999)");
    cluster.execute("head", "INSERT INTO item (id, amount) VALUES (30900, 7)");
    String conflictCount = "SELECT count(*) FROM rowship.conflict_entry WHERE is_head";
    long expectedCount = cluster.queryLong("head", conflictCount) + 1;
    cluster.healLink("left");
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryLong("head", "SELECT count(*) FROM item WHERE id BETWEEN 30000 AND 30999"))
        .isEqualTo(1000);
    assertThat(cluster.queryLong("head", conflictCount)).isEqualTo(expectedCount);
  }

  @Test
  void contendedInsertsUpdatesAndDeletesConvergeWithEqualConflicts() throws Exception {
    List<Future<Long>> writers = new ArrayList<>();
    for (String office : cluster.getOfficeNames()) {
      for (int index = 0; index < 2; index++) {
        writers.add(startThread(() -> writeRandomRows(office)));
      }
    }
    for (Future<Long> writer : writers) {
      assertThat(writer.get()).isPositive();
    }
    String heads =
        "SELECT md5(string_agg(conflict_id || ' ' || is_reported, ',' ORDER BY conflict_id)) FROM rowship.conflict_entry WHERE is_head";
    Waits.waitUntilAsserted(
        () -> {
          cluster.assertCopiesEqual();
          for (String office : cluster.getOfficeNames()) {
            assertThat(cluster.queryLong(office, "SELECT count(*) FROM rowship.missing_base"))
                .isZero();
            assertThat(cluster.queryString(office, heads))
                .isNotNull()
                .isEqualTo(cluster.queryString("head", heads));
          }
        });
  }

  /**
   * The deletes are small, but the rows that they meet are together larger than an agent's heap.
   */
  @Test
  void conflictsWithLargeStoredRowsAreMergedInBoundedMemory() throws Exception {
    String range = " WHERE id BETWEEN 5000 AND 5199";
    cluster.execute("head", "INSERT INTO item SELECT generate_series(5000, 5199)");
    cluster.waitUntilConverged();
    cluster.cutLink("left");
    cluster.execute("left", "DELETE FROM item" + range);
    cluster.execute(
        "head",
        "UPDATE item SET payload = (SELECT convert_to(repeat('x', 1000000), 'UTF8'))" + range);
    cluster.healLink("left");
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT count(*) FROM rowship.conflict WHERE (row_key -> 'id')::int BETWEEN 5000 AND 5199",
          200);
    }
    cluster.execute("head", "DELETE FROM item" + range);
    cluster.waitUntilConverged();
  }

  @Test
  void rowsOfTheLargestSizeCanConflict() throws Exception {
    cluster.cutLink("left");
    for (String office : List.of("left", "head")) {
      byte[] payload = new byte[Change.MAX_IMAGE_BYTES - 100];
      new Random(office.hashCode()).nextBytes(payload);
      try (Connection connection = cluster.connect(office)) {
        Sql.update(connection, "INSERT INTO item VALUES (4, 0, ?)", (Object) payload);
      }
    }
    cluster.healLink("left");
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office, "SELECT count(*) FROM rowship.conflict WHERE row_key = '{\"id\": 4}'", 1);
    }
    cluster.execute("head", "DELETE FROM item WHERE id = 4");
    cluster.waitUntilConverged();
  }

  private static long writeRandomRows(String office) throws SQLException {
    long rowCount = 0;
    Random random = new Random();
    try (Connection connection = cluster.connect(office)) {
      for (int index = 0; index < 600; index++) {
        rowCount +=
            Sql.update(
                connection,
                random.nextInt(3) == 0
                    ? "DELETE FROM item WHERE id = ?"
                    : "INSERT INTO item VALUES (?) ON CONFLICT (id) DO UPDATE SET amount = item.amount + 1",
                100 + random.nextInt(20));
      }
    }
    return rowCount;
  }

  /** Returns the number of distinct prefixes that it saw. */
  private static int readPrefixes(String office) throws SQLException {
    Set<Long> rowCounts = new HashSet<>();
    try (Connection connection = cluster.connect(office)) {
      while (!rowCounts.contains(60_000L)) {
        long[] totals =
            Sql.queryOne(
                connection,
                "SELECT count(*), coalesce(max(id) - 99999, 0), (SELECT sum(amount) FROM item WHERE id BETWEEN 1000 AND 1999) FROM item WHERE id >= 100000",
                row -> new long[] {row.getLong(1), row.getLong(2), row.getLong(3) * 5});
        assertThat(totals).containsOnly(totals[0]);
        rowCounts.add(totals[0]);
      }
    }
    return rowCounts.size();
  }
}
