package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.createCall;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What an office must have applied before it shows or uses a token. */
class TokenHistoryIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "truck: {token: true}\nbooking: {}\nnote: {}",
              """
              CREATE TABLE truck (id bigint PRIMARY KEY, weight int NOT NULL DEFAULT 0);
              CREATE TABLE booking (id bigint PRIMARY KEY DEFAULT rowship.next_key(), weight int);
              CREATE TABLE note (id bigint PRIMARY KEY, edit_count int, label text UNIQUE)
              """)
          .withSeed(
              "INSERT INTO truck SELECT generate_series(1, 12); INSERT INTO note VALUES (1, 0, NULL), (2, 0, 'dock')");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient hub = new TokenClient(cluster, "hub-1");
  private final TokenClient depot = new TokenClient(cluster, "depot-1");

  @AfterEach
  void healLink() throws Exception {
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
  }

  /** Returns a session whose row lock keeps the later changes of hub-1 from depot-1. */
  private Connection blockHubChannelAtDepot() throws Exception {
    Connection locker = cluster.connect("depot-1");
    Sql.execute(locker, "BEGIN; SELECT FROM note WHERE id = 1 FOR UPDATE");
    hub.execute("UPDATE note SET edit_count = edit_count + 1");
    return locker;
  }

  @Test
  void grantWaitsForTheLastHoldersWholeTransaction() throws Exception {
    String weights = "SELECT (weight, (SELECT count(*) FROM booking)) FROM truck WHERE id = 1";
    hub.acquire("truck", formatKeys(1));
    try (Connection unused = blockHubChannelAtDepot()) {
      hub.execute(
          "UPDATE truck SET weight = 80 WHERE id = 1; INSERT INTO booking (weight) VALUES (80)");
      depot.assertFailure(createCall("truck", formatKeys(1), "3 s"), "RS002", "timed out");
      cluster.waitUntilValue("head", "SELECT _token_holder FROM truck WHERE id = 1", 3);
      Waits.waitUntilAsserted(
          () -> depot.assertTimesOut("truck", formatKeys(1), "behind other changes of hub-1"));
      assertThat(cluster.queryString("depot-1", weights)).isEqualTo("(0,0)");
    }
    depot.acquire("truck", formatKeys(1));
    assertThat(cluster.queryString("depot-1", weights)).isEqualTo("(80,1)");
  }

  @Test
  void grantBehindACollisionWithAnotherOfficesBacklogHidesNoRow() throws Exception {
    try (Connection unused = blockHubChannelAtDepot()) {
      hub.execute("UPDATE note SET label = NULL");
      cluster.waitUntilValue("head", "SELECT count(label) FROM note", 0);
      head.execute("INSERT INTO note VALUES (3, 0, 'dock')");
      depot.assertFailure(createCall("truck", formatKeys(7), "5 s"), "RS002", "timed out");
      assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rowship.violation")).isZero();
      // The collision stops waiting after a minute without progress.
      depot.execute(createCall("truck", formatKeys(7), "105 s"));
      assertThat(
              cluster.queryString(
                  "depot-1", "SELECT state FROM rowship.conflict WHERE kind = 'unique_violation'"))
          .isEqualTo("provisional");
    }
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM note")).isEqualTo(3);
    assertThat(
            cluster.queryLong(
                "depot-1", "SELECT count(*) FROM rowship.conflict WHERE kind = 'unique_violation'"))
        .isZero();
  }

  @Test
  void waitingGrantDelaysNeitherOtherGrantsNorEditsAndSurvivesARestart() throws Exception {
    String row = "SELECT (weight, _token_holder) FROM truck WHERE id = 10";
    hub.acquire("truck", formatKeys(10));
    cluster.waitUntilConverged();
    try (Connection unused = blockHubChannelAtDepot()) {
      hub.execute("UPDATE truck SET weight = 80 WHERE id = 10");
      Waits.waitUntilAsserted(
          () -> {
            depot.assertFailure(createCall("truck", formatKeys(10), "1 s"), "RS002", "timed out");
            assertThat(cluster.queryString("head", row)).isEqualTo("(80,3)");
          });
      depot.acquire("truck", formatKeys(11));
      head.execute("UPDATE truck SET weight = 5 WHERE id = 12");
      cluster.waitUntilValue("depot-1", "SELECT weight FROM truck WHERE id = 12", 5);
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.start("depot-1", ProcessKind.AGENT);
      depot.acquire("truck", formatKeys(12));
      assertThat(cluster.queryString("depot-1", row)).isEqualTo("(0,2)");
    }
    cluster.waitUntilValue("depot-1", row, "(80,3)");
  }

  @Test
  void officeThatIsBehindDoesNotTakeAContendedToken() throws Exception {
    String editCount = "SELECT edit_count FROM note WHERE id = 1";
    try (Connection locker = cluster.connect("depot-1")) {
      Sql.execute(locker, "BEGIN; SELECT FROM note WHERE id = 1 FOR UPDATE");
      head.execute("UPDATE note SET edit_count = edit_count + 1 WHERE id = 1");
      cluster.waitUntilValue("hub-1", editCount, cluster.queryLong("head", editCount));
      hub.acquire("truck", formatKeys(9));
      head.acquire("truck", formatKeys(9));
      // An office that lacks only the transfers of the last second is not behind.
      Thread.sleep(1100);
      depot.assertFailure(createCall("truck", formatKeys(9), "2 s"), "RS002", "timed out");
      hub.acquire("truck", formatKeys(9));
    }
    depot.acquire("truck", formatKeys(9));
  }

  @Test
  void suspensionDoesNotWaitForAnotherOfficesChanges() throws Exception {
    depot.acquire("truck", formatKeys(2));
    cluster.kill("depot-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.DATABASE);
    depot.assertRefused("UPDATE truck SET weight = 1 WHERE id = 2", "suspended");
    try (Connection unused = blockHubChannelAtDepot()) {
      cluster.start("depot-1", ProcessKind.AGENT);
      Waits.waitUntilAsserted(() -> depot.execute("UPDATE truck SET weight = 1 WHERE id = 2"));
    }
  }

  @Test
  void runningAgentResumesTheSameDiskOfflineButNotAnOlderOne() throws Exception {
    String increment = "UPDATE truck SET weight = weight + 1 WHERE id = 3";
    Backups backups = new Backups(cluster, "depot-1");
    depot.acquire("truck", formatKeys(3));
    Path backup = backups.createBaseBackup();
    cluster.cutLink("depot-1");
    cluster.getOffice("depot-1").getServer().process().stop("INT", TestCluster.TIMEOUT);
    cluster.start("depot-1", ProcessKind.DATABASE);
    Waits.waitUntilAsserted(() -> depot.execute(increment));

    cluster.healLink("depot-1");
    head.acquire("truck", formatKeys(3));
    cluster.cutLink("depot-1");
    backups.replaceDataDirectory(backup);
    cluster.start("depot-1", ProcessKind.DATABASE);
    Waits.waitUntilAsserted(
        () -> depot.assertTimesOut("truck", formatKeys(3), "caught up with hub-1"));
    depot.assertRefused(increment, "suspended");
  }

  @Test
  void releaseFromANewerBackupDoesNotUndoLaterEdits() throws Exception {
    String keys = formatKeys(4, 5, 104);
    depot.acquire("truck", keys);
    Path older = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    depot.acquire("truck", keys);
    cluster.getCluster().cutLink("depot-1", Direction.UP);
    Waits.waitUntilAsserted(
        () -> {
          head.assertFailure(createCall("truck", keys, "1 s"), "RS002", "timed out");
          assertThat(
                  cluster.queryStrings(
                      "depot-1",
                      "SELECT holder FROM jsonb_array_elements(?::jsonb) k, rowship.get_token_status('truck', k)",
                      keys))
              .containsOnly("head");
        });
    Path newer = cluster.copyDisk("depot-1");
    // The restart closes the link, which would otherwise deliver the release when it is healed.
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.restoreDisk("depot-1", older);
    cluster.healLink("depot-1");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.BOTH);
    depot.acquire("truck", keys);
    depot.execute(
        "UPDATE truck SET weight = 2 WHERE id = 4; DELETE FROM truck WHERE id = 5; INSERT INTO truck VALUES (104, 3)");
    cluster.waitUntilConverged();

    cluster.restoreDisk("depot-1", newer);
    try (Connection locker = cluster.connectAsAdmin("head")) {
      // The lock delays the repair, which writes the outbox.
      Sql.execute(locker, "BEGIN; LOCK rowship.outbox IN SHARE MODE; SAVEPOINT locked");
      cluster.start("depot-1", ProcessKind.BOTH);
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM rowship.conflict WHERE row_key ->> 'id' IN ('4', '5', '104')",
          3);
      for (String write :
          List.of(
              "UPDATE truck SET weight = 9 WHERE id = 4",
              "DELETE FROM truck WHERE id = 5",
              "INSERT INTO truck VALUES (104, 9)")) {
        assertThatThrownBy(() -> Sql.execute(locker, write))
            .hasMessageContaining("restored backup");
        Sql.execute(locker, "ROLLBACK TO locked");
      }
    }
    cluster.runCommand("wait", "--timeout", "100s").assertSuccess();
    assertThat(cluster.queryLong("head", "SELECT _token_holder FROM truck WHERE id = 4")).isOne();
    String rows = "SELECT (id, weight) FROM truck WHERE id IN (4, 5, 104) ORDER BY id";
    assertThat(cluster.queryStrings("hub-1", rows)).containsExactly("(4,2)", "(104,3)");
  }

  @Test
  void timeoutCoversAnExclusiveTableLock() throws Exception {
    try (Connection locker = cluster.connect("hub-1")) {
      Sql.execute(locker, "BEGIN; LOCK truck");
      hub.assertTimesOut("truck", formatKeys(6), "locked the table");
      hub.assertFailure(
          "CALL rowship.acquire_table_tokens('truck', 'true', '1 s')", "RS002", "locked the table");
    }
  }
}
