package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class UninstallIT {
  private static final String INSERTS =
      "INSERT INTO item DEFAULT VALUES; INSERT INTO rate DEFAULT VALUES;";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}\nrate: {token: true}",
          """
          CREATE TABLE item (id bigserial PRIMARY KEY);
          CREATE TABLE rate (id bigint PRIMARY KEY DEFAULT rowship.next_key(), price int);
          """);

  private static String runProgram(String name, String... arguments) throws Exception {
    String program = cluster.getOffice("head").getServer().installation().getProgram(name);
    return Commands.runCommand(ObjectArrays.concat(program, arguments));
  }

  @Test
  @Order(1)
  void turnsACopyOnTheSameServerIntoAPlainDatabase() throws Exception {
    cluster.execute("depot", INSERTS);
    cluster.waitUntilConverged();
    String agentRole =
        cluster.queryString(
            "head", "SELECT rolname FROM pg_roles WHERE rolname ~ '^rowship_agent_'");
    cluster.executeAsAdmin("head", "GRANT CREATE ON TABLESPACE pg_default TO " + agentRole);
    try (var copy = new TestDatabase(cluster, "staging").create()) {
      String dump = cluster.getDirectory().resolve("head.dump").toString();
      runProgram("pg_dump", "-Fc", "-f", dump, cluster.getOffice("head").getServer().getAdminUrl());
      runProgram("pg_restore", "--exit-on-error", "-d", copy.adminUrl, dump);
      copy.execute(
          """
          CREATE VIEW all_columns AS TABLE item;
          CREATE POLICY own_rows ON rate USING (id >> 51 = rowship.get_office_id());
          CREATE FUNCTION get_version() RETURNS bigint RETURN (SELECT max(_version) FROM rate);
          CREATE INDEX ON item (_edited_at) WHERE _version > 1; CREATE VIEW item_id AS SELECT id FROM item
          """);
      copy.runCommand("uninstall", "--dry-run", "--database", copy.adminUrl)
          .assertFailure(
              "first: function public.get_version(), policy own_rows on table public.rate, rule _RETURN on view public.all_columns\n");
      copy.execute(
          "DROP VIEW all_columns; DROP POLICY own_rows ON rate; DROP FUNCTION get_version");
      copy.runCommand("uninstall", "--dry-run", "--database", copy.adminUrl).assertSuccess();
      copy.execute("CREATE VIEW trouble AS TABLE rowship.conflict");
      copy.runCommand("uninstall", "--dry-run", "--database", copy.adminUrl)
          .assertFailure("view public.trouble");
      copy.runCommand("uninstall", "--database", copy.adminUrl)
          .assertFailure("view public.trouble");
      copy.execute("DROP VIEW trouble");
      copy.runCommand("uninstall", "--database", copy.adminUrl).assertSuccess();
      copy.execute(INSERTS + "UPDATE rate SET price = 1; TRUNCATE item");
      assertThat(copy.queryStrings("SELECT price FROM rate")).containsExactly("1", "1");
      assertThat(runProgram("pg_dump", copy.adminUrl)).doesNotContain("rowship", "_origin");
    }
    assertThat(
            cluster.queryString(
                "head", "SELECT has_tablespace_privilege(?, 'pg_default', 'CREATE')", agentRole))
        .isEqualTo("t");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start("head", ProcessKind.AGENT);
    cluster.execute("head", INSERTS);
    cluster.execute("depot", INSERTS);
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rate WHERE price IS NULL"))
        .isEqualTo(3);
  }

  @Test
  void restoredSequencesRepeatNoValue() throws Exception {
    try (TestCluster office =
        new TestCluster(
                "head: {id: 1}",
                "credit_note: {}\ninvoice: {}\nparcel: {}\nticket: {}",
                """
        CREATE TABLE invoice (id bigserial PRIMARY KEY); CREATE TABLE parcel (id bigserial PRIMARY KEY);
        CREATE TABLE credit_note (LIKE invoice INCLUDING ALL);
        CREATE TABLE ticket (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY)
        """)
            .withSeed(
                """
        INSERT INTO invoice DEFAULT VALUES; INSERT INTO credit_note DEFAULT VALUES;
        INSERT INTO parcel DEFAULT VALUES; INSERT INTO ticket DEFAULT VALUES; DELETE FROM parcel; DELETE FROM ticket
        """)
            .start()) {
      office.runCommand("table", "remove", "credit_note").assertSuccess();
      office.runCommand("uninstall").assertSuccess();
      for (var expected : Map.of("invoice", 3, "parcel", 2, "ticket", 2).entrySet()) {
        assertThat(
                office.queryLong(
                    "head", "INSERT INTO " + expected.getKey() + " DEFAULT VALUES RETURNING id"))
            .as(expected.getKey())
            .isEqualTo(expected.getValue().longValue());
      }
    }
  }

  @Test
  void roleThatOwnsNothingInsertsBeforeAndAfterTheReplication() throws Exception {
    try (TestCluster office =
        new TestCluster(
                "head: {id: 1}",
                "parcel: {}",
                "CREATE TABLE parcel (id bigserial PRIMARY KEY, code text); CREATE TABLE scan (code text)")
            .start()) {
      office.executeAsAdmin(
          "head",
          "CREATE ROLE clerk; GRANT INSERT ON scan TO clerk; GRANT INSERT (code) ON parcel TO clerk");
      String inserts =
          "SET ROLE clerk; INSERT INTO scan (code) VALUES ('a'); INSERT INTO parcel (code) VALUES ('a')";
      Path script = office.getDirectory().resolve("fix.sql");
      office
          .runCommand("table", "add", "scan", "--fix-script", script.toString())
          .assertFailure("primary key");
      office.applyMigration(Files.readString(script)).assertSuccess();
      office.executeAsAdmin("head", inserts);
      office.runCommand("table", "add", "scan").assertSuccess();
      office.runCommand("table", "remove", "scan").assertSuccess();
      office.executeAsAdmin("head", inserts);
      office.runCommand("uninstall").assertSuccess();
      office.executeAsAdmin("head", inserts);
    }
  }

  @Test
  void changesNothingInACopyOfOnlyTheSchema() throws Exception {
    try (var copy = new TestDatabase(cluster, "schema_copy").create()) {
      String dump = cluster.getDirectory().resolve("schema.dump").toString();
      runProgram(
          "pg_dump",
          "-Fc",
          "--section=pre-data",
          "-f",
          dump,
          cluster.getOffice("head").getServer().getAdminUrl());
      runProgram("pg_restore", "--exit-on-error", "-d", copy.adminUrl, dump);

      copy.runCommand("uninstall", "--force", "--database", copy.adminUrl)
          .assertFailure("not installed");
    }
  }

  @Test
  void dropsTheSlotOfAnInterruptedSetup() throws Exception {
    try (var database = new TestDatabase(cluster, "interrupted").create()) {
      database.execute("CREATE TABLE item (id int PRIMARY KEY)");
      String slots = "SELECT slot_name FROM pg_replication_slots WHERE database = 'interrupted'";
      Installer installer = new Installer(new Database(database.adminUrl), 1, true, notice -> {});
      assertThatThrownBy(
              () ->
                  installer.install(
                      new Installer.TableSetup() {
                        @Override
                        public List<TableConfig> listExistingTables() {
                          return List.of();
                        }

                        @Override
                        public void enableTables(Connection connection, ChangeId seed)
                            throws SQLException {
                          connection.close();
                          throw new SQLException("interrupted");
                        }
                      }))
          .hasMessage("interrupted");
      assertThat(database.queryStrings(slots)).hasSize(1);

      database.runCommand("uninstall", "--database", database.adminUrl).assertSuccess();

      assertThat(database.queryStrings(slots)).isEmpty();
    }
  }

  @Test
  @Order(2)
  void keepsApplyingAfterAnOwnerChangeThatNoGuardSees() throws Exception {
    String owner = TestDatabase.APPLICATION_ROLE;
    cluster.executeAsAdmin(
        "depot", "CREATE ROLE new_owner; REASSIGN OWNED BY " + owner + " TO new_owner");
    cluster.execute("head", INSERTS);
    cluster.waitUntilConverged();
    assertThat(cluster.runCommand("doctor", "--office", "depot").stdout())
        .contains("GRANT new_owner TO rowship_agent_");
    cluster.executeAsAdmin("depot", "REASSIGN OWNED BY new_owner TO " + owner);
  }

  /** The outage is below the link's timeout, so the head office measures it as a round trip. */
  @Test
  @Order(3)
  void findsNoUnshippedEditAfterAShortOutage() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", INSERTS);
    Thread.sleep(12_000);
    cluster.healLink("depot");
    Thread.sleep(1000);
    cluster.execute("depot", INSERTS);
    cluster.waitUntilConverged();
    cluster.runCommand("uninstall", "--dry-run", "--office", "depot").assertSuccess();
  }

  @Test
  @Order(4)
  void refusesUntilTheEditsAreShipped() throws Exception {
    cluster.cutLink("depot");
    cluster.execute("depot", INSERTS + "DELETE FROM item WHERE id = (SELECT min(id) FROM item)");
    cluster.runCommand("uninstall", "--office", "depot").assertFailure("has 3 unshipped edits");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    cluster.runCommand("uninstall", "--office", "depot").assertSuccess();
    assertThat(cluster.queryStrings("depot", "SELECT id FROM item"))
        .hasSameElementsAs(cluster.queryStrings("head", "SELECT id FROM item"));
    assertThat(
            cluster.queryStrings(
                "depot",
                "SELECT rolname FROM pg_roles WHERE rolname ~ '^rowship_' UNION SELECT slot_name FROM pg_replication_slots"))
        .isEmpty();
    ManagedProcess agent = cluster.getOffice("depot").getAgent();
    Waits.waitUntilAsserted(
        () -> assertThat(agent.getState()).isEqualTo(ManagedProcess.State.STOPPED));
    assertThat(cluster.readAgentLog("depot"))
        .contains("Rowship has been uninstalled")
        .doesNotContain("office recover");
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
  }
}
