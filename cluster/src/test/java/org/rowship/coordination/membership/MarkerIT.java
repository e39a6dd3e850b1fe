package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;

/** Two offices that have one change ID from different paths meet after a move. */
class MarkerIT {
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

  @BeforeEach
  void moveDepotBelowHub() throws Exception {
    if (cluster.queryLong("head", "SELECT parent_id FROM rowship.office WHERE id = 3") != 2) {
      moveDepot(HUB);
    }
    cluster.waitUntilConverged();
  }

  /** The depot has no sample of the first history, and the hub is down when the two meet. */
  @Test
  void keepsBothHistoriesOfARolledBackHub() throws Exception {
    String edit =
        "UPDATE item SET name = '%s' WHERE id = 1; UPDATE item SET name = '%1$s' WHERE id = %s";
    // No comparison can then deliver the rows before the disputes have ended.
    setComparisonInterval("NULL");
    String definition = HaltIT.pinOrigin(cluster, HUB);
    Path snapshot = cluster.copyDisk(HUB);
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.execute(HUB, edit.formatted("first", 2));
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 2", "first");
    long counter = cluster.queryLong(DEPOT, "SELECT _origin_counter FROM item WHERE id = 1");
    deleteHubHistoryAtDepot();
    cluster.execute(DEPOT, "UPDATE item SET name = 'later' WHERE id = 1");

    HaltIT.rollBackDatabase(cluster, HUB, snapshot, counter);
    cluster.execute(HUB, edit.formatted("second", 3));
    cluster.executeAsAdmin(HUB, definition);
    cluster.start("head", ProcessKind.AGENT);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 3", "second");
    cluster.kill(HUB, ProcessKind.AGENT);

    moveDepot("head");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 1", "later");
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    setComparisonInterval("DEFAULT");
    UncheckedRollbackIT.assertValues(cluster, 1, "later", "second");
    // The depot has published its row although it still had it, because the other history can
    // replace it later.
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(office, "SELECT name FROM item WHERE id IN (2, 3) ORDER BY id"))
          .containsExactly("first", "second");
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT losing_row ->> 'name' FROM rowship.conflict WHERE row_key -> 'id' = '2'"))
          .contains("first");
    }
  }

  /** The hub learns the depot's marker from the head office, which has the edit's successor. */
  @Test
  void editThatWasInTransitAtAMoveMakesNoConflict() throws Exception {
    cluster.cutLink(HUB);
    cluster.getCluster().cutLink(DEPOT, Direction.DOWN);
    cluster.execute(DEPOT, "UPDATE item SET name = 'sent' WHERE id = 5");
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 5", "sent");
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.healLink(DEPOT);
    moveDepot("head");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 5", "sent");
    cluster.execute("head", "UPDATE item SET name = 'later' WHERE id = 5");

    cluster.healLink(HUB);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 5, "later");
  }

  @Test
  void manySegmentsInTransitAtAMoveNeedNoDispute() throws Exception {
    int logLength = cluster.readAgentLog(HUB).length();
    String positionQuery = "SELECT coalesce(max(position), 0) FROM rowship.segment WHERE lane = 3";
    cluster.cutLink(HUB);
    cluster.getCluster().cutLink(DEPOT, Direction.DOWN);
    for (int index = 0; index < 80; index++) {
      long position = cluster.queryLong(DEPOT, positionQuery);
      cluster.execute(DEPOT, "UPDATE item SET name = 'edit " + index + "' WHERE id = 6");
      cluster.waitUntilValue(DEPOT, "SELECT (" + positionQuery + ") > " + position, "t");
    }
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.healLink(DEPOT);
    moveDepot("head");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 6", "edit 79");

    cluster.healLink(HUB);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 6, "edit 79");
    assertThat(cluster.readAgentLog(HUB).substring(logLength))
        .doesNotContain("may have other changes");
  }

  /** The transaction has single and block counters, several blocks, and a gap at its end. */
  @Test
  void largeTransactionInTransitAtAMoveNeedsNoDispute() throws Exception {
    int logLength = cluster.readAgentLog(HUB).length();
    String countQuery = "SELECT count(*) FROM item WHERE name LIKE 'large%'";
    cluster.waitUntilValue(DEPOT, "SELECT count(*) FROM rowship.mark WHERE reader_id = 2", 1);
    String mark =
        cluster
            .queryStrings(
                DEPOT,
                "SELECT format('%L, %L', encoded, base) FROM rowship.mark WHERE reader_id = 2")
            .get(0);
    cluster.cutLink(HUB);
    cluster.execute(
        DEPOT,
        "INSERT INTO item SELECT rowship.next_key(), 'large' || repeat('x', 100) FROM generate_series(1, 3000)");
    cluster.waitUntilValue(HUB, countQuery, 3000);
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.kill(DEPOT, ProcessKind.AGENT);
    // The depot loses the acknowledgement, as after a crash.
    cluster.executeAsAdmin(
        DEPOT,
        "UPDATE rowship.mark SET (encoded, base) = (%s) WHERE reader_id = 2".formatted(mark));
    moveDepot("head");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue("head", countQuery, 3000);

    cluster.healLink(HUB);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(cluster.readAgentLog(HUB).substring(logLength))
        .doesNotContain("may have other changes");
  }

  private static void setComparisonInterval(String interval) throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET run_interval = " + interval);
    }
  }

  @Test
  void stagesLoggedChangesWithoutATableScan() throws Exception {
    // An earlier test can have caused a repair, after which the tables are scanned.
    cluster.executeAsAdmin(HUB, "UPDATE rowship.anti_entropy SET repaired_row_count = 0");
    VersionVector before = readApplied(HUB);
    cluster.execute(
        DEPOT, "UPDATE item SET name = 'staged' WHERE id IN (7, 8); DELETE FROM item WHERE id = 9");
    cluster.waitUntilConverged();
    VersionVector ids = readApplied(HUB).subtract(before).filterOffice(3);
    cluster.execute(HUB, "UPDATE item SET name = 'successor' WHERE id = 8");

    try (Connection connection = cluster.connectAsAdmin(HUB)) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "SET enable_seqscan = off");
      long origin = RowStaging.copyUnprovenRows(connection, ids, /* includesReplaced= */ false);
      assertThat(
              Sql.queryLong(
                  connection,
                  "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relid = 'item'::regclass"))
          .isEqualTo(2);
      assertThat(
              Sql.queryString(
                  connection,
                  "SELECT count(row_values) || ' of ' || count(*) FROM rowship.adopted_row WHERE origin = ?",
                  origin))
          .as("row 7 and the delete of row 9")
          .isEqualTo("1 of 2");
      connection.rollback();
    }
  }

  private static VersionVector readApplied(String office) throws Exception {
    try (Connection connection = cluster.connectAsAdmin(office)) {
      return VersionVectorStore.APPLIED.read(connection);
    }
  }

  private static void moveDepot(String parent) throws Exception {
    cluster.runCommand("office", "move", DEPOT, "--parent", parent).assertSuccess();
  }

  /** Leaves the depot's agent down. */
  private static void deleteHubHistoryAtDepot() throws Exception {
    cluster.executeAsAdmin(
        DEPOT, "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0");
    cluster.execute(
        HUB,
        "INSERT INTO item SELECT rowship.next_key(), (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 100) j) FROM generate_series(1, 4000) i");
    cluster.waitUntilValue(DEPOT, "SELECT count(*) > 4000 FROM item", "t");
    cluster.waitUntilValue(
        DEPOT, "SELECT count(*) FROM rowship.segment WHERE length(encoded) > 20 AND lane = 2", 0);
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.executeAsAdmin(
        DEPOT,
        "UPDATE rowship.retention SET recent_log_bytes = DEFAULT, max_log_bytes = DEFAULT; DELETE FROM rowship.history_sample");
  }
}
