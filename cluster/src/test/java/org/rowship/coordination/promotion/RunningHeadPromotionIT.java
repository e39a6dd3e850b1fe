package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.DependentSteps;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A hub replaces a head office that is only cut off, and is later rebuilt by the runbook. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RunningHeadPromotionIT {
  private static final TestCluster cluster = PromotionNetwork.createCluster(TestCluster.CHAIN);
  private static final PromotionNetwork network = new PromotionNetwork(cluster);

  @RegisterExtension static final DependentSteps steps = new DependentSteps(cluster);

  @BeforeAll
  static void startCluster() throws Exception {
    cluster.start();
    cluster
        .applyMigration(
            "CREATE TABLE note (id int PRIMARY KEY, size int); CREATE TABLE draft (id int PRIMARY KEY)")
        .assertSuccess();
    cluster.runCommand("table", "add", "note", "draft").assertSuccess();
    cluster.waitUntilConverged();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @Order(1)
  void editsOfAnOldHeadOfficeThatKeptRunningAreDeliveredOrLogged() throws Exception {
    cluster.getCluster().cutLink("hub-1", "head", Direction.BOTH);
    editBehindUnshippedMigrations();
    network.promote("hub-1", "--ca", network.getAuthorityBackup()).assertSuccess();
    network.incrementPrice("depot-1", 1);
    cluster.applyMigration("ALTER TABLE note ADD other text", "--office=hub-1").assertSuccess();
    cluster.runCommand("table", "remove", "draft", "--office=hub-1").assertSuccess();
    for (int index = 0; index < 5; index++) {
      cluster.execute("head", "UPDATE rate SET price = 99 WHERE id = 1");
    }
    cluster.execute("head", "INSERT INTO item VALUES ('late')");

    cluster.getCluster().healLink("hub-1", "head");

    cluster.waitUntilValue("depot-1", "TABLE item", "late");
    cluster.waitUntilValue("head", "SELECT rowship.is_retired()", "t");
    network.assertWriteRefused("head", 2, "head is retired");
    for (String destination : List.of("parent", "head")) {
      assertThat(
              cluster.queryString(
                  "head", "SELECT rowship.wait_until_reached(?, '1 s')", destination))
          .isEqualTo("f");
    }
    cluster.waitUntilValue(
        "depot-1", "SELECT DISTINCT losing_row ->> 'price' FROM rowship.conflict", 99);
    network.incrementPrice("hub-1", 1);
    network.waitUntilEqual("hub-1", "depot-1");
    assertThat(cluster.queryLong("depot-1", "SELECT price FROM rate WHERE id = 1")).isEqualTo(2);
  }

  private static void editBehindUnshippedMigrations() throws Exception {
    cluster.execute("head", "INSERT INTO note VALUES (1, 10)");
    migrateOldHead(
        "ALTER TABLE note ADD body text, ADD photo bytea; ALTER TABLE draft ADD title text");
    cluster.execute(
        "head",
        "INSERT INTO note (id, size, body, photo) VALUES (2, 20, 'it''s', 'ab'); INSERT INTO draft (id, title) VALUES (1, 'first')");
    migrateOldHead("ALTER TABLE note ALTER size TYPE bigint, ADD age numeric");
    cluster.execute("head", "INSERT INTO note (id, size, age) VALUES (3, 30, 1.50)");
    migrateOldHead(
        "ALTER TABLE note DROP photo; CREATE TABLE \"Log ?\" (\"a%s\" text PRIMARY KEY)");
    cluster.execute("head", "DELETE FROM note WHERE id = 1");
    cluster.executeAsAdmin("head", "INSERT INTO \"Log ?\" VALUES ('existing')");
    cluster.runCommand("table", "add", "\"Log ?\"", "--office=head").assertSuccess();
  }

  private static void migrateOldHead(String script) throws Exception {
    cluster.applyMigration(script, "--office=head").assertSuccess();
  }

  @Test
  @Order(2)
  void editsBehindUnshippedMigrationsAreKept() throws Exception {
    try (Connection connection = cluster.connectAsAdmin("depot-1")) {
      assertThat(
              Sql.queryStrings(
                  connection,
                  "SELECT concat_ws(' ', migration, office, table_name, row_key, row_values) FROM rowship.discarded_value"))
          .containsExactlyInAnyOrder(
              "0 head public.note {\"id\": 1} null",
              "0 head public.note {\"id\": 2} {\"id\": 2, \"body\": \"it's\", \"size\": 20, \"photo\": \"\\\\x6162\"}",
              "0 head public.note {\"id\": 3} {\"id\": 3, \"age\": 1.50, \"body\": null, \"size\": 30, \"photo\": null}",
              "0 head public.draft {\"id\": 1} {\"id\": 1, \"title\": \"first\"}",
              "0 head public.\"Log ?\" {\"a%s\": \"existing\"} {\"a%s\": \"existing\"}");
    }
    assertThat(cluster.queryStrings("depot-1", "SELECT (id, size, other)::text FROM note"))
        .containsExactly("(1,10,)");
    Waits.waitUntilAsserted(
        () -> cluster.runCommand("uninstall", "--dry-run", "--office=head").assertSuccess());

    cluster.kill("head", ProcessKind.AGENT);
    cluster.execute("head", "INSERT INTO item VALUES ('unshipped')");
    cluster
        .runCommand("uninstall", "--dry-run", "--office=head")
        .assertFailure("1 unshipped edits; its office is retired");
    cluster.getOffice("head").stop();
  }

  @Test
  @Order(3)
  void promotedHeadOfficeIsRebuiltFromItsChild() throws Exception {
    LocalOffice hub = cluster.getOffice("hub-1");
    Path networkFile = cluster.getOffice("depot-1").getDirectory().resolve("network.yaml");
    Waits.waitUntilAsserted(
        () ->
            assertThat(NetworkConfig.read(networkFile).topology().getHead().name())
                .isEqualTo("hub-1"));
    cluster.kill("hub-1", ProcessKind.AGENT);
    Path schema = cluster.getDirectory().resolve("_schema.json");
    Path directory = cluster.getDirectory().resolve("_rebuilt");
    String url = hub.getServer().getAdminUrl().replaceFirst("/\\w+(\\?|$)", "/rebuilt$1");
    cluster.runCommand("schema", "export", schema.toString(), "--office=depot-1").assertSuccess();

    CommandResult.runRowship(
            "join",
            "--config=" + networkFile,
            "--office=hub-1",
            "--ca=" + network.getAuthorityBackup(),
            "--schema=" + schema,
            "--directory=" + directory,
            "--database=" + url,
            "--listen=" + OfficeDirectory.open(hub.getDirectory()).getSettings().listen(),
            "--admin-listen="
                + OfficeDirectory.open(hub.getDirectory()).getSettings().adminListen())
        .assertSuccess();

    Path log = cluster.getDirectory().resolve("_rebuilt.log");
    Process agent =
        CommandResult.createRowshipBuilder("run", "--directory=" + directory)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      // Only the first head office has held this token.
      network.incrementPrice("depot-1", 3);
      CommandResult.runRowship("wait", "--directory=" + directory).assertSuccess();
      CommandResult.runRowship("verify", "--directory=" + directory).assertSuccess();
      CommandResult.runRowship("office", "invite", "depot-1", "--directory=" + directory)
          .assertSuccess();
      try (Connection connection = new Database(url).connectWithDefaults()) {
        assertThat(Sql.queryInts(connection, "SELECT price FROM rate WHERE id <= 3 ORDER BY id"))
            .containsExactly(2, 0, 1);
      }
    } finally {
      agent.destroyForcibly().waitFor();
      System.out.println(Files.readString(log));
    }
  }
}
