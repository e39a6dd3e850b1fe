package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.createCall;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What a request waits for, and that it delays nothing else. */
class TokenHandoffIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.TREE,
              "rate: {token: true}\nnote: {}\n",
              """
              CREATE TABLE rate (id bigint PRIMARY KEY, value int NOT NULL DEFAULT 0);
              CREATE TABLE note (id bigint PRIMARY KEY, body text);
              CREATE TABLE tariff (id int PRIMARY KEY, value int NOT NULL DEFAULT 0);
              """)
          .withSeed("INSERT INTO rate SELECT generate_series(1, 100)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient hub = new TokenClient(cluster, "hub-1");
  private final TokenClient first = new TokenClient(cluster, "depot-1");
  private final TokenClient second = new TokenClient(cluster, "depot-2");

  @Test
  void offlineHolderKeepsWritingAndDelaysOnlyItsRows() throws Exception {
    first.acquire("rate", formatKeys(2));
    cluster.cutLink("depot-1");
    cluster.kill("depot-1", ProcessKind.AGENT);
    incrementCounter(first, 2);
    first.assertTimesOut("rate", formatKeys(1), "the agent of this office is not running");
    cluster.start("depot-1", ProcessKind.AGENT);
    incrementCounter(first, 2);
    waitUntilTimeout(first, 1, "the token manager at head has not answered");
    waitUntilTimeout(second, 2, "its holder depot-1 has not answered");

    CompletableFuture<Void> waiting =
        second.executeAsync(createCall("rate", formatKeys(1, 2), "2 min"));
    cluster.waitUntilValue("depot-2", "SELECT _token_holder FROM rate WHERE id = 1", 5);
    incrementCounter(hub, 1);
    assertThat(cluster.runCommand("token", "show", "--office", "hub-1").assertSuccess().stdout())
        .containsPattern("public.rate +\\{\"id\": 2} +depot-1 +depot-2");
    assertThat(cluster.queryString("depot-2", "SELECT waiting_for FROM rowship.token_wait"))
        .contains("depot-1");
    cluster.healLink("depot-1");
    waiting.get();
    assertThat(cluster.queryLong("depot-2", "SELECT sum(value) FROM rate WHERE id <= 2"))
        .isEqualTo(3);
  }

  @Test
  void openTransactionDelaysOnlyItsRows() throws Exception {
    first.acquire("rate", formatKeys(3, 4, 1003));
    try (Connection connection = cluster.connect("depot-1")) {
      Sql.execute(
          connection,
          "BEGIN; UPDATE rate SET value = 7 WHERE id = 3; INSERT INTO rate VALUES (1003, 7)");
      CompletableFuture<Void> waiting =
          second.executeAsync(createCall("rate", formatKeys(3, 1003), "2 min"));
      waitUntilTimeout(head, 3, "an open transaction at its holder depot-1");
      incrementCounter(second, 4);
      assertThat(waiting).isNotDone();
      Sql.execute(connection, "COMMIT");
      waiting.get();
    }
    assertThat(cluster.queryLong("depot-2", "SELECT sum(value) FROM rate WHERE id IN (3, 1003)"))
        .isEqualTo(14);
  }

  @Test
  void overlappingTransactionsDoNotStarveARecall() throws Exception {
    first.acquire("rate", formatKeys(5));
    String writes =
        "DO $$ BEGIN LOOP UPDATE rate SET value = value + 1 WHERE id = 5; PERFORM pg_sleep(0.02); COMMIT; END LOOP; END $$";
    List<CompletableFuture<Void>> writers =
        List.of(first.executeAsync(writes), first.executeAsync(writes));
    cluster.waitUntilValue("depot-1", "SELECT value > 5 FROM rate WHERE id = 5", "t");
    second.acquire("rate", formatKeys(5));
    writers.forEach(
        writer -> assertThatThrownBy(writer::join).hasMessageContaining("holds its token"));
  }

  @Test
  void oppositeOrdersAllFinish() throws SQLException {
    List<CompletableFuture<Void>> clients = new ArrayList<>();
    for (TokenClient client : List.of(head, hub, first, second)) {
      int[] ids = clients.size() % 2 == 0 ? new int[] {6, 7, 8} : new int[] {8, 7, 6};
      clients.add(
          CompletableFuture.runAsync(
              () -> {
                for (int round = 0; round < 10; round++) {
                  incrementCounter(client, ids);
                }
              },
              task -> new Thread(task).start()));
    }
    clients.forEach(CompletableFuture::join);
    cluster.waitUntilValue("head", "SELECT sum(value) FROM rate WHERE id IN (6, 7, 8)", 120);
  }

  @Test
  void cancelledCallStrandsNothing() throws Exception {
    cluster.cutLink("depot-1");
    assertThatThrownBy(
            () -> {
              try (Connection connection = cluster.connect("depot-1")) {
                Sql.execute(connection, "SET statement_timeout = '300ms'");
                Sql.execute(connection, createCall("rate", formatKeys(9), "1 hour"));
              }
            })
        .hasMessageContaining("statement timeout");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM rowship.token_wait", 0);
    incrementCounter(second, 9);
  }

  @Test
  void releaseFollowsTheHoldersBacklog() throws Exception {
    first.acquire("rate", formatKeys(10));
    cluster.slowLink("depot-1", 5, 1);
    first.execute(
        """
        INSERT INTO note SELECT rowship.next_key(), md5(n::text) FROM generate_series(1, 30000) n;
        UPDATE rate SET value = 5 WHERE id = 10
        """);
    incrementCounter(second, 11);
    incrementCounter(second, 10);
    assertThat(cluster.queryLong("depot-2", "SELECT value FROM rate WHERE id = 10")).isEqualTo(6);
  }

  @Test
  void grantFollowsTheHeadOfficesBacklog() throws Exception {
    cluster.waitUntilConverged();
    cluster.slowLink("depot-1", 5, 0.05);
    head.execute(
        """
        INSERT INTO note SELECT -n, md5(n::text) FROM generate_series(1, 50000) n;
        UPDATE rate SET value = 5 WHERE id = 16
        """);
    CompletableFuture<Void> waiting =
        first.executeAsync(createCall("rate", formatKeys(16), "2 min"));
    cluster.waitUntilValue("head", "SELECT _token_holder FROM rate WHERE id = 16", 3);
    incrementCounter(second, 17);
    assertThat(waiting).isNotDone();
    first.assertRefused("UPDATE rate SET value = 1 WHERE id = 16", "head holds its token");
    cluster.healLink("depot-1");
    waiting.get();
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM note WHERE id < 0"))
        .isEqualTo(50000);
    incrementCounter(first, 16);
    assertThat(cluster.queryLong("depot-1", "SELECT value FROM rate WHERE id = 16")).isEqualTo(6);
  }

  @Test
  void tokenOfAnAddedTableMovesAfterItsHolderMissedAMigration() throws Exception {
    head.execute("INSERT INTO tariff VALUES (1)");
    cluster.runCommand("table", "add", "tariff", "--token").assertSuccess();
    cluster.waitUntilConverged();
    String update = "UPDATE tariff SET value = value + 1";
    first.assertRefused(update, "head holds its token");
    first.acquire("tariff", formatKeys(1));
    cluster.cutLink("depot-1");
    CompletableFuture<Void> waiting =
        second.executeAsync(createCall("tariff", formatKeys(1), "2 min"));
    cluster.waitUntilValue("depot-2", "SELECT count(*) FROM rowship.token_wait", 1);
    Path script =
        Files.writeString(
            cluster.getDirectory().resolve("tariff.sql"),
            "ALTER TABLE tariff ADD zone int NOT NULL DEFAULT 7, ALTER id TYPE bigint");
    cluster.runCommand("schema", "apply", script.toString()).assertSuccess();
    cluster.waitUntilValue("depot-2", "SELECT to_jsonb(t) ->> 'zone' FROM tariff t", 7);
    first.execute(update);
    second.assertRefused(update, "depot-1 holds its token");
    cluster.healLink("depot-1");
    waiting.get();
    second.execute(update);
    first.assertRefused(update, "holds its token");
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("depot-1", "SELECT value || ' ' || zone FROM tariff"))
        .isEqualTo("2 7");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }

  @Test
  void callThatWaitsForTheAgentsLockSurvivesItsRestart() throws Exception {
    cluster.cutLink("depot-1");
    CompletableFuture<Void> waiting =
        first.executeAsync(createCall("rate", formatKeys(18), "2 min"));
    String locks =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 'rowship.token_request'::regclass";
    cluster.waitUntilValue("depot-1", locks + " AND NOT granted", 1);
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.AGENT);
    assertThat(waiting).isNotDone();
    cluster.healLink("depot-1");
    waiting.get();
    cluster.waitUntilValue("depot-1", locks, 0);
  }

  @Test
  void restartSuspendsTokensUntilVouched() throws Exception {
    first.acquire("rate", formatKeys(12));
    cluster.cutLink("depot-1");
    restartOffice("depot-1");
    String update = "UPDATE rate SET value = 1 WHERE id = 12";
    Waits.waitUntilAsserted(() -> first.assertRefused(update, "until it has caught up with hub-1"));
    first.assertTimesOut("rate", formatKeys(12), "suspended");
    first.assertRefused("INSERT INTO rate VALUES ((3::int8 << 51) + 5)", "suspended");
    first.execute(
        "INSERT INTO note VALUES (rowship.next_key()); INSERT INTO rate VALUES (rowship.next_key())");
    assertThat(cluster.runCommand("status", "--office", "depot-1").stdout())
        .contains("tokens are suspended");
    cluster.runCommand("office", "vouch", "depot-1", "--dry-run").assertSuccess();
    first.assertRefused(update, "suspended");
    cluster.runCommand("office", "vouch", "depot-1").assertSuccess();
    first.execute(update);
  }

  /** The crash follows the call at once, before any periodic flush is likely. */
  @Test
  void acquiredTokenSurvivesACrash() throws Exception {
    for (int id = 40; id < 44; id++) {
      first.acquire("rate", formatKeys(id));
      cluster.kill("depot-1", ProcessKind.DATABASE);
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.start("depot-1", ProcessKind.DATABASE);
      assertThat(
              cluster.queryString(
                  "depot-1",
                  "SELECT holder FROM rowship.get_token_status('rate', jsonb_build_object('id', ?))",
                  id))
          .isEqualTo("depot-1");
      cluster.start("depot-1", ProcessKind.AGENT);
    }
  }

  @Test
  void tokensKeepMovingWhileTheRestartedHeadOfficeLacksAHub() throws Exception {
    first.acquire("rate", formatKeys(13));
    cluster.waitUntilConverged();
    cluster.cutLink("hub-2");
    restartOffice("head");
    for (TokenClient client : List.of(hub, head, first)) {
      incrementCounter(client, 13);
    }
    waitUntilTimeout(first, 14, "it is at head, whose tokens are suspended");
    cluster.healLink("hub-2");
    incrementCounter(first, 14);
  }

  @Test
  void commandsAcquireAndShow() throws Exception {
    cluster
        .runCommand("token", "acquire", "rate", "{\"id\": 15}", "--office", "hub-1")
        .assertSuccess();
    var status =
        cluster.runCommand("token", "show", "rate", "{\"id\": 15}", "--json").parseJson().get(0);
    assertThat(status.get("holder").asText()).isEqualTo("hub-1");
    assertThat(status.get("writable").asBoolean()).isFalse();
    cluster
        .runCommand("token", "acquire", "rate", "{\"key\": 15}")
        .assertFailure("expected the values of (id bigint)");
  }

  private static void restartOffice(String office) throws Exception {
    cluster.kill(office, ProcessKind.BOTH);
    cluster.start(office, ProcessKind.BOTH);
  }

  private static void waitUntilTimeout(TokenClient client, int id, String expectedMessage) {
    Waits.waitUntilAsserted(() -> client.assertTimesOut("rate", formatKeys(id), expectedMessage));
  }

  /** Acquires the rows and writes them in one transaction, with no retry. */
  private static void incrementCounter(TokenClient client, int... ids) {
    try (Connection connection = cluster.connect(client.office())) {
      Sql.execute(connection, createCall("rate", formatKeys(ids), "90 s"));
      assertThat(
              Sql.update(connection, "UPDATE rate SET value = value + 1 WHERE id = ANY (?)", ids))
          .isEqualTo(ids.length);
    } catch (SQLException e) {
      throw new CompletionException(e);
    }
  }
}
