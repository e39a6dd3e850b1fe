package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.Waits.waitUntilAsserted;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** Runs status, wait, doctor and the monitoring endpoints against real offices. */
class OperationsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}\naccount: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, value int);
              CREATE TABLE account (id int PRIMARY KEY, balance int);
              CREATE FUNCTION rowship_merge(winner account, loser account) RETURNS TABLE (balance int) LANGUAGE plpgsql IMMUTABLE
                AS 'BEGIN RAISE ''no rule for this''; END';
              """)
          .withSeed("INSERT INTO item VALUES (0, 0); INSERT INTO account VALUES (1, 0)");

  @Test
  void reportsOutageAndWaitsForItsBacklog() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.runCommand("status", "--office", "depot-1").assertSuccess();
    assertThat(cluster.runCommand("status", "--all").stdout()).contains("depot-1");
    cluster.cutLink("depot-1");
    cluster.execute("head", "INSERT INTO item SELECT generate_series(1, 100)");
    cluster.execute("depot-1", "INSERT INTO item SELECT generate_series(101, 20000)");
    waitUntilAsserted(
        () -> {
          CommandResult result = cluster.runCommand("status", "--json");
          assertThat(result.exitCode()).isEqualTo(1);
          JsonNode link = result.parseJson().at("/offices/2/link");
          assertThat(link.get("state").asText()).isEqualTo("disconnected");
          assertThat(link.at("/from_parent/backlog_rows").asLong()).isEqualTo(100);
          assertThat(link.at("/to_parent/backlog_rows").isNull()).isTrue();
        });
    assertThat(cluster.runCommand("status", "--critical-lag", "1ms").exitCode()).isEqualTo(2);
    cluster.waitUntilValue(
        "head", "SELECT from_parent_rows FROM rowship.office_status WHERE office = 'depot-1'", 100);
    cluster.waitUntilValue(
        "depot-1",
        "SELECT to_parent_rows FROM rowship.office_status WHERE office = 'depot-1'",
        19900);
    assertThat(cluster.sendGet("head", "/metrics").body())
        .contains(
            "rowship_link_connected{office=\"depot-1\"} 0",
            "rowship_table_open_conflicts{table=\"public.item\"} 0",
            "rowship_office_retained_wal_bytes{office=\"hub-1\"}",
            "rowship_office_certificate_expiry_seconds{certificate=\"office\",office=\"hub-1\"}",
            "rowship_office_release{office=\"depot-1\"")
        .doesNotContain(
            "{direction=\"to_parent\",office=\"depot-1\"}",
            "rowship_office_apply_backlog_rows{office=\"depot-1\"}",
            "rowship_office_database_up{office=\"depot-1\"}");
    cluster
        .runCommand("wait", "--timeout", "1s")
        .assertFailure("depot-1: the link to hub-1 is down");

    cluster.healLink("depot-1");
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual();
  }

  @Test
  void namesChannelThatLockBlocks() throws Exception {
    try (Connection connection = cluster.connect("depot-1")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "SELECT FROM item WHERE id = 0 FOR UPDATE");
      cluster.execute("head", "UPDATE item SET value = 1 WHERE id = 0");
      waitUntilAsserted(
          () ->
              cluster
                  .runCommand("wait", "--timeout", "1s")
                  .assertFailure("depot-1: the changes of head have been blocked"));
      int pid = Sql.queryOne(connection, "SELECT pg_backend_pid()", row -> row.getInt(1));
      waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("run SELECT pg_terminate_backend(" + pid + ")"));
    }
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong("depot-1", "SELECT value FROM item WHERE id = 0")).isEqualTo(1);
  }

  @Test
  void namesSetAsideForRejectedRow() throws Exception {
    cluster.executeAsAdmin(
        "depot-1",
        """
        CREATE FUNCTION public.reject_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''not accepted here'' USING DETAIL = ''"private" value''; END';
        CREATE TRIGGER reject_row AFTER INSERT ON public.item FOR EACH ROW EXECUTE FUNCTION public.reject_row();
        ALTER TABLE public.item ENABLE REPLICA TRIGGER reject_row;
        """);
    try {
      cluster.execute("head", "INSERT INTO item VALUES (-1)");
      waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("not accepted here", "run 'rowship conflict set-aside' there"));
      assertThat(cluster.runCommand("status").stdout()).contains("private");
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .queryStrings(
                              "head",
                              "SELECT concat(p, o) FROM rowship.status_problem p, rowship.office_status o")
                          .toString())
                  .contains("not accepted here")
                  .doesNotContain("private"));
      assertThat(cluster.runCommand("doctor", "--office", "depot-1").stdout())
          .contains("rowship conflict set-aside");
    } finally {
      cluster.executeAsAdmin("depot-1", "DROP FUNCTION public.reject_row CASCADE");
    }
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  void namesSessionThatBlocksAgentsLog() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    try (Connection connection = cluster.connectAsAdmin("depot-1")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "LOCK TABLE rowship.segment IN SHARE MODE");
      int pid = Sql.queryOne(connection, "SELECT pg_backend_pid()", row -> row.getInt(1));
      cluster.execute("depot-1", "INSERT INTO item VALUES (-2)");
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .queryStrings("head", "SELECT message FROM rowship.status_problem")
                          .toString())
                  .contains(
                      "needs a lock on rowship.segment", "pg_terminate_backend(" + pid + ")"));
    }
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  void reportsSuspendedAndFailedMergesAtAnotherOffice() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE account SET balance = 1");
    cluster.execute("head", "UPDATE account SET balance = 2");
    cluster.execute("head", "UPDATE account SET balance = 3");
    // A real suspension needs a link that is down, for which wait would wait first.
    cluster.kill("head", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "head",
        """
        CREATE FUNCTION public.deny_catch_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.is_caught_up := false; RETURN NEW; END';
        CREATE TRIGGER deny_catch_up BEFORE INSERT OR UPDATE ON rowship.token_resumption FOR EACH ROW EXECUTE FUNCTION public.deny_catch_up();
        UPDATE rowship.token_resumption SET is_caught_up = false; UPDATE rowship.merge_barrier SET origin = 0
        """);
    cluster.start("head", ProcessKind.AGENT);
    try {
      cluster.healLink("depot-1");
      waitUntilAsserted(
          () ->
              cluster
                  .runCommand("wait", "--timeout", "5s", "--office", "depot-1")
                  .assertFailure("head: its merger has not examined 1 conflicts"));
      assertThat(cluster.runCommand("status", "--office", "depot-1").stdout())
          .contains("head: merging conflicts is suspended");
    } finally {
      cluster.executeAsAdmin(
          "head",
          "DROP FUNCTION public.deny_catch_up CASCADE; UPDATE rowship.token_resumption SET is_caught_up = true");
    }
    cluster.runCommand("wait").assertSuccess();
    waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status", "--office", "depot-1").stdout())
                .contains("head: merge functions have left 1 conflicts open", "no rule for this"));
    cluster.runCommand("conflict", "resolve", "--all", "--keep", "winner").assertSuccess();
    waitUntilAsserted(() -> cluster.runCommand("status", "--office", "depot-1").assertSuccess());
  }

  @Test
  void reportsDatabaseThatIsDown() throws Exception {
    waitUntilAsserted(
        () -> assertThat(cluster.sendGet("head", "/health/ready").statusCode()).isEqualTo(200));
    cluster.kill("head", ProcessKind.DATABASE);
    waitUntilAsserted(
        () -> assertThat(cluster.sendGet("head", "/health/ready").statusCode()).isEqualTo(503));
    assertThat(cluster.sendGet("head", "/health/live").statusCode()).isEqualTo(200);
    assertThat(cluster.sendGet("head", "/metrics").body())
        .contains("rowship_ready 0", "rowship_office_database_up{office=\"head\"} 0");
    assertThat(cluster.runCommand("status").assertFailure("no database session").exitCode())
        .isEqualTo(2);
    assertThat(cluster.runCommand("doctor").exitCode()).isEqualTo(1);
    cluster.start("head", ProcessKind.DATABASE);
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  void refusesToRunWithUnsafeSetting() throws Exception {
    cluster.runCommand("doctor", "--office", "depot-1").assertSuccess();
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "depot-1", "CREATE ROLE importer; ALTER ROLE importer SET synchronous_commit = off");
    try {
      String fix = "ALTER ROLE importer RESET synchronous_commit";
      assertThat(
              cluster.runCommand("doctor", "--office", "depot-1").assertFailure("error").stdout())
          .contains(fix);
      cluster.runCommand("run", "--office", "depot-1").assertFailure(fix);
    } finally {
      cluster.executeAsAdmin("depot-1", "DROP ROLE importer");
    }
  }

  @Test
  void findsServerSettingAndDisabledTrigger() throws Exception {
    // The catalog is edited directly, because DDL that disables capture is refused.
    String setTrigger =
        "UPDATE pg_trigger SET tgenabled = '%s' WHERE tgname = '!rowship_capture' AND tgrelid = 'public.item'::regclass";
    String original =
        cluster.queryString(
            "hub-1",
            "SELECT tgenabled FROM pg_trigger WHERE tgname = '!rowship_capture' AND tgrelid = 'item'::regclass");
    cluster.executeAsAdmin("hub-1", setTrigger.formatted("D"));
    cluster.executeAsAdmin("hub-1", "ALTER SYSTEM SET fsync = off");
    cluster.executeAsAdmin("hub-1", "SELECT pg_reload_conf()");
    try {
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .runCommand("doctor", "--office", "hub-1")
                          .assertFailure("error")
                          .stdout())
                  .contains(
                      "fsync: expected on, actual off", "ENABLE TRIGGER \"!rowship_capture\""));
    } finally {
      cluster.executeAsAdmin("hub-1", setTrigger.formatted(original));
      cluster.executeAsAdmin("hub-1", "ALTER SYSTEM RESET fsync");
      cluster.executeAsAdmin("hub-1", "SELECT pg_reload_conf()");
    }
  }
}
