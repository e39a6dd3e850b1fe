package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** Release 0.2.0 has recorded neither checksums nor the columns that its migrations discarded. */
class UnrecordedStateIT {
  private static final String OFFICES = "head: {id: 1}\ndepot: {id: 2, parent: head}";
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, name text, weight numeric, label text, photo bytea);
      CREATE TABLE note (code text PRIMARY KEY, body text, amount int)
      """;

  private static TestCluster startCluster() throws Exception {
    TestCluster cluster =
        new TestCluster(OFFICES, "item: {}\nnote: {}", SCHEMA)
            .withSeed("INSERT INTO note VALUES ('deleted')")
            .startReleased(ReleasedVersion.FORMAT_2);
    cluster.kill("depot", ProcessKind.AGENT);
    return cluster;
  }

  @Test
  void entryThatIsDamagedAfterTheUpgradeIsNotSent() throws Exception {
    String offset = "position('unsent'::bytea IN encoded)";
    try (TestCluster cluster = startCluster()) {
      cluster.execute(
          "head",
          "INSERT INTO item (id, name) SELECT n, md5(n::text) || md5(n || 'x') FROM generate_series(2, 30000) n");
      cluster.waitUntilValue("head", "SELECT count(parcel_id) > 0 FROM rowship.segment", "t");
      cluster.execute("head", "INSERT INTO item VALUES (1, 'unsent')");
      cluster.waitUntilValue(
          "head", "SELECT count(*) FROM rowship.segment WHERE " + offset + " > 0", 1);
      cluster.upgradeOffice("head");
      cluster.kill("head", ProcessKind.AGENT);
      assertThat(
              cluster.queryString(
                  "head", "SELECT bool_and(checksum IS NOT NULL) FROM rowship.part"))
          .isEqualTo("t");
      cluster.executeAsAdmin(
          "head",
          "UPDATE rowship.segment SET encoded = set_byte(encoded, %1$s, get_byte(encoded, %1$s) # 1) WHERE %1$s > 0"
              .formatted(offset));

      cluster.upgradeAllOffices();
      cluster.waitUntilConverged();

      assertThat(cluster.queryString("depot", "SELECT name FROM item WHERE id = 1"))
          .isEqualTo("unsent");
      assertThat(cluster.readAgentLog("head")).contains("removed 1 damaged");
    }
  }

  @Test
  void keepsTheLateValuesOfARetiredOffice() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.execute(
          "depot",
          """
          INSERT INTO note VALUES ('late', 'héllo', 7); DELETE FROM note WHERE code = 'deleted';
          INSERT INTO item VALUES (1, 'kept', 1.5, 'dropped', '\\x00ff')
          """);
      Path script =
          Files.writeString(
              cluster.getDirectory().resolve("drop.sql"),
              "ALTER TABLE item DROP weight, DROP label, DROP photo");
      cluster
          .runReleasedCommand("schema", "apply", script.toString(), "--assume-current")
          .assertSuccess();
      cluster
          .runReleasedCommand("table", "remove", "note", "--allow-offline", "--assume-current")
          .assertSuccess();
      cluster.runReleasedCommand("office", "retire", "depot").assertSuccess();

      cluster.upgradeOffice("head");
      cluster.start("depot", ProcessKind.AGENT);

      cluster.waitUntilValue("head", "SELECT name FROM item", "kept");
      assertThat(
              cluster.queryStrings(
                  "head",
                  "SELECT concat_ws(' ', migration, table_name, office, row_key, row_values) FROM rowship.discarded_value"))
          .containsExactlyInAnyOrder(
              "1 public.item depot {\"id\": 1} {\"label\": \"dropped\", \"photo\": \"\\\\x00ff\", \"weight\": 1.5}",
              "2 public.note depot {\"key_1\": \"deleted\"} null",
              "2 public.note depot {\"key_1\": \"late\"} {\"key_1\": \"late\", \"column_1\": 7, \"column_2\": \"héllo\"}");
    }
  }
}
