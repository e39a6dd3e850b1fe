package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.testing.FlushBlocker;
import org.rowship.testing.TestCluster;

/** Capture survives what stalls its slot, and faults while it replaces the slot. */
class SlotReplacementIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE staging (body text); ALTER TABLE staging ALTER body SET STORAGE EXTERNAL
          """);

  @Test
  void importWithASavepointForEachRowDoesNotStopCapture() throws Exception {
    assumeThat(cluster.queryLong("depot", "SELECT current_setting('server_version_num')::int"))
        .isLessThan(170000);
    cluster.waitUntilValue(
        "depot",
        "SELECT count(slot_name) FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL",
        1);
    cluster.execute(
        "depot",
        """
        DO $$ BEGIN FOR n IN 1..150000 LOOP
          BEGIN INSERT INTO staging VALUES (repeat('x', 2400)); EXCEPTION WHEN unique_violation THEN END;
        END LOOP; INSERT INTO item VALUES (1); END $$
        """);
    cluster.execute("depot", "INSERT INTO item VALUES (2); TRUNCATE staging");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id <= 2", 2);
    assertThat(cluster.readAgentLog("depot")).contains("logical decoding is stalled");
  }

  /** A stopped process, like a WAL sender in its cleanup loop, ignores its termination. */
  @Test
  void captureContinuesBesideAWalSenderThatDoesNotEnd() throws Exception {
    String senderQuery = " FROM pg_stat_replication WHERE state = 'streaming'";
    cluster.waitUntilValue("depot", "SELECT count(*)" + senderQuery, 1);
    String senderPid = cluster.queryString("depot", "SELECT pid" + senderQuery);
    Commands.runCommand("sh", "-c", "kill -STOP " + senderPid);
    try {
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.start("depot", ProcessKind.AGENT);
      cluster.execute("depot", "INSERT INTO item VALUES (20)");
      cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 20", 1);
    } finally {
      Commands.runCommand("sh", "-c", "kill -CONT " + senderPid);
    }
    cluster.waitUntilValue("depot", "SELECT count(slot_name) FROM rowship.local_state", 1);
    cluster.execute("depot", "INSERT INTO item VALUES (21)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 21", 1);
  }

  @Test
  void commitIsNotShippedFromTheOutboxTablesBeforeItIsFlushed() throws Exception {
    try (Connection openTransaction = cluster.connect("depot")) {
      Sql.execute(openTransaction, "BEGIN; SELECT pg_current_xact_id()");
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.executeAsAdmin("depot", "UPDATE rowship.local_state SET slot_name = NULL");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.execute("depot", "INSERT INTO item VALUES (10)");
      cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 10", 1);
      try (FlushBlocker unused = new FlushBlocker(cluster, "depot")) {
        cluster.execute("depot", "SET synchronous_commit = off; INSERT INTO item VALUES (11)");
        // The agent polls the outbox tables every 200 ms.
        Thread.sleep(3000);
        assertThat(cluster.queryStrings("head", "SELECT id FROM item WHERE id = 11")).isEmpty();
      }
      cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 11", 1);
    }
  }

  @Test
  void abandonedCopyClosesItsConnectionInsteadOfBlockingIt() throws Exception {
    try (Connection connection = cluster.connect("depot")) {
      try (CopyReader reader =
          new CopyReader(connection, "SELECT int4send(generate_series(1, 100000))")) {
        assertThat(reader.read()).hasSize(Integer.BYTES);
      }
      assertThat(connection.isClosed()).isTrue();
    }
  }
}
