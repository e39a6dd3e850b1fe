package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.replication.Fixtures.selectAmount;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** Version numbers, conflicts and their resolution, from SQL. */
@Timeout(300)
class ConflictDetectionIT {
  @RegisterExtension
  static final TestCluster cluster = Fixtures.createCluster(TestCluster.TREE, "");

  @Test
  void sequentialEditsFromDifferentOfficesGiveNoConflict() throws Exception {
    insertEverywhere(1);
    int amount = 0;
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, selectAmount(1), amount++);
      cluster.execute(office, "UPDATE item SET amount = amount + 1 WHERE id = 1");
      cluster.waitUntilValue("depot-1", selectAmount(1), amount);
      cluster.execute("depot-1", "DELETE FROM item WHERE id = 1");
      cluster.waitUntilValue("depot-2", selectAmount(1), null);
      cluster.execute("depot-2", "INSERT INTO item VALUES (1, " + ++amount + ")");
    }
    assertConflicts(1, null);
    assertThat(cluster.queryLong("head", "SELECT _version FROM item WHERE id = 1")).isEqualTo(16);
  }

  @Test
  void oneOfflineEditAgainstFiveThousandGivesOneConflict() throws Exception {
    insertEverywhere(2);
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-2",
        "DO $$ BEGIN SET synchronous_commit = off; FOR i IN 1..5000 LOOP UPDATE item SET amount = i WHERE id = 2; COMMIT; END LOOP; END $$");
    cluster.execute("depot-1", "UPDATE item SET amount = -1 WHERE id = 2");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    // The first of the 5,000 has the same version and an earlier time, so alone it loses.
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          selectConflicts(2) + " AND (state, losing_row ->> 'amount') <> ('superseded', '1')",
          "open depot-1=-1 depot-2=5000");
    }
  }

  @Test
  void keepingTheLoserReplicatesTheRowAndTheResolution() throws Exception {
    insertEverywhere(3);
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE item SET amount = 7 WHERE id = 3");
    cluster.execute(
        "head", "UPDATE item SET amount = 8 WHERE id = 3; DELETE FROM item WHERE id = 3");
    cluster.healLink("depot-1");
    assertConflicts(3, "open depot-1=7 head=deleted");
    cluster.execute(
        "depot-2",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE row_key = '{\"id\": 3}'");
    assertConflicts(3, "resolved depot-1=7 depot-2=7");
    assertThatThrownBy(
            () ->
                cluster.execute(
                    "hub-1",
                    "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key = '{\"id\": 3}'"))
        .hasMessageContaining("already resolved");
  }

  @Test
  void concurrentInsertsConflictAndKeepingTheWinnerLeavesTheRow() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "INSERT INTO item VALUES (4, 1)");
    cluster.execute("depot-2", "INSERT INTO item VALUES (4, 2)");
    cluster.healLink("depot-1");
    assertConflicts(4, "open depot-1=1 depot-2=2");
    cluster.execute(
        "depot-1",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key = '{\"id\": 4}'");
    assertConflicts(4, "resolved depot-1=1 depot-2=2");
  }

  @Test
  void versionIsProvisionalUntilTheParentHasIt() throws Exception {
    insertEverywhere(5);
    String status =
        "SELECT concat_ws(' ', version, confirmed, origin) FROM rowship.get_row_status('item', '{\"id\": 5}')";
    assertThat(cluster.queryString("depot-1", status)).isEqualTo("1 t head");
    cluster.cutLink("hub-1");
    cluster.execute("depot-1", "UPDATE item SET amount = 1 WHERE id = 5");
    cluster.waitUntilValue("depot-1", status, "2 t depot-1");
    assertThat(cluster.queryString("hub-1", status)).isEqualTo("2 f depot-1");
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE item SET amount = 2 WHERE id = 5");
    cluster.healLink("hub-1");
    cluster.waitUntilValue("hub-1", status, "2 t depot-1");
    assertThat(cluster.queryString("depot-1", status)).isEqualTo("3 f depot-1");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("depot-1", status, "3 t depot-1");
  }

  /**
   * A lock on row 7 holds back the channel of depot-1 at depot-2, so the head office's channel
   * overtakes it.
   */
  @Test
  void changeBeforeItsBaseIsNoConflictAndALockDelaysOnlyOneChannel() throws Exception {
    insertEverywhere(6);
    insertEverywhere(7);
    try (Connection locker =
        Fixtures.beginTransaction(cluster, "depot-2", "SELECT FROM item WHERE id = 7 FOR UPDATE")) {
      cluster.execute("depot-1", "UPDATE item SET amount = 1 WHERE id = 7");
      cluster.execute("depot-1", "UPDATE item SET amount = 1 WHERE id = 6");
      cluster.waitUntilValue("head", selectAmount(6), 1);
      cluster.execute("head", "UPDATE item SET amount = 2 WHERE id = 6");
      cluster.waitUntilValue("depot-2", selectAmount(6), 2);
      assertThat(cluster.queryLong("depot-2", selectAmount(7))).isZero();
      assertThat(cluster.queryLong("depot-2", "SELECT count(*) FROM rowship.missing_base")).isOne();
      assertThat(cluster.queryString("depot-2", selectConflicts(6))).isNull();
      locker.rollback();
    }
    cluster.waitUntilValue("depot-2", "SELECT count(*) FROM rowship.missing_base", 0);
    assertConflicts(6, null);
    assertThat(cluster.queryLong("depot-2", selectAmount(6))).isEqualTo(2);
  }

  private static void insertEverywhere(int id) throws SQLException {
    cluster.execute("head", "INSERT INTO item VALUES (" + id + ")");
    cluster.waitUntilConverged();
  }

  private static String selectConflicts(int id) {
    return """
        SELECT string_agg(format('%%s %%s=%%s %%s=%%s', state, losing_office, losing_row ->> 'amount',
          winning_office, coalesce(winning_row ->> 'amount', 'deleted')), ', ')
        FROM rowship.conflict WHERE row_key = '{"id": %d}'
        """
        .formatted(id);
  }

  private static void assertConflicts(int id, String expected) {
    cluster.waitUntilConverged();
    cluster
        .getOfficeNames()
        .forEach(office -> cluster.waitUntilValue(office, selectConflicts(id), expected));
  }
}
