package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.Comparisons.findDifferences;
import static org.rowship.testing.ServerStatistics.readHeadCounter;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Tables that the planner believes to be empty grow within one applied transaction. */
class StalePlanIT {
  private static final int ROW_COUNT = 50_000;
  private static final String BATCH_INDEXES =
      "FROM pg_stat_user_indexes WHERE indexrelname LIKE 'batch%batch_idx'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}\nscan: {}\nbatch_first: {}\nbatch_middle: {}\nbatch_last: {}\nbatch_token: {token: true}\nbatch_tree: {}\nwide_key: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE scan (id int PRIMARY KEY, name text);
              CREATE TABLE batch_first (id int, batch text, name text, PRIMARY KEY (batch, id)); CREATE INDEX ON batch_first (batch);
              CREATE TABLE batch_middle (id int, batch text, name text, gate int DEFAULT 0, PRIMARY KEY (id, batch, gate)); CREATE INDEX ON batch_middle (batch);
              CREATE TABLE batch_last (id int, batch text, name text, PRIMARY KEY (id, batch)); CREATE INDEX ON batch_last (batch);
              CREATE TABLE wide_key (id int, batch text, gate int, name text, PRIMARY KEY (id, batch, gate));
              CREATE INDEX ON wide_key (batch, gate); CREATE INDEX ON wide_key (id, gate);
              CREATE TABLE batch_token (LIKE batch_last INCLUDING INDEXES);
              CREATE TABLE batch_tree (LIKE batch_last INCLUDING INDEXES, code int UNIQUE, parent_code int REFERENCES batch_tree (code))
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
  @Test
  void probesThePrimaryKeyBesideAnIndexOnPartOfIt() throws Exception {
    stopAntiEntropy();
    executeForBatchTables("head", "INSERT INTO %s SELECT n, n FROM generate_series(1, 5000) n");
    executeForBatchTables("head", "ANALYZE %s");
    executeForBatchTables("head", "INSERT INTO %s SELECT -n, 'new' FROM generate_series(1, 500) n");
    for (String table : new String[] {"batch_first", "batch_middle", "batch_last"}) {
      cluster.execute(
          "depot",
          "INSERT INTO " + table + " SELECT n, 'applied' FROM generate_series(5001, 5500) n");
    }
    cluster.waitUntilConverged();

    String acquireTokens = "CALL rowship.acquire_table_tokens('batch_token', 'id < 0', '2 min')";
    cluster.execute("depot", acquireTokens);
    executeForBatchTables("depot", "UPDATE %s SET name = 'updated' WHERE id < 0");
    cluster.execute("head", acquireTokens);
    cluster.waitUntilConverged();
    try (Connection holder = cluster.connect("depot")) {
      // A comparison looks up each key whose change is in transit.
      Sql.execute(holder, "BEGIN; SELECT FROM batch_first WHERE id = -1 FOR UPDATE");
      executeForBatchTables("head", "UPDATE %s SET name = 'in transit' WHERE id < 0");
      assertThat(findDifferences(cluster)).isEmpty();
    }

    long entryCount = readHeadCounter(cluster, "SELECT sum(idx_tup_read) " + BATCH_INDEXES);
    assertThat(entryCount)
        .as("%s", cluster.queryStrings("head", "SELECT (relname, idx_tup_read) " + BATCH_INDEXES))
        .isLessThan(10_000);
  }

  /** The statistics say that any two of the three key columns identify a row. */
  @Test
  void probesThePrimaryKeyBesideIndexesOnSeveralOfItsColumns() throws Exception {
    stopAntiEntropy();
    cluster.execute(
        "head",
        "INSERT INTO wide_key SELECT n, n, n FROM generate_series(1, 5000) n; ANALYZE wide_key");
    cluster.execute(
        "head", "INSERT INTO wide_key SELECT -n, 'new', 0 FROM generate_series(1, 500) n");
    cluster.execute("head", "INSERT INTO wide_key SELECT 0, n, 0 FROM generate_series(1, 500) n");
    cluster.waitUntilConverged();
    cluster.execute("depot", "UPDATE wide_key SET name = 'updated' WHERE gate = 0");
    cluster.waitUntilConverged();
    cluster.execute("depot", "DELETE FROM wide_key WHERE gate = 0");

    assertThat(
            readHeadCounter(
                cluster,
                "SELECT sum(idx_tup_read) FROM pg_stat_user_indexes WHERE relname = 'wide_key' AND indexrelname <> 'wide_key_pkey'"))
        .isLessThan(10_000);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM wide_key")).isEqualTo(5000);
  }

  /** Anti-entropy's range scans may use an index on part of a key, at any time. */
  private static void stopAntiEntropy() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET run_interval = NULL");
      cluster.kill(office, ProcessKind.AGENT);
    }
    cluster.getCluster().startAll();
  }

  private static void executeForBatchTables(String office, String format) throws SQLException {
    cluster.execute(
        office,
        Stream.of("batch_first", "batch_middle", "batch_last", "batch_token", "batch_tree")
            .map(format::formatted)
            .collect(Collectors.joining("; ")));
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
