package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.queryLong;
import static org.rowship.replication.Fixtures.selectAmount;
import static org.rowship.replication.Fixtures.startScript;
import static org.rowship.replication.Fixtures.waitUntilAppliedInOrder;
import static org.rowship.replication.Fixtures.waitUntilBlocked;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Counter gaps, commit order and the races of the capture triggers. */
@Timeout(300)
class CaptureIT {
  @RegisterExtension
  static final TestCluster cluster = Fixtures.createCluster(TestCluster.CHAIN, "");

  private static final String ORIGIN = "depot-1";

  @Test
  void earlyCounterThatCommitsLateIsShipped() throws Exception {
    try (Connection early = beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (10)")) {
      cluster.execute(ORIGIN, "INSERT INTO event VALUES (11)");
      waitUntilAppliedInOrder(cluster, "head", 11);
      // Closing a later gap shows that gap closing has run while the early counter was open.
      waitUntilGapIsClosed();
      early.commit();
    }
    waitUntilAppliedInOrder(cluster, "head", 11, 10);
  }

  @Test
  void commitOrderHoldsWhileTheAgentIsDown() throws Exception {
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    try (Connection first = beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (20)");
        Connection second = beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (21)")) {
      cluster.execute(ORIGIN, "INSERT INTO event VALUES (22)");
      second.commit();
      cluster.start(ORIGIN, ProcessKind.AGENT);
      waitUntilAppliedInOrder(cluster, "head", 22, 21);
      cluster.kill(ORIGIN, ProcessKind.AGENT);
      first.commit();
    }
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", 22, 21, 20);
  }

  @Test
  void immediateConstraintsPreparedTransactionsAndDeferredChecksKeepCommitOrder() throws Exception {
    cluster.execute(ORIGIN, "INSERT INTO item VALUES (30)");
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    try (Connection immediate =
        beginTransaction(
            cluster, ORIGIN, "INSERT INTO event VALUES (30); SET CONSTRAINTS ALL IMMEDIATE")) {
      cluster.execute(ORIGIN, "INSERT INTO event VALUES (31)");
      immediate.commit();
    }
    cluster.execute(ORIGIN, "BEGIN; INSERT INTO event VALUES (32); PREPARE TRANSACTION 'late'");
    cluster.execute(ORIGIN, "INSERT INTO event VALUES (33)");
    cluster.execute(ORIGIN, "COMMIT PREPARED 'late'");
    try (Connection locker =
            beginTransaction(cluster, ORIGIN, "SELECT FROM item WHERE id = 30 FOR UPDATE");
        Connection waiter =
            beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (34, 30)")) {
      Future<Boolean> commit = startScript(waiter, "COMMIT");
      waitUntilBlocked(cluster, ORIGIN);
      Sql.execute(locker, "INSERT INTO event VALUES (35)");
      locker.commit();
      commit.get();
    }
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", 31, 30, 33, 32, 35, 34);
  }

  @Test
  void preparedTransactionSurvivesGapClosingAndARestart() throws Exception {
    cluster.execute(ORIGIN, "BEGIN; INSERT INTO event VALUES (40); PREPARE TRANSACTION 'restart'");
    cluster.execute(ORIGIN, "INSERT INTO event VALUES (41)");
    waitUntilAppliedInOrder(cluster, "head", 41);
    waitUntilGapIsClosed();
    cluster.kill(ORIGIN, ProcessKind.DATABASE);
    cluster.start(ORIGIN, ProcessKind.DATABASE);
    cluster.execute(ORIGIN, "INSERT INTO event VALUES (42)");
    waitUntilAppliedInOrder(cluster, "head", 41, 42);
    cluster.execute(ORIGIN, "COMMIT PREPARED 'restart'");
    waitUntilAppliedInOrder(cluster, "head", 41, 42, 40);
  }

  @Test
  void versionVectorStaysCompactBesideOpenTransactions() throws Exception {
    long origin = cluster.queryLong(ORIGIN, "SELECT rowship.get_origin()");
    try (Connection writer = beginTransaction(cluster, ORIGIN, "INSERT INTO item VALUES (50, 1)");
        Connection unrelated =
            beginTransaction(cluster, ORIGIN, "INSERT INTO audit (event_id) VALUES (-1)")) {
      cluster.execute(ORIGIN, "INSERT INTO item VALUES (51)");
      waitUntilGapIsClosed();
      int boundCount = readVersionVector().getCounters(origin).getBoundCount();
      // Each upsert of an existing row draws one counter that no change has.
      cluster.execute(
          ORIGIN,
          "INSERT INTO item VALUES (51) ON CONFLICT (id) DO UPDATE SET amount = item.amount + 1;"
              .repeat(300));
      cluster.waitUntilValue("head", selectAmount(51), 300);
      Waits.waitUntilAsserted(
          () ->
              assertThat(readVersionVector().getCounters(origin).getBoundCount())
                  .isLessThanOrEqualTo(boundCount));
      Sql.execute(writer, "UPDATE item SET amount = 2 WHERE id = 50");
      cluster.execute(ORIGIN, "UPDATE item SET amount = 0 WHERE id = 51");
      waitUntilGapIsClosed();
      writer.commit();
      unrelated.rollback();
    }
    cluster.waitUntilValue("head", selectAmount(50), 2);
    // One range of single counters and one of blocks, each from its first counter.
    Waits.waitUntilAsserted(
        () ->
            assertThat(readVersionVector().getCounters(origin).toString())
                .matches("\\{\\[1,\\d+\\),\\[" + (1L << 48) + ",\\d+\\)}"));
  }

  @Test
  void rolledBackWorkIsNotShipped() throws Exception {
    cluster.execute(
        ORIGIN,
        """
        BEGIN; INSERT INTO event VALUES (61); ROLLBACK;
        BEGIN; INSERT INTO event VALUES (60);
        SAVEPOINT a; INSERT INTO event VALUES (62); DELETE FROM event WHERE id = 60; ROLLBACK TO a;
        SAVEPOINT b; INSERT INTO event VALUES (63); RELEASE b;
        DO $$ BEGIN INSERT INTO event VALUES (64), (63); EXCEPTION WHEN unique_violation THEN NULL; END $$;
        INSERT INTO event VALUES (65); COMMIT
        """);
    waitUntilAppliedInOrder(cluster, "head", 60, 63, 65);
    cluster.waitUntilConverged();
  }

  @Test
  void manyReinsertsContinueFromAnotherOfficesTombstones() throws Exception {
    String count = "SELECT count(*) FROM item WHERE id BETWEEN 900001 AND 900500";
    cluster.execute("head", "INSERT INTO item SELECT generate_series(900001, 900500)");
    cluster.waitUntilValue(ORIGIN, count, 500);
    cluster.execute(ORIGIN, "DELETE FROM item WHERE id BETWEEN 900001 AND 900500");
    cluster.waitUntilValue("head", count, 0);
    cluster.execute("head", "INSERT INTO item SELECT generate_series(900001, 900500)");
    cluster.waitUntilValue(ORIGIN, count + " AND _version = 3", 500);
  }

  /** The plans are cached for one row. The transaction exceeds the agent's in-memory sort. */
  @Test
  void largeStatementsReadOnlyTheirOwnKeys() throws Exception {
    String script =
        """
        INSERT INTO item SELECT generate_series(%1$s, %2$s); DELETE FROM item WHERE id <= %2$s;
        INSERT INTO item SELECT generate_series(%1$s, %2$s); UPDATE item SET id = id - 100000 WHERE id <= %2$s;
        WITH deleted AS (DELETE FROM item WHERE id <= %2$s RETURNING id) INSERT INTO item SELECT id, 1 FROM deleted
        """;
    try (Connection connection = cluster.connect(ORIGIN)) {
      for (int key = -1_000_000; key > -3_000_000; key -= 200_000) {
        Sql.execute(connection, script.formatted(key, key));
      }
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          "SET statement_timeout = '2min'; " + script.formatted(-4_020_000, -4_000_001));
      assertThat(
              queryLong(
                  connection,
                  "SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_xact_user_tables"))
          .isLessThan(60 * 20_000);
      connection.commit();
    }
    String stamps =
        "SELECT sum(hash_record_extended((id, _version, _origin_counter), 0)) FROM item WHERE id < -4e6";
    cluster.waitUntilValue("head", stamps, cluster.queryString(ORIGIN, stamps));
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict_entry")).isZero();
  }

  @Test
  void insertThatWaitsForADeleteContinuesFromItsTombstone() throws Exception {
    cluster.execute(
        ORIGIN, "INSERT INTO item VALUES (70); UPDATE item SET amount = 1 WHERE id = 70");
    try (Connection deleter = beginTransaction(cluster, ORIGIN, "DELETE FROM item WHERE id = 70");
        Connection inserter = cluster.connect(ORIGIN)) {
      Future<Boolean> insert = startScript(inserter, "INSERT INTO item VALUES (70, 2)");
      waitUntilBlocked(cluster, ORIGIN);
      deleter.commit();
      insert.get();
    }
    cluster.waitUntilValue(
        "head", "SELECT amount || ' ' || _version FROM item WHERE id = 70", "2 4");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict_entry")).isZero();
  }

  @Test
  void outboxIsTruncatedUnderALongSnapshot() throws Exception {
    String size =
        "SELECT sum(pg_table_size(('rowship.outbox_' || i)::regclass)) < 32 << 20 FROM generate_series(0, 2) i";
    try (Connection reader =
        beginTransaction(
            cluster,
            ORIGIN,
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item")) {
      try (Connection writer =
          beginTransaction(
              cluster,
              ORIGIN,
              "INSERT INTO item SELECT i, 0, convert_to(repeat('x', 1000), 'UTF8') FROM generate_series(1000, 35999) i")) {
        assertThat(cluster.queryString(ORIGIN, size)).isEqualTo("f");
        writer.commit();
      }
      cluster.waitUntilValue(ORIGIN, size, "t");
      assertThat(queryLong(reader, "SELECT count(*) FROM item WHERE id >= 1000")).isZero();
    }
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id >= 1000", 35_000);
    cluster.waitUntilValue(
        ORIGIN,
        "SELECT pg_current_wal_lsn() - confirmed_flush_lsn < 9e6 FROM pg_replication_slots",
        "t");
  }

  /** The session stands for a pg_dump that has its snapshot and has not read the catalog yet. */
  @Test
  void dumpKeepsTheOutboxRowsThatItsSnapshotHasNotCaptured() throws Exception {
    String insert = "INSERT INTO item VALUES (%d, 0, convert_to(repeat('x', 1100000), 'UTF8'))";
    String activeIndex = "SELECT last_value FROM rowship.outbox_index";
    String count =
        "SELECT count(*) FROM rowship.outbox o JOIN item i ON i._origin_counter = o.counter WHERE i.id = 80";
    Fixtures.waitUntilOutboxTruncated(cluster, "hub-1");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("hub-1", insert.formatted(80));
    try (Connection dump = cluster.connectAsAdmin("hub-1")) {
      Sql.execute(dump, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      long firstIndex = cluster.queryLong("hub-1", activeIndex);
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue("hub-1", activeIndex + " WHERE last_value = " + firstIndex, null);
      // The pass that rotates again has first tried to truncate the table with row 80.
      long secondIndex = cluster.queryLong("hub-1", activeIndex);
      cluster.execute("hub-1", insert.formatted(81));
      cluster.waitUntilValue("hub-1", activeIndex + " WHERE last_value = " + secondIndex, null);
      assertThat(queryLong(dump, count)).isOne();
    }
  }

  /** Rolls back an insert, commits a later change and returns the insert's ID. */
  private static ChangeId createGap() throws SQLException {
    try (Connection connection =
        beginTransaction(cluster, ORIGIN, "INSERT INTO item VALUES (-1)")) {
      ChangeId id =
          Sql.queryOne(
              connection,
              "SELECT _origin, _origin_counter FROM item WHERE id = -1",
              row -> new ChangeId(row.getLong(1), row.getLong(2)));
      connection.rollback();
      Sql.execute(
          connection, "INSERT INTO item VALUES (-2); DELETE FROM item WHERE id = -2; COMMIT");
      return id;
    }
  }

  /** Leaves gaps until the head office knows that one of them is closed. */
  private static void waitUntilGapIsClosed() throws SQLException {
    // The gaps within an open transaction's counter window stay open.
    cluster.executeAsAdmin(
        ORIGIN,
        "SELECT count(nextval('rowship.change_counter')) FROM generate_series(1, "
            + CounterBlocks.SIZE
            + ")");
    List<ChangeId> gaps = new ArrayList<>();
    Waits.waitUntilAsserted(
        () -> {
          gaps.add(createGap());
          assertThat(gaps).anyMatch(readVersionVector()::contains);
        });
  }

  private static VersionVector readVersionVector() throws SQLException {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      return VersionVectorStore.APPLIED.read(connection);
    }
  }
}
