package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.startScript;
import static org.rowship.replication.Fixtures.startThread;
import static org.rowship.replication.Fixtures.waitUntilAppliedInOrder;
import static org.rowship.replication.Fixtures.waitUntilBlocked;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Sql;
import org.rowship.replication.capture.OutboxOrder;
import org.rowship.testing.TestCluster;

/** The order and completeness of what an office captures without its replication slot. */
@Timeout(300)
class OutboxRecoveryIT {
  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster(TestCluster.CHAIN, "CREATE TABLE local_note (id int);");

  private static final String ORIGIN = "depot-1";
  private static final Backups BACKUPS = new Backups(cluster, ORIGIN);

  @Test
  void baseBackupKeepsCommitOrder() throws Exception {
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    cluster.execute(ORIGIN, "BEGIN; INSERT INTO event VALUES (10); PREPARE TRANSACTION 'late'");
    try (Connection first = beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (11)");
        Connection second =
            beginTransaction(cluster, ORIGIN, "SAVEPOINT a; INSERT INTO event VALUES (12)")) {
      cluster.execute(ORIGIN, "INSERT INTO event VALUES (13)");
      second.commit();
      first.commit();
    }
    BACKUPS.restoreBaseBackup(BACKUPS.createBaseBackup());
    cluster.start(ORIGIN, ProcessKind.DATABASE);
    cluster.execute(ORIGIN, "INSERT INTO event VALUES (14)");
    cluster.execute(ORIGIN, "COMMIT PREPARED 'late'");
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", 13, 12, 11, 14, 10);
  }

  /** The same timestamps result if the import commits first, and the clock then steps back. */
  @Test
  void shipsTransactionsTogetherIfTimestampsContradictWriteOrder() throws Exception {
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    try (Connection importer =
        beginTransaction(
            cluster,
            ORIGIN,
            "INSERT INTO item SELECT i, 0, repeat('x', 300)::bytea FROM generate_series(5001, 6500) i")) {
      cluster.execute(ORIGIN, "INSERT INTO item VALUES (5000)");
      importer.commit();
    }
    BACKUPS.restoreBaseBackup(BACKUPS.createBaseBackup());
    String rowCount = "SELECT count(*) FROM item WHERE id >= 5000";
    try (Connection blocker =
        beginTransaction(cluster, "hub-1", "INSERT INTO item VALUES (6500)")) {
      cluster.start(ORIGIN, ProcessKind.BOTH);
      cluster.waitUntilValue("head", rowCount, 1501);
      cluster.waitUntilValue(
          "hub-1",
          "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted",
          "t");
      assertThat(cluster.queryLong("hub-1", rowCount)).isZero();
      blocker.rollback();
    }
    cluster.waitUntilConverged();
  }

  /**
   * The insert draws its counter before the deleter's last write, and then waits for its commit.
   */
  @Test
  void dumpKeepsAnInsertAfterTheDeleteThatItWaitedFor() throws Exception {
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    cluster.execute(ORIGIN, "INSERT INTO item VALUES (20)");
    try (Connection deleter = beginTransaction(cluster, ORIGIN, "DELETE FROM item WHERE id = 20");
        Connection inserter = beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (20)")) {
      Future<Boolean> insert = startScript(inserter, "INSERT INTO item VALUES (20); COMMIT");
      waitUntilBlocked(cluster, ORIGIN);
      Sql.execute(deleter, "INSERT INTO event VALUES (21); COMMIT");
      insert.get();
    }
    BACKUPS.restoreDump(BACKUPS.createDump());
    try (Connection first = beginTransaction(cluster, ORIGIN, "INSERT INTO event VALUES (22)")) {
      cluster.execute(ORIGIN, "INSERT INTO event VALUES (23)");
      first.commit();
    }
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", 21, 20, 23, 22);
  }

  @Test
  void dumpKeepsEveryChangeOfAChunk() throws Exception {
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    cluster.execute(
        ORIGIN,
        """
        BEGIN; INSERT INTO item SELECT -n, n, repeat('x', (n % 100 = 0)::int * 10 * n)::bytea FROM generate_series(1, 1500) n; COMMIT;
        BEGIN; UPDATE item SET payload = NULL WHERE id < -100; COMMIT;
        DELETE FROM item WHERE id < -1400""");
    BACKUPS.restoreDump(BACKUPS.createDump());
    cluster.start(ORIGIN, ProcessKind.AGENT);
    String summary =
        "SELECT concat_ws(' ', count(*), sum(_version), sum(hash_record((id, payload, _origin_counter)))) FROM item WHERE id < 0";
    assertThat(cluster.queryString(ORIGIN, summary)).startsWith("1400 2700 ");
    cluster.waitUntilValue("head", summary, cluster.queryString(ORIGIN, summary));
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT key FROM rowship.conflict_entry UNION ALL SELECT key FROM rowship.missing_base"))
        .isEmpty();
  }

  @Test
  void renamedDumpThatWaitsForALockLosesNoChange() throws Exception {
    String insert = "INSERT INTO item VALUES (%d, 0, convert_to(repeat('x', 1100000), 'UTF8'))";
    Fixtures.waitUntilOutboxTruncated(cluster, ORIGIN);
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    cluster.cutLink(ORIGIN);
    cluster.execute(ORIGIN, insert.formatted(30));
    Future<Path> dump;
    try (Connection locker = beginTransaction(cluster, ORIGIN, "LOCK TABLE local_note")) {
      dump = startThread(BACKUPS::createDump);
      waitUntilBlocked(cluster, ORIGIN);
      String activeIndex = "SELECT last_value FROM rowship.outbox_index";
      long firstIndex = cluster.queryLong(ORIGIN, activeIndex);
      cluster.start(ORIGIN, ProcessKind.AGENT);
      cluster.waitUntilValue(ORIGIN, activeIndex + " WHERE last_value = " + firstIndex, null);
      // The pass that rotates again has first tried to truncate the table with row 30.
      long secondIndex = cluster.queryLong(ORIGIN, activeIndex);
      cluster.execute(ORIGIN, insert.formatted(31));
      cluster.waitUntilValue(ORIGIN, activeIndex + " WHERE last_value = " + secondIndex, null);
      locker.commit();
    }
    BACKUPS.restoreDump(dump.get());
    cluster.healLink(ORIGIN);
    cluster.start(ORIGIN, ProcessKind.AGENT);
    cluster.execute(ORIGIN, "INSERT INTO item VALUES (32)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 32", 1);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item WHERE id = 30")).isOne();
  }

  /** Each tuple is a transaction: write index, write time, commit time, index of its base or 0. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          monotonic clock         | (1,10,19,0), (2,11,12,0), (3,13,14,2)                           | 2 3 1
          step between commits    | (1,50,53,0), (2,51,52,0), (3,10,13,0), (4,11,12,0)              | 2 1 4 3
          step within a commit    | (1,50,51,0), (2,52,10,0), (3,11,12,0)                           | 1 2 3
          late commit after step  | (1,50,51,0), (2,10,60,0), (3,11,12,0)                           | 1 2 3
          two steps               | (1,50,51,0), (2,30,31,0), (3,10,11,0)                           | 1 2 3
          step seen only by a row | (1,10,19,0), (2,11,12,1)                                        | 1 2
          missing timestamps      | (1,10,NULL,0), (2,11,NULL,0), (3,12,15,0), (4,13,14,0)          | 1 2 4 3
          """)
  void clockStepsDoNotReorderDependentTransactions(
      String name, String transactions, String expectedOrder) throws Exception {
    String changeQuery =
        """
        SELECT 1 AS origin, i AS counter, 1 AS base_origin, base AS base_counter, i AS transaction_id,
          i AS write_lsn, edited_at, committed_at
        FROM (VALUES %s) v (i, edited_at, committed_at, base)
        """
            .formatted(transactions);
    assertThat(
            cluster.queryString(
                "head",
                "SELECT string_agg(transaction_id::text, ' ' ORDER BY %s) FROM (%s) t"
                    .formatted(OutboxOrder.SORT_KEY, OutboxOrder.getTransactionQuery(changeQuery))))
        .isEqualTo(expectedOrder);
  }
}
