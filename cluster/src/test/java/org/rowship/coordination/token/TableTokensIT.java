package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.createCall;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** {@code acquire_table_tokens}, and what the commands show of a waiting call. */
class TableTokensIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "rate: {token: true}\nzone: {token: true}\nnote: {}",
              """
              CREATE TABLE rate (id bigint PRIMARY KEY, price int NOT NULL DEFAULT 0);
              CREATE TABLE zone (country text, day date, PRIMARY KEY (country, day));
              CREATE TABLE note (id bigint PRIMARY KEY)
              """)
          .withSeed("INSERT INTO rate SELECT generate_series(1, 10000)");

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient hub = new TokenClient(cluster, "hub-1");
  private final TokenClient depot = new TokenClient(cluster, "depot-1");

  private static String createTableCall(String table, String condition, String timeout) {
    return "CALL rowship.acquire_table_tokens('%s', %s, '%s')"
        .formatted(table, condition == null ? "NULL" : Sql.quoteLiteral(condition), timeout);
  }

  @Test
  void wholeTableIncludesDeletedAndNewKeysUntilTheRelease() throws Exception {
    depot.acquire("rate", formatKeys(1, 2, 20_001));
    depot.execute("DELETE FROM rate WHERE id = 2");
    try (Connection session = cluster.connect("hub-1")) {
      Sql.execute(session, createTableCall("rate", null, "2 min"));
      CompletableFuture<Void> waiter =
          depot.executeAsync(createCall("rate", formatKeys(1, 20_002), "2 min"));
      depot.assertTimesOut("rate", formatKeys(20_003), "a session at hub-1 holds it");
      head.assertRefused("INSERT INTO rate VALUES (20004)", "hub-1 holds");
      depot.execute("INSERT INTO rate VALUES (rowship.next_key())");

      cluster.kill("hub-1", ProcessKind.AGENT);
      cluster.start("hub-1", ProcessKind.AGENT);
      Waits.waitUntilAsserted(
          () -> head.assertTimesOut("rate", formatKeys(3), "a session at hub-1 holds it"));
      Sql.execute(
          session,
          "INSERT INTO rate SELECT id, 5 FROM generate_series(1, 20010) id WHERE id NOT BETWEEN 10001 AND 20000"
              + " ON CONFLICT (id) DO UPDATE SET price = excluded.price");
      Sql.execute(session, createCall("rate", formatKeys(1, 20_002), "30 s"));
      Sql.execute(session, createTableCall("rate", "id IN (1, 20002)", "30 s"));
      assertThat(waiter).isNotDone();

      Sql.execute(session, "SELECT rowship.release_table_tokens('rate')");
      waiter.get();
      assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rate WHERE price = 5"))
          .isEqualTo(10_010);
      Waits.waitUntilAsserted(() -> head.execute("INSERT INTO rate VALUES (30000)"));
    }
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }

  @Test
  void conditionHoldsOnlyItsRowsUntilTheSessionEnds() throws Exception {
    try (Connection session = cluster.connect("depot-1")) {
      Sql.execute(session, createTableCall("rate", "rate.id BETWEEN 100 AND 199 -- %s", "2 min"));
      head.assertTimesOut("rate", formatKeys(150), "a session at depot-1 holds it");
      hub.execute(createTableCall("rate", "id BETWEEN 200 AND 299", "2 min"));
      hub.assertFailure(
          createTableCall("rate", "id BETWEEN 50 AND 100", "4 s"), "RS002", "{\"id\": 100}");
      head.acquire("rate", formatKeys(50, 40_000));
      Sql.execute(session, "UPDATE rate SET price = price + 1 WHERE id BETWEEN 100 AND 199");
    }
    head.acquire("rate", formatKeys(150));
  }

  @Test
  void tableTokenWaitsForAnOpenInsertAndFailsAnOlderSnapshot() throws Exception {
    try (Connection inserter = cluster.connect("head");
        Connection reader = cluster.connect("head");
        Connection session = cluster.connect("hub-1")) {
      Sql.execute(inserter, "BEGIN; INSERT INTO zone VALUES ('si', '2030-01-01')");
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE zone");
      hub.assertFailure(createTableCall("zone", null, "2 s"), "RS002", "an open transaction");
      Sql.execute(inserter, "COMMIT");
      Sql.execute(session, createTableCall("zone", null, "2 min"));
      Sql.execute(session, "UPDATE zone SET country = 'hr' WHERE country = 'si'");
      assertThatThrownBy(() -> Sql.execute(reader, "INSERT INTO zone VALUES ('at', '2030-01-01')"))
          .hasMessageContaining("could not serialize");

      cluster.kill("hub-1", ProcessKind.BOTH);
      cluster.start("hub-1", ProcessKind.BOTH);
      Waits.waitUntilAsserted(() -> head.execute("INSERT INTO zone VALUES ('at', '2030-01-01')"));
    }
    assertThat(cluster.queryStrings("head", "SELECT country FROM zone ORDER BY 1"))
        .containsExactly("at", "hr");
  }

  @Test
  void invalidCallsNameTheirCause() throws Exception {
    hub.execute(createTableCall("note", null, "0"));
    hub.assertFailure(createTableCall("pg_class", null, "1 s"), "22023", "is not replicated");
    hub.assertFailure(createTableCall("rate", "cost > 1", "1 s"), "42703", "cost");
    hub.assertFailure(createTableCall("rate", "true", "-1 s"), "22023", "not negative");
    hub.assertFailure(
        "BEGIN; " + createTableCall("rate", null, "1 s"), "2D000", "transaction block");
    hub.assertFailure(
        createTableCall("rate", "EXISTS (TABLE rowship.token_hold)", "1 s"), "42501", "token_hold");
  }

  @Test
  void commandHoldsTheTokensForItsDuration() throws Exception {
    FutureTask<Object> command =
        new FutureTask<>(
            () ->
                cluster
                    .runCommand(
                        "token", "acquire", "rate", "300", "--hold", "10s", "--office", "depot-1")
                    .assertSuccess());
    new Thread(command).start();
    Waits.waitUntilAsserted(
        () -> head.assertTimesOut("rate", formatKeys(300), "a session at depot-1 holds it"));
    command.get();
    cluster
        .runCommand("token", "acquire", "rate", "--condition", "id = 300", "--office", "hub-1")
        .assertSuccess();
    hub.execute("UPDATE rate SET price = 9 WHERE id = 300");
  }

  @Test
  void commandsExplainAStuckCallForAKeyWithoutARow() throws Exception {
    depot.acquire("rate", formatKeys(50_000));
    cluster.cutLink("depot-1");
    CompletableFuture<Void> call =
        hub.executeAsync(createCall("rate", "{\"id\": \"50000\"}", "5 min"));
    try {
      Waits.waitUntilAsserted(
          () -> {
            JsonNode status =
                cluster
                    .runCommand("token", "show", "rate", "50000", "--office", "hub-1", "--json")
                    .parseJson()
                    .get(0);
            assertThat(status.get("holder").asText()).isEqualTo("depot-1");
            assertThat(status.get("waiting")).hasToString("[\"hub-1\"]");
            assertThat(status.get("cause").asText()).contains("depot-1 has not answered");
            assertThat(status.get("local_calls")).hasSize(1);
            assertThat(cluster.runCommand("status").stdout())
                .contains("of public.rate (holder: depot-1): its holder depot-1 has not answered");
          });
      cluster.cutLink("hub-1");
      assertThat(cluster.runCommand("token", "show", "--office", "hub-1").stdout())
          .contains("queues are unknown", "50000", "depot-1");
    } finally {
      cluster.healLink("hub-1");
      cluster.healLink("depot-1");
    }
    call.get();
    assertThat(cluster.runCommand("token", "show", "zone", "it,2030-01-01").stdout())
        .contains("\"country\": \"it\"");
    assertThat(cluster.runCommand("token", "show", "rate", "seven").stderr())
        .contains("'seven' is not a key of public.rate");
  }
}
