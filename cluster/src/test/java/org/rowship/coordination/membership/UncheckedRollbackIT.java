package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A rollback to a point whose segments the neighbor has deleted looks like a restored backup. */
class UncheckedRollbackIT {
  private static final String DEPOT = "depot-1";

  @RegisterExtension
  static final TestCluster cluster =
      LiveTraffic.createCluster("head: {id: 1}\ndepot-1: {id: 3, parent: head}", 10)
          .withExpectedDamage();

  /** The migration leaves rows in Rowship's own tables, which a recovery must discard too. */
  @BeforeAll
  static void prepareNetwork() throws Exception {
    cluster.executeAsAdmin("head", "UPDATE rowship.retention SET recent_log_bytes = 0");
    cluster.applyMigration("ALTER TABLE item ADD priority int").assertSuccess();
  }

  @Test
  void haltsIfTheNeighborHasAnotherRowUnderAReusedId() throws Exception {
    rollBack(
        "",
        "UPDATE item SET name = 'first' WHERE id = 1",
        "",
        "UPDATE item SET name = 'second' WHERE id = 2");
    recoverFromHalt();
    assertValues(cluster, 1, "first");
    assertValues(cluster, 2, "seed", "second");
  }

  /** No row has the reused ID at the neighbor, and its snapshot claims that ID. */
  @Test
  void keepsAnEditThatTheOtherHistoryOverwrites() throws Exception {
    rollBack(
        "",
        "UPDATE item SET name = 'first' WHERE id = 4",
        "UPDATE item SET name = 'later' WHERE id = 4",
        "UPDATE item SET name = 'second' WHERE id = 4");
    cluster.waitUntilConverged();
    assertValues(cluster, 4, "later", "second");
  }

  @Test
  void deliversAnInsertWhoseIdNoRowOfTheNeighborHas() throws Exception {
    rollBack(
        "",
        "UPDATE item SET name = 'first' WHERE id = 5",
        "UPDATE item SET name = 'later' WHERE id = 5",
        "INSERT INTO item VALUES (11, 'second')");
    cluster.waitUntilConverged();
    assertValues(cluster, 5, "later");
    assertValues(cluster, 11, "second");
  }

  /** The rows of a large transaction have higher counters than all later edits of single rows. */
  @Test
  void haltsAlthoughBothHistoriesShareALargeTransaction() throws Exception {
    rollBack(
        "INSERT INTO item SELECT generate_series(-3000, -1)",
        "UPDATE item SET name = 'first' WHERE id = 6",
        "",
        "UPDATE item SET name = 'second' WHERE id = 7");
    recoverFromHalt();
    assertValues(cluster, 6, "first");
    assertValues(cluster, 7, "seed", "second");
  }

  /**
   * No row of the neighbor has a reused ID, and the office lacks none of the neighbor's counters.
   */
  @Test
  void haltsAfterReusingEveryCounterOfANeighborWithoutSegments() throws Exception {
    cluster.waitUntilConverged();
    String definition = HaltIT.pinOrigin(cluster, DEPOT);
    Path snapshot = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    long counter =
        cluster.queryLong(
            DEPOT, "UPDATE item SET name = 'first' WHERE id = 8 RETURNING _origin_counter");
    cluster.waitUntilConverged();
    cluster.execute("head", "UPDATE item SET name = 'later' WHERE id IN (8, 9)");
    cluster.waitUntilConverged();
    cluster.waitUntilValue(
        "head", "SELECT count(*) FROM rowship.segment WHERE length(encoded) > 20", 0);

    resumeSnapshot(snapshot, counter, "UPDATE item SET name = 'second' WHERE id = 9", definition);
    recoverFromHalt();
    assertValues(cluster, 9, "later", "second");
  }

  @Test
  void haltsIfASnapshotHasDeliveredTheReusedId() throws Exception {
    reuseIdOfSnapshot(20, "");
    recoverFromHalt();
    assertValues(cluster, 21, "later", "second");
  }

  @Test
  void keepsEditIfTheHeadOfficeHasNoSampleOfTheReusedId() throws Exception {
    reuseIdOfSnapshot(30, "DELETE FROM rowship.history_sample WHERE position < 0");
    cluster.waitUntilConverged();
    assertValues(cluster, 31, "later", "second");
  }

  /**
   * Edits row {@code id + 1} under the change ID of an edit of row {@code id} that a snapshot has
   * delivered. The head office overwrites both rows, and then runs {@code headStatement}.
   */
  private static void reuseIdOfSnapshot(int id, String headStatement) throws Exception {
    String definition = HaltIT.pinOrigin(cluster, DEPOT);
    cluster.execute(DEPOT, "INSERT INTO item VALUES (%d), (%d)".formatted(id, id + 1));
    cluster.waitUntilConverged();
    long sharedCounter = cluster.queryLong(DEPOT, "SELECT last_value FROM rowship.change_counter");
    Path snapshot = cluster.copyDisk(DEPOT);
    HaltIT.rollBackDatabase(cluster, DEPOT, snapshot, sharedCounter + 1);
    shipBySnapshot(DEPOT, "UPDATE item SET name = 'first' WHERE id = " + id);
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = " + id, "first");
    shipBySnapshot(
        "head", "UPDATE item SET name = 'later' WHERE id IN (%d, %d)".formatted(id, id + 1));
    cluster.waitUntilConverged();
    cluster.executeAsAdmin("head", headStatement);

    resumeSnapshot(
        snapshot,
        sharedCounter + 1,
        "UPDATE item SET name = 'second' WHERE id = " + (id + 1),
        definition);
  }

  /** Runs {@code edit} and deletes its outbox rows, so that it gets no segment. */
  private static void shipBySnapshot(String office, String edit) throws Exception {
    cluster.kill(office, ProcessKind.AGENT);
    cluster.execute(office, edit);
    cluster.executeAsAdmin(
        office,
        "TRUNCATE rowship.outbox_0, rowship.outbox_1, rowship.outbox_2; UPDATE rowship.local_state SET slot_name = NULL");
    cluster.start(office, ProcessKind.AGENT);
  }

  private static void recoverFromHalt() throws Exception {
    cluster.waitUntilValue(DEPOT, "SELECT max(kind) FROM rowship.halt", "ROLLBACK");
    cluster.kill(DEPOT, ProcessKind.BOTH);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", DEPOT).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.runCommand("office", "adopt", "--office", DEPOT).assertSuccess();
    cluster.waitUntilConverged();
  }

  /** Asserts the row's name and those of its conflicts, at both offices. */
  static void assertValues(TestCluster cluster, int id, String... expected) throws Exception {
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT name FROM item WHERE id = ? UNION ALL SELECT losing_row ->> 'name' FROM rowship.conflict WHERE (row_key -> 'id')::int8 = ?",
                  id,
                  id))
          .as(office)
          .containsExactly(expected);
    }
  }

  /**
   * Runs {@code secondEdit} under the change ID of {@code firstEdit}, whose segment the neighbor
   * has deleted.
   */
  private static void rollBack(
      String sharedEdit, String firstEdit, String laterEdit, String secondEdit) throws Exception {
    cluster.waitUntilConverged();
    String definition = HaltIT.pinOrigin(cluster, DEPOT);
    cluster.execute(DEPOT, sharedEdit);
    Path snapshot = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    long counter;
    try (Connection connection = cluster.connect(DEPOT)) {
      // The neighbor remembers only the last change of a deleted segment, which is not reused.
      connection.setAutoCommit(false);
      counter = Sql.queryLong(connection, firstEdit + " RETURNING _origin_counter");
      Sql.execute(connection, laterEdit + "; UPDATE item SET name = md5(name) WHERE id = 3");
      connection.commit();
    }
    cluster.waitUntilConverged();
    long position =
        cluster.queryLong("head", "SELECT max(position) FROM rowship.segment WHERE lane = 3");
    // Retention deletes at least 4 MB at a time.
    cluster.execute(
        DEPOT,
        "INSERT INTO item SELECT rowship.next_key(), (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 100) j) FROM generate_series(100, 4000) i");
    cluster.waitUntilConverged();
    cluster.execute(DEPOT, "UPDATE item SET name = random() WHERE id = 3");
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM rowship.segment WHERE lane = 3 AND position <= " + position,
        0);

    resumeSnapshot(snapshot, counter, secondEdit, definition);
  }

  /**
   * Runs {@code secondEdit} under {@code counter}, and then takes a new origin by {@code
   * definition}.
   */
  private static void resumeSnapshot(
      Path snapshot, long counter, String secondEdit, String definition) throws Exception {
    HaltIT.rollBackDatabase(cluster, DEPOT, snapshot, counter);
    cluster.execute(DEPOT, secondEdit);
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.start(DEPOT, ProcessKind.AGENT);
  }
}
