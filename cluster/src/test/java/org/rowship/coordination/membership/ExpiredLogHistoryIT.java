package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.testing.TestCluster;

/**
 * A hub's history is checked although retention has deleted the segments that a neighbor has not
 * acknowledged.
 */
class ExpiredLogHistoryIT {
  private static final String HUB = "hub";
  private static final String DEPOT = "depot";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub}",
              "item: {}",
              "CREATE TABLE item (id bigint PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item SELECT i, 'seed' FROM generate_series(0, 10) i")
          .withExpectedDamage();

  @BeforeAll
  static void limitLogs() throws Exception {
    for (String office : List.of("head", HUB)) {
      cluster.executeAsAdmin(
          office, "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0");
    }
  }

  /** The depot's samples are among the changes that the hub has got back by snapshot. */
  @Test
  void restoredHubProvesItsBackupToOneNeighborForAll() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill(HUB, ProcessKind.AGENT);
    updateItem(HUB, 1, "backup");
    updateItem(HUB, 2, "backup");
    Backups backups = new Backups(cluster, HUB);
    Path backup = backups.createBaseBackup();
    cluster.start(HUB, ProcessKind.AGENT);
    updateItem(HUB, 3, "lost");
    expireLog("head");
    cluster.waitUntilConverged();
    cluster.kill("head", ProcessKind.AGENT);
    updateItem(HUB, 3, "only at the depot");
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 3", "only at the depot");
    cluster.kill(DEPOT, ProcessKind.AGENT);
    updateItem(DEPOT, 1, "later");

    backups.restoreBaseBackup(backup);
    cluster.start("head", ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 3", "lost");
    cluster.start(DEPOT, ProcessKind.AGENT);
    assertValues(1, "later");
  }

  /**
   * No log has the backup's last edits, and they are not among the last samples of their office.
   */
  @Test
  void oldBackupMakesNoConflictAfterEachLogHasExpired() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.AGENT);
    updateItem(DEPOT, 9, "backup");
    updateItem(DEPOT, 10, "backup");
    Backups backups = new Backups(cluster, DEPOT);
    Path backup = backups.createBaseBackup();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    updateItem("head", 9, "later");
    expireLog(HUB);
    for (int index = 0; index < 12; index++) {
      updateItem(DEPOT, 10, "edit " + index);
      cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 10", "edit " + index);
    }
    for (String office : List.of("head", HUB)) {
      cluster.waitUntilValue(
          office, "SELECT count(*) <= 1 FROM rowship.segment WHERE lane = 3", "t");
    }

    backups.restoreBaseBackup(backup);
    cluster.start(DEPOT, ProcessKind.BOTH);
    assertValues(9, "later");
    assertValues(10, "edit 11");
  }

  @Test
  void outageWithLostAcknowledgementsMakesNoConflict() throws Exception {
    cluster.waitUntilConverged();
    cluster.getCluster().cutLink(DEPOT, Direction.UP);
    updateItem(HUB, 4, "sent");
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 4", "sent");
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.healLink(DEPOT);
    cluster.start(HUB, ProcessKind.AGENT);
    updateItem(DEPOT, 4, "later");
    expireLog(HUB);

    cluster.start(DEPOT, ProcessKind.AGENT);
    assertValues(4, "later");
  }

  /** The hub has no sample for the depot's only reused ID, so neither office can halt it. */
  @Test
  void rollbackWithoutASampleKeepsBothHistories() throws Exception {
    cluster.waitUntilConverged();
    String definition = HaltIT.pinOrigin(cluster, HUB);
    Path snapshot = cluster.copyDisk(HUB);
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.BOTH);
    long counter =
        cluster.queryLong(
            HUB,
            "WITH edit AS (UPDATE item SET name = 'first' WHERE id IN (5, 6) RETURNING *) SELECT min(_origin_counter) FROM edit");
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 5", "first");
    cluster.kill(DEPOT, ProcessKind.AGENT);
    updateItem(DEPOT, 6, "later");

    HaltIT.rollBackDatabase(cluster, HUB, snapshot, counter);
    cluster.execute(
        HUB,
        "BEGIN; UPDATE item SET name = 'second' WHERE id IN (5, 6); UPDATE item SET name = 'third' WHERE id = 5; COMMIT");
    cluster.executeAsAdmin(HUB, definition);
    cluster.start("head", ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.AGENT);
    expireLog(HUB);

    cluster.start(DEPOT, ProcessKind.AGENT);
    assertValues(5, "third", "first");
    assertValues(6, "later", "second");
  }

  /** The hub has a stale mark for the depot, and no sample of what the depot has got since. */
  @Test
  void returnToFormerParentMakesNoConflict() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.AGENT);
    updateItem(HUB, 7, "early");
    expireLog(HUB);
    cluster.runCommand("office", "move", DEPOT, "--parent", "head").assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();

    cluster.kill(DEPOT, ProcessKind.AGENT);
    updateItem(HUB, 7, "last");
    expireLog(HUB);
    int logLength = cluster.readAgentLog(HUB).length();
    cluster.runCommand("office", "move", DEPOT, "--parent", HUB).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    assertValues(7, "last");
    assertThat(cluster.readAgentLog(HUB).substring(logLength)).doesNotContain("reconnecting");
  }

  @Test
  void listsStagedLoserOnce() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink(DEPOT);
    updateItem(HUB, 8, "loser");
    updateItem(DEPOT, 8, "winner");
    cluster.healLink(DEPOT);
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        HUB,
        """
        WITH staged AS (
          INSERT INTO rowship.adopted_row (origin, edited_at, token_holder, table_id, shape_id, key, row_values)
          SELECT origin # 8, edited_at, token_holder, table_id, shape_id, key, row_values FROM rowship.conflict_entry
          WHERE row_key = '{"id": 8}' RETURNING origin)
        INSERT INTO rowship.approved_adoption TABLE staged
        """);
    cluster.waitUntilValue(HUB, "SELECT count(*) FROM rowship.approved_adoption", 0);
    assertValues(8, "winner", "loser");
  }

  private static void updateItem(String office, int id, String name) throws Exception {
    cluster.execute(office, "UPDATE item SET name = '%s' WHERE id = %s".formatted(name, id));
  }

  /**
   * Returns once {@code office} has deleted the hub's earlier segments. Retention deletes at least
   * 4 MB at a time.
   */
  private static void expireLog(String office) throws Exception {
    cluster.execute(
        HUB,
        "INSERT INTO item SELECT rowship.next_key(), (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 100) j) FROM generate_series(1, 4000) i");
    String marker =
        cluster.queryString(HUB, "UPDATE item SET name = md5(name) WHERE id = 0 RETURNING name");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 0", marker);
    cluster.waitUntilValue(
        office, "SELECT count(*) FROM rowship.segment WHERE lane = 2 AND parcel_id IS NOT NULL", 0);
  }

  private static void assertValues(int id, String... expected) throws Exception {
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, id, expected);
  }
}
