package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** Migrations between release 0.3.0 and this one, during a rolling upgrade. */
final class MigrationUpgradeIT {
  @Test
  void eachReleaseRunsTheMigrationsOfTheOther() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            "head: {id: 1}\nupgraded: {id: 2, parent: head}\nreleased: {id: 3, parent: head}",
            "scan: {}",
            """
            CREATE TABLE scan (id int PRIMARY KEY, code text) PARTITION BY LIST (id);
            CREATE TABLE scan_default PARTITION OF scan DEFAULT;
            CREATE TABLE note (id int); CREATE TABLE job (command text); CREATE TABLE report (id int)""")) {
      cluster.startReleased(ReleasedVersion.FORMAT_3);
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.kill("upgraded", ProcessKind.AGENT);
      cluster.execute("upgraded", "INSERT INTO scan VALUES (1)");
      cluster.execute(
          "upgraded", "INSERT INTO job VALUES ('INSERT INTO report SELECT id FROM scan')");
      Path file =
          Files.writeString(
              cluster.getDirectory().resolve("released.sql"),
              """
              DO 'BEGIN CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1); INSERT INTO note VALUES (1); END';
              PREPARE add_note AS INSERT INTO note VALUES (2); EXECUTE add_note;
              DELETE FROM report;
              DO 'DECLARE query text; BEGIN CREATE TABLE extra (); FOR query IN TABLE job LOOP EXECUTE query; END LOOP; END'""");
      cluster.runReleasedCommand("schema", "apply", file.toString()).assertSuccess();

      cluster.upgradeOffice("upgraded");
      cluster.upgradeOffice("head");
      cluster.waitUntilConverged();
      // The block has run while the row was being moved to its new partition.
      assertThat(cluster.queryStrings("upgraded", "TABLE report")).containsExactly("1");
      assertThatThrownBy(
              () ->
                  cluster.execute(
                      "upgraded", "ALTER TABLE scan ALTER code TYPE text COLLATE \"C\""))
          .hasMessageContaining("would change the collations");
      cluster
          .applyMigration("DO 'BEGIN CREATE UNIQUE INDEX ON scan (code, id); END'")
          .assertSuccess();

      cluster.waitUntilConverged();
      for (String office : cluster.getOfficeNames()) {
        assertThat(cluster.queryStrings(office, "TABLE note")).containsExactly("1", "2");
        assertThat(cluster.queryStrings(office, "SELECT id FROM scan_1")).containsExactly("1");
        assertThat(cluster.queryString(office, "SELECT to_regclass('scan_code_id_idx')"))
            .isNotNull();
      }
    }
  }
}
