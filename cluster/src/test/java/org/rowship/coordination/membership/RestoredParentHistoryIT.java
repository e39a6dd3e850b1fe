package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.Marks;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A rolled-back depot ships its second history to a hub that has lost the first. */
class RestoredParentHistoryIT {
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

  private String originDefinition = "";

  @Test
  void keepsEditThatTheHubHasApplied() throws Exception {
    reuseChangeId(1, 0, /* replacesFirstEdit= */ true);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 1", "second");
    assertBothHistories(1);
  }

  @Test
  void keepsEditThatTheHubHasOnlyLogged() throws Exception {
    reuseChangeId(2, 0, /* replacesFirstEdit= */ true);
    try (Connection hub = cluster.connect(HUB)) {
      Sql.execute(hub, "BEGIN; SELECT FROM item WHERE id = 2 FOR UPDATE");
      cluster.start(DEPOT, ProcessKind.AGENT);
      cluster.waitUntilValue(HUB, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted", "t");
      cluster.healLink(HUB);
      cluster.waitUntilValue(HUB, "SELECT count(*) > 0 FROM rowship.adopted_row", "t");
    }
    assertBothHistories(2);
  }

  @Test
  void keepsEditThatTheHubHasGotInASnapshot() throws Exception {
    reuseChangeId(3, 0, /* replacesFirstEdit= */ true);
    cluster.executeAsAdmin(
        DEPOT,
        "TRUNCATE rowship.outbox_0, rowship.outbox_1, rowship.outbox_2; UPDATE rowship.local_state SET slot_name = NULL");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 3", "second");
    assertBothHistories(3);
  }

  /** The successor's base is, at the head office, the ID of the first history's edit. */
  @Test
  void keepsFirstEditThatASuccessorOfTheSecondReplaces() throws Exception {
    reuseChangeId(5, 0, /* replacesFirstEdit= */ false);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 5", "second");
    cluster.execute(HUB, "UPDATE item SET name = 'successor' WHERE id = 5");
    cluster.healLink(HUB);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 5, "successor", "first");
  }

  /** The head office has neither a segment, a sample nor a row of the first history. */
  @Test
  void keepsEditThatNoSampleContradicts() throws Exception {
    reuseChangeId(8, 0, /* replacesFirstEdit= */ true);
    deleteDepotHistoryAtHead();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 8", "second");
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.AGENT);
    assertBothHistories(8);
  }

  /** The hub would skip the depot's next edits as known. */
  @Test
  void haltsOnceTheHubHasCountersThatTheDepotHasYetToDraw() throws Exception {
    reuseChangeId(4, 100, /* replacesFirstEdit= */ true);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 4", "second");
    waitUntilAcknowledged(4);
    cluster.healLink(HUB);
    assertRecoveryKeepsSecondEdit(4);
  }

  /** The hub would take the second edit for the missing base of the head office's edit. */
  @Test
  void haltsWhileTheHubIsReceivingTheFirstHistory() throws Exception {
    reuseChangeId(6, 10_000, /* replacesFirstEdit= */ true);
    startDepotDuringHubCatchUp(6);
    assertRecoveryKeepsSecondEdit(6);
  }

  /** The head office's newest samples are beyond the end of the restarted depot's log. */
  @Test
  void haltsAfterARestartWhileTheHubIsReceivingALongerFirstHistory() throws Exception {
    reuseChangeId(7, 10_000, /* replacesFirstEdit= */ true, /* laterSegmentCount= */ 3);
    cluster.executeAsAdmin(DEPOT, originDefinition);
    startDepotDuringHubCatchUp(7);
    assertRecoveryKeepsSecondEdit(7);
  }

  private static void deleteDepotHistoryAtHead() throws Exception {
    cluster.executeAsAdmin(
        "head", "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0");
    cluster.waitUntilValue(
        "head", "SELECT count(*) FROM rowship.segment WHERE length(encoded) > 20 AND lane = 3", 0);
    cluster.executeAsAdmin(
        "head",
        "UPDATE rowship.retention SET recent_log_bytes = DEFAULT, max_log_bytes = DEFAULT; DELETE FROM rowship.history_sample");
  }

  private static void startDepotDuringHubCatchUp(int id) throws Exception {
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.healLink(HUB);
    cluster.slowLink(HUB, 0, 0.1);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = " + id, "later");
    cluster.start(DEPOT, ProcessKind.AGENT);
  }

  private void assertRecoveryKeepsSecondEdit(int id) throws Exception {
    cluster.waitUntilValue(DEPOT, "SELECT max(kind) FROM rowship.halt", "ROLLBACK");
    cluster.healLink(HUB);
    cluster.executeAsAdmin(DEPOT, originDefinition);
    cluster.kill(DEPOT, ProcessKind.BOTH);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", DEPOT).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.runCommand("office", "adopt", "--office", DEPOT).assertSuccess();
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT losing_row ->> 'name' FROM rowship.conflict WHERE (row_key -> 'id')::int = ?",
                  id))
          .containsOnly("second");
    }
  }

  /** A recovery does not stage an edit that the hub has acknowledged, so the hub must keep it. */
  private static void waitUntilAcknowledged(int id) throws Exception {
    ChangeId changeId =
        new ChangeId(
            cluster.queryLong(DEPOT, "SELECT _origin FROM item WHERE id = ?", id),
            cluster.queryLong(DEPOT, "SELECT _origin_counter FROM item WHERE id = ?", id));
    try (Connection depot = cluster.connectAsAdmin(DEPOT)) {
      Waits.waitUntilAsserted(
          () -> assertThat(new Marks(depot).get(2).versionVector().contains(changeId)).isTrue());
    }
  }

  private static void assertBothHistories(int id) throws Exception {
    cluster.healLink(HUB);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, id, "later", "second");
  }

  /**
   * Edits row {@code id} twice under one change ID, and leaves the depot's agent stopped and the
   * hub's link cut. If the first history goes on with {@code insertCount} inserts, the depot keeps
   * its origin.
   */
  private void reuseChangeId(int id, int insertCount, boolean replacesFirstEdit) throws Exception {
    reuseChangeId(id, insertCount, replacesFirstEdit, /* laterSegmentCount= */ 0);
  }

  /** The first history ends with {@code laterSegmentCount} further segments. */
  private void reuseChangeId(
      int id, int insertCount, boolean replacesFirstEdit, int laterSegmentCount) throws Exception {
    originDefinition = HaltIT.pinOrigin(cluster, DEPOT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'shared' WHERE id = 0");
    cluster.waitUntilConverged();
    long counter = cluster.queryLong(DEPOT, "SELECT last_value + 1 FROM rowship.change_counter");
    Path depotDisk = cluster.copyDisk(DEPOT);
    Path hubDisk = cluster.copyDisk(HUB);
    HaltIT.rollBackDatabase(cluster, DEPOT, depotDisk, counter);
    // The sample of this transaction is its last insert, so the hub needs a second handshake.
    cluster.execute(
        DEPOT,
        "UPDATE item SET name = 'first' WHERE id = %1$d; INSERT INTO item SELECT -(%1$d * 100000 + i), md5(i::text) FROM generate_series(1, %2$d) i"
            .formatted(id, insertCount));
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    for (int index = 0; index < laterSegmentCount; index++) {
      cluster.execute(DEPOT, "UPDATE item SET name = 'first " + index + "' WHERE id = 10");
      cluster.waitUntilConverged();
    }
    if (replacesFirstEdit) {
      cluster.execute("head", "UPDATE item SET name = 'later' WHERE id = " + id);
    }
    cluster.cutLink(HUB);
    HaltIT.rollBackDatabase(cluster, DEPOT, depotDisk, counter);
    cluster.execute(DEPOT, "UPDATE item SET name = 'second' WHERE id = " + id);
    if (insertCount == 0) {
      cluster.executeAsAdmin(DEPOT, originDefinition);
    }
    cluster.restoreDisk(HUB, hubDisk);
    cluster.start(HUB, ProcessKind.BOTH);
  }
}
