package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Conflicts of statements that applications commonly run. */
class ApplicationConflictIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "plain: {}\nindexed: {}\npartitioned: {}\nlabel: {}",
              """
              CREATE TABLE plain (id int, site int, note text, PRIMARY KEY (id, site));
              CREATE TABLE indexed (LIKE plain INCLUDING ALL, UNIQUE (id));
              CREATE TABLE partitioned (LIKE plain INCLUDING ALL) PARTITION BY RANGE (site);
              CREATE TABLE partitioned_low PARTITION OF partitioned FOR VALUES FROM (0) TO (3);
              CREATE TABLE partitioned_high PARTITION OF partitioned DEFAULT;
              CREATE TABLE label (name text, printed_at timestamptz, PRIMARY KEY (name, printed_at));
              """)
          .withSeed(
              """
              INSERT INTO plain SELECT generate_series(1, 6), 1;
              INSERT INTO indexed TABLE plain;
              INSERT INTO partitioned TABLE plain;
              INSERT INTO label VALUES ('a', '2027-01-01 00:00+00'), ('b', '2027-01-01 00:00+00');
              """)
          .withOtherPostgres("depot");

  @ParameterizedTest
  @ValueSource(strings = {"plain", "indexed", "partitioned"})
  void divergingKeyChangesStayOpen(String table) throws Exception {
    editConcurrently(
        cluster,
        """
        UPDATE %1$s SET site = 2 WHERE id = 1;
        UPDATE %1$s SET site = CASE WHEN id < 5 THEN id + 10 ELSE site END WHERE id > 1;
        DELETE FROM %1$s WHERE id > 4
        """
            .formatted(table),
        """
        UPDATE %1$s SET site = CASE id WHEN 3 THEN 13 ELSE 3 END WHERE id IN (1, 2, 3, 5);
        DELETE FROM %1$s WHERE id IN (4, 6)
        """
            .formatted(table));

    assertEverywhere(
        cluster,
        """
        SELECT concat_ws(' ', row_key -> 'id', state, coalesce(losing_new_key ->> 'site', '-'), coalesce(winning_new_key ->> 'site', '-'))
        FROM rowship.conflict WHERE table_name = '%s' AND row_key -> 'site' = '1' ORDER BY 1
        """
            .formatted(table),
        "1 open 2 3",
        "2 open 12 3",
        "3 resolved 13 13",
        "4 open 14 -",
        "5 open - 3",
        "6 resolved - -");
  }

  @Test
  void snapshotKeepsTheNewKeys() throws Exception {
    editConcurrently(
        cluster,
        "SET TimeZone = 'Asia/Tokyo'; UPDATE label SET name = CASE name WHEN 'a' THEN 'é \"1\"' ELSE repeat('x', 300) END",
        "UPDATE label SET name = CASE name WHEN 'a' THEN 'c' ELSE repeat('y', 300) END");
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilConverged();

    String conflicts =
        " FROM rowship.conflict WHERE table_name = 'label' AND state = 'open' ORDER BY row_key";
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', losing_new_key, winning_new_key -> 'name')" + conflicts,
        "{\"name\": \"é \\\"1\\\"\", \"printed_at\": \"2027-01-01T00:00:00+00:00\"} \"c\"",
        "{}");
    String conflictId = cluster.queryStrings("head", "SELECT conflict_id" + conflicts).get(0);
    assertThat(cluster.runCommand("conflict", "show", conflictId).assertSuccess().stdout())
        .containsPattern("\\(new key\\) +\\{\"name\": \"c\"");
  }
}
