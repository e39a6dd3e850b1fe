package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rowship.cluster.process.Parallel;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** The upgrade replaces the cascade triggers of earlier releases' fix scripts. */
class CascadeUpgradeIT {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY);
      CREATE TABLE shipment (id int PRIMARY KEY, code int UNIQUE, day int, UNIQUE (id, day));
      CREATE TABLE note (shipment_id int REFERENCES shipment ON DELETE CASCADE);
      CREATE TABLE "Dock Label" (id int, day int DEFAULT 0,
        FOREIGN KEY (id, day) REFERENCES shipment (id, day) ON UPDATE CASCADE ON DELETE SET NULL (day))
      """;

  @Test
  void upgradedOfficeReplacesTheTriggersOfAnEarlierHeadOfficesMigration() throws Exception {
    try (TestCluster cluster =
        new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}", SCHEMA)
            .startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.cutLink("depot");
      Path script = cluster.getDirectory().resolve("fix.sql");
      cluster
          .runReleasedCommand(
              "table", "add", "shipment", "--assume-current", "--fix-script", script.toString())
          .assertFailure("cascades from");
      cluster
          .runReleasedCommand("schema", "apply", script.toString(), "--assume-current")
          .assertSuccess();
      cluster.runReleasedCommand("table", "add", "shipment", "--assume-current").assertSuccess();
      cluster.execute("head", "INSERT INTO shipment VALUES (1, 1, 1), (2, 2, 2)");
      Parallel.forEach(cluster.getOfficeNames(), cluster::upgradeOffice);
      cluster.healLink("depot");
      cluster.runCommand("wait").assertSuccess();

      cluster.execute("depot", "INSERT INTO note VALUES (1), (2); ALTER TABLE note RENAME TO memo");
      cluster.execute("depot", "DELETE FROM shipment WHERE id = 1");
      assertThat(cluster.queryStrings("depot", "TABLE memo")).containsExactly("2");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FORMAT_2", "FORMAT_3"})
  void upgradedTriggersKeepTheirActionsAndSurviveEvictionsAndRenames(ReleasedVersion version)
      throws Exception {
    try (TestCluster cluster =
        new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}", SCHEMA)
            .startReleased(version)) {
      Path script = cluster.getDirectory().resolve("fix.sql");
      cluster
          .runReleasedCommand("table", "add", "shipment", "--fix-script", script.toString())
          .assertFailure("cascades from");
      Files.writeString(
          script,
          Files.readString(script).replace("COMMIT;", "ALTER TABLE note RENAME TO memo; COMMIT;"));
      cluster.runReleasedCommand("schema", "apply", script.toString()).assertSuccess();
      cluster.runReleasedCommand("table", "add", "shipment").assertSuccess();
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.upgradeAllOffices();

      cluster.applyMigration("ALTER TABLE shipment RENAME id TO number").assertSuccess();
      cluster.execute("head", "INSERT INTO shipment VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)");
      cluster.waitUntilConverged();
      cluster.cutLink("depot");
      cluster.execute(
          "depot",
          """
          INSERT INTO memo VALUES (1), (2), (3); INSERT INTO "Dock Label" VALUES (1, 1), (2, 2), (3, 3);
          UPDATE shipment SET code = 9 WHERE number = 1
          """);
      cluster.execute(
          "head",
          """
          UPDATE shipment SET day = 7 WHERE number = 2; UPDATE shipment SET code = 9 WHERE number = 2;
          DELETE FROM shipment WHERE number = 3
          """);
      cluster.healLink("depot");
      cluster.waitUntilValue("depot", "SELECT string_agg(number::text, ' ') FROM shipment", "2");

      assertThat(cluster.queryStrings("depot", "TABLE memo ORDER BY 1")).containsExactly("1", "2");
      assertThat(cluster.queryStrings("depot", "SELECT l::text FROM \"Dock Label\" l ORDER BY id"))
          .containsExactly("(1,1)", "(2,7)", "(3,)");
      assertThat(
              cluster.queryStrings(
                  "depot",
                  "SELECT concat(confupdtype, confdeltype, confdelsetcols, convalidated) FROM pg_constraint WHERE confrelid = 'shipment'::regclass ORDER BY 1"))
          .containsExactly("acf", "cn{2}f");
    }
  }
}
