package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A token call shares no transaction with the caller's next statements. */
class TokenCallEndIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "rate: {token: true}\nnote: {}",
              "CREATE TABLE rate (id int PRIMARY KEY); CREATE TABLE note (id int PRIMARY KEY)")
          .withSeed("INSERT INTO rate VALUES (1)")
          .withOtherPostgres("head");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "acquire_token('rate', '{\"id\": 1}', '90 s')",
        "acquire_token('note', '{\"id\": 1}')",
        "acquire_table_tokens('rate')",
        "acquire_table_tokens('note')"
      })
  void keepsTheIsolationLevelAndReleasesItsLocks(String call) throws Exception {
    try (Connection session = cluster.connect("depot")) {
      session.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      Sql.execute(session, "CALL rowship." + call + "; BEGIN");
      assertThat(Sql.queryString(session, "SHOW transaction_isolation")).isEqualTo("serializable");
      assertThat(Sql.queryBoolean(session, "SELECT pg_current_xact_id_if_assigned() IS NULL"))
          .isTrue();
      Sql.execute(session, "ROLLBACK");
      Sql.execute(
          session,
          "DO $$ BEGIN CALL rowship.%s; ASSERT current_setting('transaction_isolation') = 'serializable'; END $$"
              .formatted(call));
    }
  }

  @Test
  void rollbackOfTheNextTransactionKeepsAHold() throws Exception {
    try (Connection session = cluster.connect("depot")) {
      Sql.execute(session, "CALL rowship.acquire_table_tokens('rate'); BEGIN");
      Sql.execute(session, "ROLLBACK");
      Waits.waitUntilAsserted(
          () ->
              new TokenClient(cluster, "head")
                  .assertTimesOut("rate", "{\"id\": 1}", "a session at depot holds it"));
    }
  }

  @Test
  void callThatPostgresWrapsInABlockNamesThePipeline() throws Exception {
    assumeTrue(
        cluster.queryLong("head", "SHOW server_version_num") >= 180_000,
        "ROWSHIP_OTHER_POSTGRES_BIN does not name PostgreSQL 18 or later");
    new TokenClient(cluster, "head")
        .assertFailure(
            (TokenClient.createCall("note", "{\"id\": 1}", "90 s") + ";").repeat(2),
            "2D000",
            "batch or pipeline");
  }
}
