package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Migrations convert a conflict that an office has only as another office's replicated copy. */
final class PublishedConflictIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "rate: {}",
          "CREATE TABLE rate (id int PRIMARY KEY, code text UNIQUE, price float8, note text)");

  @Test
  void showsAndKeepsTheLoserInTheCurrentColumns() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "INSERT INTO rate VALUES (2, 'A', 5); UPDATE rate SET price = 6");
    cluster.execute("depot", "INSERT INTO rate VALUES (1, 'A', 120, 'old')");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    cluster.waitUntilValue("depot", "SELECT min(state) FROM rowship.conflict", "open");
    cluster.execute("depot", "INSERT INTO rate VALUES (1, 'B', 7); DELETE FROM rate WHERE id = 2");
    cluster.waitUntilConverged();
    applyMigration("ALTER TABLE rate RENAME price TO euros; ALTER TABLE rate ADD price int");
    // The rebuilt office never sees the collision.
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    applyMigration("ALTER TABLE rate DROP note; ALTER TABLE rate ADD note text[] DEFAULT '{new}'");

    String query = "SELECT losing_row FROM rowship.conflict";
    assertThat(cluster.queryStrings("depot", query)).isEqualTo(cluster.queryStrings("head", query));
    cluster.execute("depot", "UPDATE rate SET price = 1, note = NULL");
    cluster.execute(
        "depot", "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict");
    assertThat(cluster.queryStrings("depot", "SELECT (code, euros, price, note)::text FROM rate"))
        .containsExactly("(A,120,,{new})");
  }

  private static void applyMigration(String script) throws Exception {
    cluster.applyMigration(script, "--assume-current").assertSuccess();
    cluster.waitUntilConverged();
  }
}
