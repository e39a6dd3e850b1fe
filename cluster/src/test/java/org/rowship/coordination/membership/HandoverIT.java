package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * A retired office hands over all that only it has, once. Each test retires one more office. The
 * links send column deltas.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HandoverIT {
  private static final String HUB = "hub";
  private static final String DEPOT = "depot";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub: {id: 2, parent: head}
              depot: {id: 3, parent: hub}
              branch: {id: 4, parent: hub}
              """,
              "item: {}",
              "CREATE TABLE item (id bigint PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item VALUES (1, 'seed'), (2, 'seed')")
          .withForcedThinLinks();

  @Test
  @Order(1)
  void withdrawsLateEditsWhoseOriginalsArrive() throws Exception {
    cluster.cutLink(HUB);
    cluster.execute("branch", "UPDATE item SET name = 'first' WHERE id = 1");
    cluster.execute(
        "branch",
        "UPDATE item SET name = 'second' WHERE id = 1; INSERT INTO item VALUES (3, 'new')");
    cluster.waitUntilValue(HUB, "SELECT count(*) FROM item", 3);
    cluster.runCommand("office", "retire", "branch").assertSuccess();
    cluster.waitUntilValue("head", "SELECT count(*) FROM item", 3);
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.execute("branch", "UPDATE item SET name = 'late' WHERE id = 2");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 3);
    cluster.healLink(HUB);
    cluster.start(HUB, ProcessKind.AGENT);

    cluster.runCommand("wait").assertSuccess();
    for (String office : List.of("head", HUB, DEPOT)) {
      assertThat(cluster.queryStrings(office, "SELECT name FROM item ORDER BY id"))
          .containsExactly("second", "seed", "new");
      assertThat(cluster.queryStrings(office, "SELECT losing_row ->> 'name' FROM rowship.conflict"))
          .containsExactly("late");
    }

    // The merger can resolve an equal copy before it examines the duplicates.
    cluster.kill("head", ProcessKind.AGENT);
    cluster.executeAsAdmin("head", "UPDATE rowship.resolution SET resolved_at = now()");
    cluster.start("head", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong(DEPOT, "SELECT count(*) FROM rowship.conflict")).isOne();
  }

  @Test
  @Order(2)
  void handsOverExpiredSegmentsAndChangesThatAnActiveOfficeHasLost() throws Exception {
    Path backup = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.cutLink(HUB);
    cluster.executeAsAdmin(
        HUB, "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 0");
    cluster.execute(
        HUB,
        "INSERT INTO item SELECT i, (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 100) j) FROM generate_series(1001, 5000) i");
    cluster.execute(HUB, "INSERT INTO item VALUES (10, 'hub')");
    cluster.waitUntilValue(DEPOT, "SELECT count(*) FROM item WHERE id >= 10", 4001);
    cluster.waitUntilValue(
        HUB, "SELECT count(*) FROM rowship.segment WHERE parcel_id IS NOT NULL", 0);
    cluster.execute(DEPOT, "INSERT INTO item VALUES (11, 'relayed')");
    cluster.waitUntilValue(HUB, "SELECT count(*) FROM item WHERE id = 11", 1);
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.restoreDisk(DEPOT, backup);
    cluster.runCommand("office", "move", DEPOT, "--parent", "head").assertSuccess();
    cluster.runCommand("office", "retire", HUB).assertSuccess();
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.runCommand("wait").assertSuccess();
    cluster.healLink(HUB);
    cluster.start(HUB, ProcessKind.AGENT);

    cluster.waitUntilValue(DEPOT, "SELECT count(*) FROM item WHERE id >= 10", 4002);
    cluster.execute(HUB, "INSERT INTO item VALUES (12, 'after the snapshot')");
    cluster.waitUntilValue(DEPOT, "SELECT count(*) FROM item WHERE id >= 10", 4003);
    assertThat(
            cluster.queryLong(
                "head", "SELECT count(*) FROM rowship.conflict WHERE (row_key -> 'id')::int >= 10"))
        .isZero();
  }

  @Test
  @Order(3)
  void acceptsLateEditsOfOfficeThatHasLearnedOfTheirRefusal() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.runCommand("office", "retire", DEPOT, "--refuse-late-edits").assertSuccess();
    // Whether a connected office receives this change before its link closes is a race.
    cluster.executeAsAdmin(
        DEPOT, "UPDATE rowship.office SET retired = true, accepts_late_edits = false WHERE id = 3");
    cluster.execute(DEPOT, "INSERT INTO item VALUES (13, 'late')");
    cluster.runCommand("office", "retire", DEPOT).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 13", 1);
  }

  @Test
  @Order(5)
  void statusDoctorAndWaitReportTheRetirement() throws Exception {
    Waits.waitUntilAsserted(
        () -> {
          CommandResult status = cluster.runCommand("status", "--office", DEPOT);
          assertThat(status.exitCode()).isEqualTo(2);
          assertThat(status.stdout()).contains("it is retired");
          assertThat(
                  cluster.runCommand("doctor", "--office", DEPOT).assertFailure("error").stdout())
              .contains("this office gets no changes");
        });
    assertThat(cluster.runCommand("status").stdout()).doesNotContain("it is retired");
    CommandResult wait = cluster.runCommand("wait", "--office", DEPOT, "--timeout", "10s");
    wait.assertFailure(DEPOT + " is retired, so it gets no changes and cannot wait");
    assertThat(wait.stderr()).doesNotContain("head:");
  }

  /** A delete gets its edit time after the rows that its statement has written. */
  @Test
  @Order(4)
  void keepsNewRowsWhoseKeysOneStatementHasFreedAndWritten() throws Exception {
    cluster.execute(DEPOT, "INSERT INTO item VALUES (21, 'a'), (22, 'b'), (30, 'old')");
    cluster.execute(DEPOT, "UPDATE item SET id = id - 1 WHERE id IN (21, 22)");
    cluster.execute(
        DEPOT,
        "WITH deleted AS (DELETE FROM item WHERE id = 30 RETURNING id) INSERT INTO item SELECT id, 'new' FROM deleted");
    cluster.execute(DEPOT, "INSERT INTO item VALUES (31, 'last')");
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id = 31", 1);
    assertThat(
            cluster.queryStrings(
                "head", "SELECT id || name FROM item WHERE id BETWEEN 20 AND 30 ORDER BY id"))
        .containsExactly("20a", "21b", "30new");
  }
}
