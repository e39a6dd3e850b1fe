package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** Tables that the planner believes to be empty grow within one applied transaction. */
class StalePlanIT {
  private static final int ROW_COUNT = 50_000;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}\nscan: {}",
              "CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE scan (id int PRIMARY KEY, name text)")
          .withSeed(
              "INSERT INTO item SELECT i, 'seed' FROM generate_series(1, " + ROW_COUNT + ") i")
          .withPostgresSetting("autovacuum", "off");

  /** A plan that scans a side table for each change takes far longer than the wait's timeout. */
  @Test
  void appliesConflictsAndTombstonesAfterAnalyzeOfEmptySideTables() throws Exception {
    cluster.executeAsAdmin("head", "VACUUM ANALYZE");
    cluster.cutLink("depot");
    cluster.execute(
        "depot",
        "BEGIN; UPDATE item SET name = 'first'; DELETE FROM item; INSERT INTO item SELECT i, 'again' FROM generate_series(1, %d) i; COMMIT"
            .formatted(ROW_COUNT));
    cluster.execute("head", "UPDATE item SET name = 'head'");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict_entry WHERE is_head"))
        .isEqualTo(ROW_COUNT);
    assertThat(cluster.queryStrings("head", "SELECT DISTINCT name FROM item"))
        .containsExactly("again");
  }

  @Test
  void appliesInsertsAndUpdatesAfterAnalyzeOfEmptyTable() throws Exception {
    cluster.execute("head", "INSERT INTO scan VALUES (0); DELETE FROM scan");
    cluster.executeAsAdmin("head", "VACUUM (ANALYZE, TRUNCATE false) scan");
    cluster.execute(
        "depot",
        "BEGIN; INSERT INTO scan SELECT generate_series(1, %d); UPDATE scan SET name = 'updated'; DELETE FROM scan WHERE id > 1; COMMIT"
            .formatted(2 * ROW_COUNT));
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT name FROM scan")).containsExactly("updated");
  }
}
