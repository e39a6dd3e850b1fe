package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;

/** Tables that the planner believes to be empty grow within one applied transaction. */
class StalePlanIT {
  private static final int ROW_COUNT = 50_000;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}\nscan: {}\nbatch_first: {}\nbatch_middle: {}\nbatch_last: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE scan (id int PRIMARY KEY, name text);
              CREATE TABLE batch_first (id int, batch text, name text, PRIMARY KEY (batch, id)); CREATE INDEX ON batch_first (batch);
              CREATE TABLE batch_middle (id int, batch text, name text, gate int DEFAULT 0, PRIMARY KEY (id, batch, gate)); CREATE INDEX ON batch_middle (batch);
              CREATE TABLE batch_last (id int, batch text, name text, PRIMARY KEY (id, batch)); CREATE INDEX ON batch_last (batch)
              """)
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

  /** The statistics say that no two rows share a batch. */
  @ParameterizedTest
  @ValueSource(strings = {"batch_first", "batch_middle", "batch_last"})
  void probesThePrimaryKeyBesideAnIndexOnPartOfIt(String table) throws Exception {
    cluster.execute(
        "depot", "INSERT INTO %s SELECT n, n FROM generate_series(1, 5000) n".formatted(table));
    cluster.waitUntilConverged();
    cluster.executeAsAdmin("head", "ANALYZE " + table);
    cluster.execute(
        "depot", "INSERT INTO %s SELECT -n, 'new' FROM generate_series(1, 500) n".formatted(table));
    cluster.waitUntilConverged();

    cluster.execute("depot", "UPDATE %s SET name = 'updated' WHERE id < 0".formatted(table));
    cluster.waitUntilValue("head", "SELECT count(name) FROM " + table, 500);
    cluster.waitUntilValue(
        "head",
        "SELECT n_tup_upd >= 500 FROM pg_stat_user_tables WHERE relname = '%s'".formatted(table),
        "t");

    assertThat(
            cluster.queryLong(
                "head",
                "SELECT idx_tup_read FROM pg_stat_user_indexes WHERE indexrelname = ?",
                table + "_batch_idx"))
        .isLessThan(10_000);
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
