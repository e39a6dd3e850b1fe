package org.rowship.operations.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.operations.conflict.ConflictRetention;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * Losers that are not merged, and the expiry of those that are. The last test retires the depot.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MergeExclusionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "item: {}\njob: {}",
              """
      CREATE TABLE item (id int PRIMARY KEY, stage int);
      CREATE FUNCTION rowship_merge(winner item, loser item) RETURNS TABLE (stage int) STABLE LANGUAGE sql
        AS 'SELECT greatest(winner.stage, loser.stage)';
      CREATE TABLE job (id int PRIMARY KEY, stage int);
      CREATE FUNCTION rowship_merge(winner job, loser job) RETURNS job STABLE LANGUAGE sql AS 'SELECT loser'
      """)
          .withSeed("INSERT INTO item VALUES (1, 0), (2, 0)");

  @Test
  @Order(1)
  void refusesAFunctionThatReturnsTheWholeRow() throws Exception {
    editConcurrently(cluster, "INSERT INTO job VALUES (1, 1)", "INSERT INTO job VALUES (1, 2)");
    assertThat(
            cluster.queryString(
                "head", "SELECT merge_error FROM rowship.conflict WHERE table_name = 'job'"))
        .contains("RETURNS TABLE");
  }

  @Test
  @Order(2)
  void deletesReplacedRowsEverywhereAfterTheirRetention() throws Exception {
    editConcurrently(
        cluster,
        "UPDATE item SET stage = 2 WHERE id = 1",
        "UPDATE item SET stage = 1 WHERE id = 1");
    String countRows = "SELECT count(*) FROM rowship.replaced_row";
    try (Connection head = cluster.connectAsAdmin("head");
        Connection depot = cluster.connectAsAdmin("depot")) {
      // The merge replicates the replaced winner and the conflict's entry.
      for (int expectedCount : List.of(2, 0)) {
        ConflictRetention.deleteResolvedConflicts(head);
        cluster.waitUntilConverged();
        assertThat(Sql.query(depot, countRows, row -> row.getInt(1)))
            .containsExactly(expectedCount);
        Sql.execute(
            head, "UPDATE rowship.replaced_row SET resolved_at = now() - interval '10 years'");
      }
    }
  }

  @Test
  @Order(3)
  void leavesTheLateChangeOfARetiredOfficeOpen() throws Exception {
    cluster.cutLink("depot");
    cluster.runCommand("office", "retire", "depot").assertSuccess();
    // A change is late only on a link that the agent has opened after reading the retirement.
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start("head", ProcessKind.AGENT);
    cluster.execute("depot", "UPDATE item SET stage = 9 WHERE id = 2");
    cluster.healLink("depot");
    String selectState =
        "SELECT state FROM rowship.conflict WHERE table_name = 'item' AND row_key -> 'id' = '2'";
    cluster.waitUntilValue("head", selectState, "open");
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryString("head", selectState)).isEqualTo("open");
    assertThat(cluster.queryLong("head", "SELECT stage FROM item WHERE id = 2")).isZero();
  }
}
