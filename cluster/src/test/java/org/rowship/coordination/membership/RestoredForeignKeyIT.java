package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** The agent adds the foreign keys that {@code pg_restore} has omitted because of orphans. */
class RestoredForeignKeyIT {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY);
      CREATE TABLE shipment (id int PRIMARY KEY, item_id int CONSTRAINT "it's {a} key?" REFERENCES item ON DELETE CASCADE,
        spare_id int CONSTRAINT dropped REFERENCES item, extra_id int CONSTRAINT intact REFERENCES item)
      """;
  private static final String KEYS =
      "SELECT conname || ' ' || convalidated FROM pg_constraint WHERE conrelid = 'shipment'::regclass AND contype = 'f' ORDER BY 1";

  @Test
  void addsOnlyTheKeyThatHasAnOrphan() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}\nshipment: {}", SCHEMA)
            .withSeed("INSERT INTO item VALUES (1)")
            .start()) {
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.execute("head", "DELETE FROM item");
      cluster.execute("depot", "INSERT INTO shipment VALUES (1, 1)");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilConverged();
      cluster.waitUntilValue("depot", "SELECT count(*) FROM rowship.foreign_key", 3);
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.execute("depot", "ALTER TABLE shipment DROP CONSTRAINT dropped");
      Backups backups = new Backups(cluster, "depot");
      Path dump = backups.createDump();
      cluster.execute("head", "INSERT INTO item VALUES (1)");
      assertThatThrownBy(() -> backups.restoreDumpDespiteErrors(dump))
          .hasMessageContaining("pg_restore failed");
      assertThat(cluster.queryStrings("depot", KEYS)).containsExactly("intact true");

      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilConverged();
      assertThat(cluster.queryStrings("depot", KEYS))
          .containsExactlyInAnyOrder("intact true", "it's {a} key? false");
      assertThatThrownBy(() -> cluster.execute("depot", "INSERT INTO shipment VALUES (2, 999)"))
          .extracting("SQLState")
          .isEqualTo("23503");
      cluster.execute("depot", "DELETE FROM item");
      cluster.waitUntilValue("head", "SELECT count(*) FROM shipment", 0);
    }
  }
}
