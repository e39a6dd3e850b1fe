package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.startScript;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Unused and interleaved counters keep segments and version vectors small. */
final class CounterGapIT {
  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "");

  /** Each row leaves a gap, so each statement would add 10,000 ranges. */
  private static final String UPSERT =
      "INSERT INTO item SELECT generate_series(1, 10000) ON CONFLICT (id) DO UPDATE SET amount = item.amount + 1";

  private static final String SMALL_UPSERTS =
      "DO $$ BEGIN FOR n IN 1..100 LOOP %s; COMMIT; END LOOP; END $$"
          .formatted(UPSERT.replace("10000", "100"));

  private static final String CHECKSUM = "SELECT sum(id::int8 * (amount + 1)) FROM item";

  @BeforeAll
  static void insertRows() throws SQLException {
    cluster.execute("depot", UPSERT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT,
        UPSERT + " WHERE item.id % 2 = 0",
        "INSERT INTO item SELECT n + n % 2 * 100000 FROM generate_series(1, 10000) n ON CONFLICT DO NOTHING",
        "DO $$ BEGIN FOR n IN 1..5000 LOOP UPDATE item SET amount = amount + 1 WHERE id = n;"
            + " BEGIN INSERT INTO item VALUES (n); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$",
        "DO $$ BEGIN FOR n IN 1..10000 LOOP SET LOCAL synchronous_commit = off; UPDATE item SET amount = amount + 1 WHERE id = n;"
            + " IF n % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF; END LOOP; END $$"
      })
  void gapsCloseBesideAStatementThatKeepsWriting(String statement) throws Exception {
    try (Connection gate = cluster.connect("depot");
        Connection batch = cluster.connect("depot")) {
      Sql.execute(gate, "SELECT pg_advisory_lock(1)");
      Future<Boolean> batchJob =
          startScript(
              batch,
              """
              DO $$ BEGIN LOOP
                INSERT INTO item VALUES (0) ON CONFLICT (id) DO UPDATE SET amount = item.amount + 1;
                EXIT WHEN pg_try_advisory_xact_lock(1);
                PERFORM pg_sleep(0.005);
              END LOOP; END $$""");
      cluster.waitUntilValue("depot", "SELECT count(*) > 0 FROM rowship.open_counters", "t");
      cluster.execute("depot", statement);
      waitUntilCompact(readOrigin(), CounterBlocks.SIZE);
      Sql.execute(gate, "SELECT pg_advisory_unlock(1)");
      batchJob.get();
    }
    waitUntilCompact(readOrigin(), 3);
  }

  /** Each insert into event writes a placeholder, which is an upsert. */
  @Test
  void manyEqualSubtransactionsAreDecoded() throws Exception {
    cluster.execute(
        "depot",
        "DO $$ BEGIN FOR n IN 1..20000 LOOP BEGIN INSERT INTO event VALUES (n); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$");
    cluster.waitUntilValue("head", "SELECT count(*) FROM event", 20_000);
    assertThat(cluster.queryLong("depot", "SELECT spill_count FROM pg_stat_replication_slots"))
        .isLessThan(1000);
  }

  @Test
  void concurrentLargeStatementsDoNotFragmentEachOther() throws Exception {
    try (Connection first = cluster.connect("depot")) {
      String insert = "INSERT INTO item SELECT %s + generate_series(1, 30000)";
      Future<Boolean> firstInsert = startScript(first, insert.formatted(200_000));
      cluster.execute("depot", insert.formatted(300_000));
      firstInsert.get();
    }
    waitUntilCompact(readOrigin(), 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfSmallUpsertsIsCapturedWithoutItsGaps(boolean restartsDatabase) throws Exception {
    long origin = readOrigin();
    // A database restart would keep the previous test's gaps open.
    waitUntilCompact(origin, 3);
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute(
        "depot",
        "BEGIN; UPDATE item SET amount = amount + 1 WHERE id = 500; PREPARE TRANSACTION 'open'");
    cluster.execute("depot", SMALL_UPSERTS);
    if (restartsDatabase) {
      cluster.kill("depot", ProcessKind.DATABASE);
      cluster.start("depot", ProcessKind.DATABASE);
    }
    cluster.start("depot", ProcessKind.AGENT);
    waitUntilCompact(origin, 2 * CounterBlocks.SIZE);
    cluster.execute("depot", "COMMIT PREPARED 'open'");
    waitUntilCompact(origin, 2 * CounterBlocks.SIZE);
  }

  /** A restored backup could still commit it. */
  @Test
  void gapOfARolledBackPreparedTransactionStaysOpen() throws Exception {
    long counter;
    try (Connection connection =
        beginTransaction(cluster, "depot", "INSERT INTO item VALUES (-1)")) {
      counter = Fixtures.queryLong(connection, "SELECT _counter FROM item WHERE id = -1");
      Sql.execute(connection, "PREPARE TRANSACTION 'doubtful'");
    }
    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) FROM rowship.prepared_counters WHERE first_counter = " + counter,
        1);
    cluster.execute("depot", "ROLLBACK PREPARED 'doubtful'");
    cluster.execute("depot", SMALL_UPSERTS);
    waitUntilCompact(readOrigin(), 3);
    assertThat(readCounters(readOrigin()).contains(counter)).isFalse();
  }

  /** The agent skips a change whose counter is in its log when it starts. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET LOCAL rowship.counter_window = 'block'",
        "SET LOCAL rowship.is_drawing_block = on",
        "SAVEPOINT s; UPDATE item SET amount = amount + 1 WHERE id = 1; ROLLBACK TO s",
        "SAVEPOINT s; INSERT INTO item SELECT generate_series(400001, 401500); ROLLBACK TO s; SET LOCAL rowship.counter_window = 'block'"
      })
  void changeWithAnOverwrittenWindowIsDelivered(String statement) throws Exception {
    try (Connection connection = cluster.connect("depot")) {
      Sql.execute(connection, UPSERT);
      Sql.execute(connection, "UPDATE item SET amount = amount + 1 WHERE id = 1");
      connection.setAutoCommit(false);
      Sql.execute(connection, statement);
      Sql.execute(connection, UPSERT.replace("1, 10000", "-2, -2"));
      cluster.execute("depot", UPSERT);
      waitUntilCompact(readOrigin(), CounterBlocks.SIZE);
      long unusedCounter = drawUnusedCounter();
      Waits.waitUntilAsserted(
          () -> assertThat(readCounters(readOrigin()).contains(unusedCounter)).isTrue());
      cluster.kill("depot", ProcessKind.AGENT);
      connection.commit();
    }
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESET ALL", "DISCARD SEQUENCES", "RESET ALL; DISCARD SEQUENCES"})
  void changesKeepTheirOrderAcrossAReset(String reset) throws Exception {
    int id = 100_000 + 10 * reset.length();
    try (Connection connection =
        beginTransaction(cluster, "depot", "INSERT INTO event VALUES (" + id + ")")) {
      cluster.execute("depot", UPSERT);
      Sql.update(connection, "INSERT INTO event VALUES (?)", id + 1);
      Sql.execute(connection, reset);
      Sql.update(connection, "INSERT INTO event VALUES (?)", id + 2);
      connection.commit();
    }
    Fixtures.waitUntilAppliedInOrder(cluster, "head", id, id + 1, id + 2);
    cluster.execute("depot", "DELETE FROM event WHERE id >= " + id);
  }

  @Test
  void sequencesCanBeDiscardedAfterEachKindOfBulkStatement() throws Exception {
    cluster.execute(
        "depot",
        """
        DO $$ BEGIN
          INSERT INTO item SELECT generate_series(500001, 502000); DISCARD SEQUENCES;
          UPDATE item SET amount = 1 WHERE id BETWEEN 500001 AND 502000; DISCARD SEQUENCES;
          DELETE FROM item WHERE id BETWEEN 500002 AND 502000; DISCARD SEQUENCES;
          UPDATE item SET amount = 2 WHERE id = 500001;
        END $$""");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", Fixtures.selectAmount(500001))).isEqualTo(2);
  }

  @Test
  void deleteFindsARowThatWasInsertedAgainBeforeAReset() throws Exception {
    cluster.execute(
        "depot",
        """
        CREATE FUNCTION insert_and_reset(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO item VALUES (id, 7); RESET ALL';
        INSERT INTO item VALUES (-3)""");
    cluster.execute("depot", "DELETE FROM item WHERE id = -3 RETURNING insert_and_reset(id)");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", Fixtures.selectAmount(-3))).isEqualTo(7);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }

  /** Returns the counter of a rolled-back change, which a committed one follows. */
  private static long drawUnusedCounter() throws SQLException {
    String update = "UPDATE item SET amount = amount + 1 WHERE id = 1";
    try (Connection connection = beginTransaction(cluster, "depot", update)) {
      long counter = Fixtures.queryLong(connection, "SELECT _counter FROM item WHERE id = 1");
      connection.rollback();
      Sql.execute(connection, update);
      connection.commit();
      return counter;
    }
  }

  private static void waitUntilCompact(long origin, int maxRangeCount) throws SQLException {
    cluster.waitUntilValue("head", CHECKSUM, cluster.queryString("depot", CHECKSUM));
    Waits.waitUntilAsserted(
        () ->
            assertThat(readCounters(origin).getBoundCount() / 2)
                .isLessThanOrEqualTo(maxRangeCount));
    try (Connection connection = cluster.connectAsAdmin("depot")) {
      assertThat(
              Sql.query(
                  connection,
                  "SELECT encoded FROM rowship.segment",
                  row -> Segment.decode(new Decoder(row.getBytes(1)))))
          .filteredOn(segment -> segment.chunkedPayload() != null)
          .allMatch(segment -> segment.counters().getBoundCount() / 2 <= 2 * CounterBlocks.SIZE);
    }
  }

  private static long readOrigin() throws SQLException {
    return cluster.queryLong("depot", "SELECT rowship.get_origin()");
  }

  private static CounterSet readCounters(long origin) throws SQLException {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      return VersionVectorStore.APPLIED.read(connection).getCounters(origin);
    }
  }
}
