package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A destroyed holder is retired while the head office lacks edits that its hub has. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StaleRevocationIT {
  private static final String READ_VALUES =
      "SELECT string_agg(id || '=' || value, ' ' ORDER BY id) FROM rate WHERE id > 1";

  private static final String READ_FIRST_VALUES =
      "SELECT string_agg(value::text, ' ' ORDER BY id) FROM rate WHERE id <= 2";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN
                  + "depot-2: {id: 4, parent: hub-1}\nbranch: {id: 5, parent: head}\ndepot-3: {id: 6, parent: hub-1, fallbacks: []}\ndepot-4: {id: 7, parent: hub-1, fallbacks: []}",
              "rate: {token: true}\nitem: {}",
              "CREATE TABLE rate (id int PRIMARY KEY, value int DEFAULT 0); CREATE TABLE item (id int PRIMARY KEY, value int)")
          .withSeed(
              "INSERT INTO rate SELECT generate_series(1, 6); INSERT INTO item VALUES (1, 0)");

  private final TokenClient head = new TokenClient(cluster, "head");

  @Test
  @Order(1)
  void revocationWaitsForTheEditsOfTheRetiredOffice() throws Exception {
    new TokenClient(cluster, "depot-1").acquire("rate", formatKeys(1));
    try (Connection locker = cluster.connect("head")) {
      // The lock keeps the head office from applying the depot's changes.
      Sql.execute(locker, "BEGIN; SELECT FROM item FOR UPDATE");
      cluster.execute(
          "depot-1", "UPDATE item SET value = 1; UPDATE rate SET value = 100 WHERE id = 1");
      cluster.waitUntilValue("hub-1", "SELECT value FROM rate WHERE id = 1", 100);
      retireOffice("depot-1");
      head.assertFailure(TokenClient.createCall("rate", formatKeys(1), "7s"), "RS002", "");
      Sql.execute(locker, "COMMIT");
    }
    head.acquire("rate", formatKeys(1));
    head.execute("UPDATE rate SET value = value + 1 WHERE id = 1");
    cluster.waitUntilValue("hub-1", "SELECT value FROM rate WHERE id = 1", 101);
    assertThat(
            cluster.queryStrings(
                "head", "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": 1}'"))
        .isEmpty();
  }

  @Test
  @Order(2)
  void editsThatAnUnreachableHubHadAreRestoredUnlessTheRowWasEditedSince() throws Exception {
    new TokenClient(cluster, "depot-2").acquire("rate", formatKeys(2, 3, 4, 5, 6));
    cluster.execute("depot-2", "DELETE FROM rate WHERE id = 6");
    cluster.waitUntilValue("head", READ_VALUES, "2=0 3=0 4=0 5=0");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.kill("branch", ProcessKind.AGENT);
    cluster.execute(
        "depot-2", "UPDATE rate SET value = 50 WHERE id > 1; INSERT INTO rate VALUES (6, 50)");
    cluster.execute(
        "depot-2", "UPDATE rate SET value = 100 WHERE id > 1; DELETE FROM rate WHERE id = 5");
    cluster.waitUntilValue("hub-1", READ_VALUES, "2=100 3=100 4=100 6=100");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.kill("depot-2", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.AGENT);
    cluster.start("branch", ProcessKind.AGENT);
    retireOffice("depot-2");
    head.acquire("rate", formatKeys(2, 3, 5, 6));
    head.execute("UPDATE rate SET value = 7 WHERE id = 3");
    cluster.applyMigration("ALTER TABLE rate ADD extra int DEFAULT 5").assertSuccess();
    new TokenClient(cluster, "branch").acquire("rate", formatKeys(4));

    cluster.start("hub-1", ProcessKind.AGENT);

    for (String office : List.of("head", "hub-1", "branch")) {
      cluster.waitUntilValue(office, READ_VALUES, "2=100 3=7 4=100 6=100");
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      cluster.queryStrings(
                          office,
                          "SELECT concat(row_key ->> 'id', '=', losing_row ->> 'value') FROM rowship.conflict WHERE state = 'open'"))
                  .containsExactly("3=100"));
    }
    cluster.execute("branch", "UPDATE rate SET value = 101 WHERE id = 4");
    head.execute("UPDATE rate SET value = 101 WHERE id = 2");
    cluster.waitUntilValue("hub-1", READ_VALUES, "2=101 3=7 4=101 6=100");
  }

  /** Row 3 has an open loser with more edits than its winner. */
  @Test
  @Order(3)
  void laterRetirementRestoresNoLoserOfAnEarlierOne() throws Exception {
    new TokenClient(cluster, "branch").acquire("rate", formatKeys(3));
    retireOffice("branch");
    // A call returns only after the restorations of its rows.
    new TokenClient(cluster, "hub-1").acquire("rate", formatKeys(3));
    head.acquire("rate", formatKeys(3));
    assertThat(cluster.queryLong("head", "SELECT value FROM rate WHERE id = 3")).isEqualTo(7);
    assertThat(
            cluster.queryStrings(
                "head", "SELECT losing_row ->> 'value' FROM rowship.conflict WHERE state = 'open'"))
        .containsExactly("100");
  }

  @Test
  @Order(4)
  void editsThatAHubAdmitsAfterTheRetirementStayLosers() throws Exception {
    new TokenClient(cluster, "depot-3").acquire("rate", formatKeys(1, 2));
    String values = cluster.queryString("depot-3", READ_FIRST_VALUES);
    cluster.waitUntilValue("head", "SELECT count(*) FROM rate WHERE _token_holder = 6", 2);
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.kill("depot-3", ProcessKind.AGENT);
    cluster.runCommand("office", "retire", "depot-3", "--refuse-late-edits").assertSuccess();
    head.acquire("rate", formatKeys(1, 2));
    cluster.execute(
        "depot-3", "UPDATE rate SET value = 666 WHERE id = 1; DELETE FROM rate WHERE id = 2");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.start("depot-3", ProcessKind.AGENT);
    cluster.waitUntilValue("hub-1", READ_FIRST_VALUES, "666");
    cluster.kill("depot-3", ProcessKind.BOTH);

    cluster.start("head", ProcessKind.AGENT);
    String losers = "SELECT count(*) FROM rowship.conflict WHERE losing_office = 'depot-3'";
    cluster.waitUntilValue("head", losers, 2);
    // A call returns only after the restorations of its rows.
    new TokenClient(cluster, "hub-1").acquire("rate", formatKeys(1, 2));
    head.acquire("rate", formatKeys(1, 2));
    assertThat(cluster.queryString("head", READ_FIRST_VALUES)).isEqualTo(values);
    assertThat(cluster.queryLong("head", losers + " AND state = 'open'")).isEqualTo(2);
  }

  @Test
  @Order(5)
  void editsFromBeforeTheRetirementAreKeptAlthoughLateEditsFollow() throws Exception {
    new TokenClient(cluster, "depot-4").acquire("rate", formatKeys(1));
    cluster.waitUntilValue("head", "SELECT count(*) FROM rate WHERE _token_holder = 7", 1);
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.kill("depot-4", ProcessKind.AGENT);
    cluster.execute(
        "depot-4", "UPDATE rate SET value = 777 WHERE id = 1; INSERT INTO item VALUES (2, 777)");
    cluster.runCommand("office", "retire", "depot-4").assertSuccess();
    head.acquire("rate", formatKeys(1));
    cluster.execute(
        "depot-4", "UPDATE rate SET value = 888 WHERE id = 1; DELETE FROM item WHERE id = 2");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.start("depot-4", ProcessKind.AGENT);
    cluster.waitUntilValue("hub-1", "SELECT value FROM rate WHERE id = 1", 888);
    cluster.kill("depot-4", ProcessKind.BOTH);

    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilValue(
        "head",
        "SELECT string_agg(losing_row ->> 'value', ' ' ORDER BY losing_row ->> 'value') FROM rowship.conflict WHERE losing_office = 'depot-4'",
        "777 888");
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM rowship.conflict WHERE row_key ->> 'id' = '2' AND losing_office = 'depot-4'",
        1);
    cluster.waitUntilValue(
        "head", "SELECT string_agg(value::text, ' ') FROM item WHERE id = 2", "777");
  }

  private static void retireOffice(String office) throws Exception {
    cluster.kill(office, ProcessKind.BOTH);
    cluster.runCommand("office", "retire", office).assertSuccess();
  }
}
