package org.rowship.operations.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** An edit that several offices have published as a demoted copy is listed once. */
class DuplicateLoserIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, name text)")
          .withExpectedDamage();

  @Test
  void withdrawsCopiesWithTheSameTimeAndValues() throws Exception {
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO item VALUES (1, 'loser')");
    cluster.execute("head", "INSERT INTO item VALUES (1, 'winner')");
    cluster.healLink("depot");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict WHERE state = 'open'", 1);
    // Anti-entropy would repair the planted entries, which the depot lacks.
    cluster.kill("depot", ProcessKind.AGENT);

    // 20 and 21 arrive together, and 10 later. 30 is another edit with equal values.
    insertCopies("(20, 0), (21, 0), (30, 1)");
    insertCopies("(10, 0)");

    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT conflict_id FROM rowship.conflict WHERE conflict_id < 100 AND state = 'open' ORDER BY 1"))
        .containsExactly("20", "30");
    cluster.executeAsAdmin("head", "DELETE FROM rowship.conflict_entry WHERE version = 0");
  }

  /**
   * Each of {@code rows} has a conflict ID, and the seconds that are added to the loser's edit
   * time.
   */
  private static void insertCopies(String rows) throws Exception {
    cluster.executeAsAdmin(
        "head",
        """
        INSERT INTO rowship.conflict_entry (origin, counter, version, edited_at, token_epoch, conflict_id, token_holder, table_id, shape_id,
          is_head, is_reported, key, row_values, row_key, losing_row)
        SELECT origin, counter + id, 0, edited_at + make_interval(secs => seconds), 0, id, 0, table_id, shape_id, true, true, key, row_values, row_key, losing_row
        FROM rowship.conflict_entry, (VALUES %s) v (id, seconds) WHERE version > 0
        """
            .formatted(rows));
    cluster.waitUntilValue(
        "head", "SELECT bool_and(is_examined) FROM rowship.conflict_entry WHERE version = 0", "t");
  }
}
