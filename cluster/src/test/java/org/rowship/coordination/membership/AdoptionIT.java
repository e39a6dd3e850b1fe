package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.CommandResult.runRowship;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A depot joins with rows of its own. */
class AdoptionIT {
  private static final String SCHEMA =
      LiveTraffic.SCHEMA
          + "; CREATE TABLE rate (id int PRIMARY KEY, item_id bigint REFERENCES item ON DELETE CASCADE, remark text)"
          + "; CREATE TABLE memo (id int PRIMARY KEY, body text, author text)"
          + "; CREATE FUNCTION get_min_id() RETURNS int RETURN 0"
          + "; CREATE FUNCTION is_valid(id int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN id >= get_min_id(); END'"
          + "; ALTER TABLE rate ADD CHECK (is_valid(id)); ALTER TABLE memo ADD CHECK (is_valid(id))";
  private static final String CHECKSUM =
      "SELECT (SELECT md5(string_agg(id || name, ',' ORDER BY id)) FROM item) || (SELECT count(*) FROM rowship.conflict)";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub-1: {id: 2, parent: head}",
              LiveTraffic.TABLES + "\nrate: {token: true}\nmemo: {}",
              SCHEMA)
          .withSeed("INSERT INTO item SELECT i, 'seed' FROM generate_series(1, 5000) i");

  @TempDir Path directory;

  @Test
  void adoptsEqualExtraAndDifferingRows() throws Exception {
    cluster.execute("head", "DELETE FROM item WHERE id = 2");
    Path migration =
        Files.writeString(
            cluster.getDirectory().resolve("migration.sql"),
            "ALTER TABLE item ADD note text; ALTER TABLE rate DROP remark; ALTER TABLE memo DROP author");
    cluster.runCommand("schema", "apply", migration.toString()).assertSuccess();
    cluster.runCommand("table", "remove", "memo").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    cluster.executeAsAdmin("hub-1", "CREATE DATABASE added");
    String url =
        cluster
            .getOffice("hub-1")
            .getServer()
            .getAdminUrl()
            .replaceFirst("/\\w+(\\?|$)", "/added$1");
    try (Connection depot = new Database(url).connectWithDefaults();
        LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1")) {
      Sql.execute(
          depot,
          SCHEMA
              + """
          ; INSERT INTO item SELECT i, CASE WHEN i <= 4000 THEN 'seed' ELSE md5(i::text) END FROM generate_series(1, 25000) i WHERE i NOT BETWEEN 4001 AND 5000;
          UPDATE item SET name = 'ours' WHERE id = 1; INSERT INTO rate VALUES (7, 25000, 'urgent');
          INSERT INTO memo VALUES (1, 'first', 'clerk'), (2, 'second', NULL)""");
      joinNetwork(url);
      assertThat(
              Sql.query(depot, "SELECT memo::text FROM memo ORDER BY id", row -> row.getString(1)))
          .as("the rows of a removed table are put back")
          .containsExactly("(1,first)", "(2,second)");
      checkDryRun(depot);
      injectPublishFailure(depot);
      assertThat(
              runRowship("office", "adopt", "--directory", directory.toString())
                  .assertSuccess()
                  .stdout())
          .contains("when it starts");
      Process agent = CommandResult.startAgent(directory, directory.resolve("agent.log"));
      try {
        cluster.waitUntilValue("head", "SELECT count(*) FROM rate", 1);
        cluster.waitUntilValue(
            "head",
            "SELECT string_agg(concat_ws(' ', office, table_name, row_key, row_values), ', ' ORDER BY table_name) FROM rowship.discarded_value",
            "depot-9 public.memo {\"id\": 1} {\"author\": \"clerk\"}, depot-9 public.rate {\"id\": 7} {\"remark\": \"urgent\"}");
        traffic.assertDelivered();
        Waits.waitUntilAsserted(
            () ->
                assertThat(Sql.query(depot, CHECKSUM, row -> row.getString(1)))
                    .isEqualTo(cluster.queryStrings("head", CHECKSUM)));
        Waits.waitUntilAsserted(
            () ->
                assertThat(queryLong(depot, "SELECT count(*) FROM rowship.adopted_row")).isZero());
      } finally {
        agent.destroyForcibly().waitFor();
      }
      assertThat(Files.readString(directory.resolve("agent.log"))).contains("injected failure");
    }
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item")).isEqualTo(24999);
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT concat_ws(' ', losing_office, losing_row ->> 'name', winning_row ->> 'name') FROM rowship.conflict ORDER BY row_key"))
        .isEqualTo(List.of("depot-9 ours seed", "depot-9 seed"));
    cluster.execute("head", "UPDATE rate SET item_id = 1");
  }

  private void checkDryRun(Connection depot) throws Exception {
    CommandResult dryRun =
        runRowship("office", "adopt", "--dry-run", "--json", "--directory", directory.toString())
            .assertSuccess();
    assertThat(dryRun.parseJson().path("tables").toString())
        .isEqualTo(
            "[{\"table\":\"public.item\",\"equal\":3998,\"extra\":20000,\"differing\":2},{\"table\":\"public.rate\",\"equal\":0,\"extra\":1,\"differing\":0}]");
    assertThat(queryLong(depot, "SELECT count(*) FROM rowship.approved_adoption")).isZero();
  }

  /** A crash between logging a page and deleting it makes the agent publish the page again. */
  private static void injectPublishFailure(Connection depot) throws Exception {
    Sql.execute(
        depot,
        """
          CREATE SEQUENCE attempt;
          CREATE FUNCTION fail_once() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN IF nextval(''public.attempt'') = 1 THEN RAISE ''injected failure''; END IF; RETURN NULL; END';
          CREATE TRIGGER fail_once BEFORE DELETE ON rowship.adopted_row EXECUTE FUNCTION fail_once()""");
  }

  private void joinNetwork(String url) throws Exception {
    Path invitation =
        Files.writeString(
            directory.resolve("invitation"),
            cluster
                .runCommand("office", "invite", "depot-9", "--id", "9", "--parent", "hub-1")
                .assertSuccess()
                .stdout());
    assertThat(
            cluster.runCommand("wait", "--timeout", "12s").assertFailure("not converged").stderr())
        .containsSubsequence("still waiting", "depot-9", "rowship join", "not converged");
    String[] options = {
      "join",
      "--invitation=" + invitation,
      "--directory=" + directory,
      "--database=" + url,
      "--admin-listen=127.0.0.1:" + PortRange.reservePorts(1),
      "--wait"
    };
    runRowship(options).assertFailure("--adopt");
    assertThat(runRowship(ObjectArrays.concat(options, "--adopt")).assertSuccess().stderr())
        .contains("100% the first copy is complete");
  }

  private static long queryLong(Connection connection, String sql) throws Exception {
    return Sql.queryOne(connection, sql, row -> row.getLong(1));
  }
}
