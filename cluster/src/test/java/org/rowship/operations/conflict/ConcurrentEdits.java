package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.rowship.testing.TestCluster;

/** Creates conflicts between the two offices of {@link #OFFICES}. */
public final class ConcurrentEdits {
  public static final String OFFICES = "head: {id: 1}\ndepot: {id: 2, parent: head}";

  private ConcurrentEdits() {}

  /** With equal numbers of edits, {@code headSql} wins, because it runs later. */
  public static void editConcurrently(TestCluster cluster, String depotSql, String headSql)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", depotSql);
    cluster.execute("head", headSql);
    cluster.healLink("depot");
    cluster.waitUntilConverged();
  }

  public static void assertEverywhere(TestCluster cluster, String query, String... expected)
      throws SQLException {
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, query))
          .as("%s at %s", query, office)
          .containsExactly(expected);
    }
  }

  public static void assertRefused(
      TestCluster cluster, String office, String sql, String state, String message) {
    assertThatThrownBy(() -> cluster.execute(office, sql))
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }
}
