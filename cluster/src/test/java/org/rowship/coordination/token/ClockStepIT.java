package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.coordination.token.TokenClient.createCall;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.conflict.UnreportedConflicts;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A backward step of the clock leaves stored timestamps in the future, which these tests write. */
class ClockStepIT {
  /** The call began before the step, so its start is in the future. */
  private static final String CALL_BEFORE_STEP =
      """
      DO $$ DECLARE id bigint := rowship.create_token_request('{rate}', ARRAY['{"id": 3}'::jsonb]);
      BEGIN CALL rowship.await_token_request(id, now() + '1 hour', '2 min'); END $$
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN, "rate: {token: true}\n", "CREATE TABLE rate (id int PRIMARY KEY)")
          .withSeed("INSERT INTO rate VALUES (1), (2)");

  /** Waits until only row {@code id} is requested. Another test's call leaves a request for 2 s. */
  private static void waitUntilRequested(String office, int id) {
    cluster.waitUntilValue(
        office, "SELECT string_agg(row_key ->> 'id', ',') FROM rowship.token_wait", id);
  }

  @Test
  void cancelsOnlyTheCallsFromBeforeTheStep() throws Exception {
    String office = cluster.getOfficeNames().get(1);
    TokenClient client = new TokenClient(cluster, office);
    cluster.cutLink(office);
    CompletableFuture<Void> earlierCall =
        client.executeAsync(createCall("rate", formatKeys(1), "2 min"));
    waitUntilRequested(office, 1);
    try (Connection admin = cluster.connectAsAdmin(office)) {
      Sql.execute(
          admin,
          "BEGIN; UPDATE rowship.token_request SET expires_at = expires_at + interval '5 days'");
      // The call's renewal has read the old expiry, and must not overwrite the new one.
      cluster.waitUntilValue(
          office,
          "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND usename <> 'rowship_agent'",
          1);
      Sql.execute(admin, "COMMIT");
    }
    CompletableFuture<Void> laterCall =
        client.executeAsync(createCall("rate", formatKeys(2), "3 min"));

    assertThatThrownBy(earlierCall::join).hasMessageContaining("canceling statement");
    waitUntilRequested(office, 2);
    cluster.healLink(office);
    laterCall.get();
  }

  @Test
  void cancelsAWaitThatTheAgentsRoleCannotSignal() throws Exception {
    try (Connection admin = cluster.connectAsAdmin("hub-1")) {
      cluster.cutLink("hub-1");
      admin.setNetworkTimeout(Runnable::run, (int) TestCluster.TIMEOUT.toMillis());
      assertThatThrownBy(() -> Sql.execute(admin, CALL_BEFORE_STEP))
          .hasMessageContaining("canceling statement due to user request");
    } finally {
      cluster.healLink("hub-1");
    }
  }

  @Test
  void keepsTheStatementOfAnApplicationWithItsOwnAdvisoryLocks() throws Exception {
    try (Connection application = cluster.connect("head")) {
      Sql.execute(
          application,
          """
          SELECT pg_advisory_lock_shared(id, -1), pg_advisory_lock_shared(id::int8 << 32 | 4294967295)
          FROM (SELECT oid::int FROM pg_class WHERE relnamespace = 'rowship'::regnamespace) c (id)
          """);
      assertThat(cluster.queryLong("head", "SELECT rowship.cancel_stalled_waits()")).isZero();
    }
  }

  @Test
  void waitWithoutAnAgentEndsItself() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    try (Connection session = cluster.connect("hub-1")) {
      session.setNetworkTimeout(Runnable::run, (int) TestCluster.TIMEOUT.toMillis());
      assertThatThrownBy(() -> Sql.execute(session, CALL_BEFORE_STEP))
          .hasMessageContaining("the clock stepped back");
    }
  }

  @Test
  void waitWithoutAnAgentUsesNoWallClockSleep() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    CompletableFuture<Void> call =
        new TokenClient(cluster, "hub-1")
            .executeAsync("SELECT rowship.wait_until_reached('head', '5 min')");
    cluster.waitUntilValue(
        "hub-1",
        "SELECT wait_event FROM pg_stat_activity WHERE query LIKE '%SELECT rowship.wait%' AND pid <> pg_backend_pid()",
        "VacuumDelay");
    cluster.start("hub-1", ProcessKind.AGENT);
    call.get();
  }

  @Test
  void treatsAnUnreportedConflictFromBeforeTheStepAsOld() throws SQLException {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          """
          INSERT INTO rowship.conflict_entry (origin, counter, version, edited_at, token_epoch, conflict_id,
            token_holder, table_id, shape_id, is_head, is_reported, key, row_key)
          VALUES (1, 2, 2, now(), 0, 1, 0, 1, 1, true, false, '', '{}')
          """);
      assertThat(UnreportedConflicts.hasEntries(connection, Duration.ofHours(1))).isFalse();
      Sql.execute(
          connection, "UPDATE rowship.conflict_entry SET detected_at = now() + interval '5 days'");
      assertThat(UnreportedConflicts.hasEntries(connection, Duration.ofHours(1))).isTrue();
      connection.rollback();
    }
  }
}
