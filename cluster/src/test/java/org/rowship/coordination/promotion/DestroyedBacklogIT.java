package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * The old head office's last changes follow a backlog that was destroyed with it and with a hub.
 */
class DestroyedBacklogIT {
  private final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nhub-1: {id: 2, parent: head}\nhub-2: {id: 3, parent: head}",
          "item: {}\nnote: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY, image text);
          CREATE TABLE note (id int PRIMARY KEY, size int);
          CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          CREATE TRIGGER ignore_row AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION ignore_row();
          ALTER TABLE item ENABLE ALWAYS TRIGGER ignore_row;
          """);

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void promotionWaitsForNeitherAReplicaTriggerNorAMigration() throws Exception {
    cluster.start();
    cluster.waitUntilValue(
        "hub-1", "SELECT count(DISTINCT office_id) FROM rowship.office_fallback", 2);
    cluster.waitUntilConverged();
    long firstCopyCount = countUnloggedChanges();
    cluster.getCluster().cutLink("hub-1", "hub-2", Direction.BOTH);
    cluster.getCluster().slowLink("hub-1", "head", 0, 0.5);
    // The link needs over 4 minutes for these 16 MB.
    for (int index = 0; index < 320; index++) {
      cluster.execute(
          "hub-2",
          "INSERT INTO item SELECT i, (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 32) j) FROM generate_series(%d, %d) i"
              .formatted(index * 100 + 1, index * 100 + 100));
    }
    cluster.waitUntilValue("head", "SELECT count(*) FROM item", 32000);
    cluster.execute("head", "UPDATE item SET image = 'edited' WHERE id = 32000");
    cluster
        .applyMigration("ALTER TABLE note ADD CHECK (size >= 0)", "--allow-constraints")
        .assertSuccess();
    cluster.execute("head", "INSERT INTO note VALUES (1, 1)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.migration", 1);
    Waits.waitUntilAsserted(() -> assertThat(countUnloggedChanges()).isEqualTo(firstCopyCount));
    cluster.kill("hub-2", ProcessKind.BOTH);
    cluster.kill("head", ProcessKind.BOTH);

    new PromotionNetwork(cluster).promote("hub-1", "--without", "hub-2").assertSuccess();

    assertThat(cluster.queryString("hub-1", "SELECT image FROM item WHERE id = 32000"))
        .isEqualTo("edited");
    cluster.waitUntilValue("hub-1", "SELECT count(applied_at) FROM rowship.migration", 1);
  }

  /** Returns how many of the head office's logged changes are not in the log of hub-1. */
  private long countUnloggedChanges() throws SQLException {
    String query = "SELECT coalesce(max(row_total), 0) FROM rowship.segment WHERE lane = 1";
    return cluster.queryLong("head", query) - cluster.queryLong("hub-1", query);
  }
}
