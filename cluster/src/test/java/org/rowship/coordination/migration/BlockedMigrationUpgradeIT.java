package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Migrations that release 0.2.0 accepted at the head office and could not run at another one. */
final class BlockedMigrationUpgradeIT {
  private static final String OFFICES = "head: {id: 1}\ndepot-1: {id: 2, parent: head}\n";

  @Test
  void runsThemAfterTheUpgrade() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            OFFICES,
            """
            item: {}
            claim: {}
            scan: {}
            rate: {token: true, token_condition: "public.is_contract(kind)"}""",
            """
            CREATE SEQUENCE item_seq;
            CREATE TABLE item (id bigint PRIMARY KEY);
            CREATE TABLE claim (id int PRIMARY KEY);
            CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE scan_default PARTITION OF scan DEFAULT;
            CREATE TABLE rate (id int PRIMARY KEY, kind text);
            CREATE FUNCTION is_contract(kind text) RETURNS boolean IMMUTABLE RETURN kind = 'contract';
            """)) {
      cluster.startReleased(ReleasedVersion.FORMAT_2);
      cluster.execute("head", "INSERT INTO item VALUES (nextval('item_seq'))");
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.cutLink("depot-1");
      cluster.execute(
          "depot-1",
          "INSERT INTO item VALUES (nextval('item_seq')); INSERT INTO claim VALUES (1); INSERT INTO scan VALUES (15)");
      for (String script :
          List.of(
              "ALTER TABLE item ADD valid tstzrange NOT NULL DEFAULT tstzrange('now', 'infinity')",
              "ALTER TABLE claim ADD priority int, ALTER priority SET DEFAULT 5",
              "SELECT setval('item_seq', (SELECT min(id) FROM item))",
              "CREATE TABLE scan_10 PARTITION OF scan FOR VALUES FROM (10) TO (20)",
              "ALTER FUNCTION is_contract RENAME TO is_contract_kind")) {
        Path file = Files.writeString(cluster.getDirectory().resolve("released.sql"), script);
        cluster.runReleasedCommand("schema", "apply", file.toString()).assertSuccess();
      }
      cluster.healLink("depot-1");
      cluster.waitUntilValue(
          "depot-1", "SELECT cause ~ 'effect differs' FROM rowship.migration_failure", "t");

      cluster.upgradeAllOffices();

      cluster.waitUntilConverged();
      cluster
          .applyMigration("ALTER FUNCTION is_contract_kind RENAME TO is_contract")
          .assertSuccess();
      cluster.waitUntilConverged();
      cluster.execute(
          "depot-1",
          "INSERT INTO item (id) VALUES (nextval('item_seq')); INSERT INTO rate VALUES (1, 'spot')");
      cluster.waitUntilConverged();
      assertThat(cluster.queryStrings("head", "SELECT id >> 51 FROM item ORDER BY id"))
          .containsExactly("1", "2", "2");
      assertThat(cluster.queryStrings("head", "SELECT id FROM claim UNION SELECT id FROM scan_10"))
          .containsExactlyInAnyOrder("1", "15");
    }
  }

  @Test
  void removesAndAddsATableThatDiffered() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            OFFICES,
            "item: {}",
            "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE truck (id int PRIMARY KEY, plate varchar(10))")) {
      cluster.startReleased(ReleasedVersion.FORMAT_2);
      cluster.execute(
          "depot-1", "ALTER TABLE truck ALTER plate TYPE text; INSERT INTO truck VALUES (2, 'b')");
      cluster.runReleasedCommand("table", "add", "truck").assertSuccess();
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.readAgentLog("head")).contains("this office does not know"));
      cluster.execute("depot-1", "INSERT INTO item VALUES (1)");

      cluster.upgradeAllOffices();

      runAndWait(cluster, "table", "remove", "truck", "--discard-late-changes");
      cluster.execute("depot-1", "ALTER TABLE truck ALTER plate TYPE varchar(10)");
      runAndWait(cluster, "table", "add", "truck");
      assertThat(cluster.queryStrings("head", "SELECT id FROM item UNION SELECT id FROM truck"))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  private static void runAndWait(TestCluster cluster, String... arguments) throws IOException {
    cluster.runCommand(arguments).assertSuccess();
    cluster.runCommand("wait").assertSuccess();
  }
}
