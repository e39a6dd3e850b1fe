package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.waitUntilAppliedInOrder;

import java.sql.Connection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Transactions that are too large for the WAL sender's memory, and are encoded while open. */
@Timeout(300)
class StreamedCaptureIT {
  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster("head: {id: 1}\ndepot: {id: 2, parent: head}\n", "");

  /** The rows of one {@link #insertItems} call exceed the WAL sender's memory. */
  private static final int ROW_COUNT = 10_000;

  /** The hash does not compress, so the streamed rows fill chunks. */
  private static final String PAYLOAD =
      "sha512(int4send(n)) || convert_to(repeat('x', 1000), 'UTF8')";

  private static final String OPEN_PAYLOAD_COUNT =
      """
      SELECT count(DISTINCT parcel_id) FROM rowship.part p
      WHERE NOT EXISTS (SELECT FROM rowship.segment s WHERE s.parcel_id = p.parcel_id)
      """;

  @AfterEach
  void checkCopiesAndChunks() throws Exception {
    cluster.waitUntilConverged();
    cluster.assertCopiesEqual();
    waitUntilOpenPayloadCount(0);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict_entry")).isZero();
  }

  @Test
  void interleavedTransactionsAreAppliedInCommitOrder() throws Exception {
    try (Connection first = beginLargeTransaction(1);
        Connection second = beginLargeTransaction(2);
        Connection aborted = beginLargeTransaction(3)) {
      waitUntilOpenPayloadCount(3);
      cluster.execute("depot", "INSERT INTO event VALUES (4)");
      waitUntilAppliedInOrder(cluster, "head", 4);
      assertThat(cluster.queryLong("head", countItems(1, 3))).isZero();
      second.commit();
      aborted.rollback();
      cluster.execute("depot", "INSERT INTO event VALUES (5)");
      first.commit();
    }
    waitUntilAppliedInOrder(cluster, "head", 4, 2, 5, 1);
    assertThat(cluster.queryLong("head", countItems(1, 3))).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void streamedRowsOfAbortedSubtransactionsAreNotShipped() throws Exception {
    try (Connection writer = beginLargeTransaction(10)) {
      Sql.execute(writer, "SAVEPOINT kept;" + insertItems(11) + "RELEASE kept");
      Sql.execute(writer, "SAVEPOINT parent; DELETE FROM event WHERE id = 10; SAVEPOINT child");
      Sql.execute(writer, insertItems(12) + "RELEASE child");
      waitUntilDecoded(15);
      Sql.execute(writer, "ROLLBACK TO parent;" + insertItems(13));
      // More subtransactions than a backend caches. Every third one rolls back.
      Sql.execute(
          writer,
          """
          DO $$ BEGIN FOR n IN 0..8999 LOOP BEGIN
            INSERT INTO item VALUES (%d + n, 0, %s);
            PERFORM 1 / (n %% 3);
          EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END $$
          """
              .formatted(14 * ROW_COUNT, PAYLOAD));
      writer.commit();
    }
    waitUntilAppliedInOrder(cluster, "head", 15, 10);
    assertThat(cluster.queryLong("head", countItems(10, 14))).isEqualTo(3 * ROW_COUNT + 6000);
  }

  /** The WAL sender writes such rows to disk before it streams them. */
  @Test
  void abortedSubtransactionFromBeforeARestartIsNotShipped() throws Exception {
    try (Connection writer = beginLargeTransaction(20)) {
      Sql.execute(writer, "SAVEPOINT aborted;" + insertItems(21));
      waitUntilDecoded(23);
      cluster.waitUntilValue(
          "depot",
          "SELECT confirmed_flush_lsn > pg_current_wal_lsn() - 8388608 FROM pg_replication_slots",
          "t");
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.start("depot", ProcessKind.AGENT);
      Sql.execute(writer, insertItems(22));
      waitUntilDecoded(24);
      Sql.execute(writer, "ROLLBACK TO aborted;" + insertItems(22));
      writer.commit();
    }
    waitUntilAppliedInOrder(cluster, "head", 23, 24, 20);
    assertThat(cluster.queryLong("head", countItems(20, 22))).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void crashKeepsAPreparedTransactionAndDiscardsAnOpenOne() throws Exception {
    cluster.execute(
        "depot",
        "BEGIN; INSERT INTO event VALUES (30); SAVEPOINT kept;"
            + insertItems(30)
            + "PREPARE TRANSACTION 'streamed'");
    try (Connection unused = beginLargeTransaction(31)) {
      waitUntilOpenPayloadCount(2);
      cluster.kill("depot", ProcessKind.DATABASE);
    }
    cluster.start("depot", ProcessKind.DATABASE);
    waitUntilDecoded(32);
    cluster.execute("depot", "COMMIT PREPARED 'streamed'");
    waitUntilAppliedInOrder(cluster, "head", 32, 30);
    assertThat(cluster.queryLong("head", countItems(30, 31))).isEqualTo(ROW_COUNT);
    // The WAL sender learns of the crashed transaction's end from the next checkpoint.
    cluster.executeAsAdmin("depot", "CHECKPOINT");
  }

  private static Connection beginLargeTransaction(int rangeIndex) throws Exception {
    return beginTransaction(
        cluster,
        "depot",
        "INSERT INTO event VALUES (" + rangeIndex + ");" + insertItems(rangeIndex));
  }

  private static String insertItems(int rangeIndex) {
    return "INSERT INTO item SELECT %d + n, 0, %s FROM generate_series(0, %d) n;"
        .formatted(rangeIndex * ROW_COUNT, PAYLOAD, ROW_COUNT - 1);
  }

  private static String countItems(int firstRangeIndex, int lastRangeIndex) {
    return "SELECT count(*) FROM item WHERE id / %d BETWEEN %d AND %d"
        .formatted(ROW_COUNT, firstRangeIndex, lastRangeIndex);
  }

  /** Commits an event, and waits until the WAL up to it has been decoded. */
  private static void waitUntilDecoded(int eventId) throws Exception {
    cluster.execute("depot", "INSERT INTO event VALUES (" + eventId + ")");
    waitUntilAppliedInOrder(cluster, "head", eventId);
  }

  private static void waitUntilOpenPayloadCount(int expectedCount) {
    cluster.waitUntilValue("depot", OPEN_PAYLOAD_COUNT, expectedCount);
  }
}
