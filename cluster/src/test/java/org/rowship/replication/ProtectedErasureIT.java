package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.conflict.ConflictRetention;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A protected row's resolved loser keeps only its stamp. */
class ProtectedErasureIT {
  private static final String SECRET_COUNT =
      "SELECT count(*) FROM rowship.conflict_entry e WHERE e::text ~ ('secret|' || encode('secret', 'hex'))";

  @Test
  void expiredLoserLosesItsValuesAndStillLosesInAFirstCopy() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: head}",
                "rate: {token: true}",
                "CREATE TABLE rate (id int PRIMARY KEY, note text NOT NULL)")
            .withSeed("INSERT INTO rate VALUES (1, 'seed')")
            .start()) {
      String acquisition = "CALL rowship.acquire_token('rate', '{\"id\": 1}', '100s')";
      cluster.execute("depot", acquisition);
      cluster.waitUntilConverged();
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.execute("depot", "UPDATE rate SET note = 'secret'");
      cluster.runCommand("office", "retire", "depot").assertSuccess();
      cluster.execute("head", acquisition);
      cluster.execute("head", "UPDATE rate SET note = 'winner'");
      // The command can wait in vain for a retired office.
      cluster.runCommand("cluster", "start", "depot");
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM rowship.conflict WHERE losing_row ->> 'note' = 'secret'",
          1);
      cluster.execute(
          "head", "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict");
      cluster.runCommand("wait").assertSuccess();

      try (Connection head = cluster.connectAsAdmin("head")) {
        assertThat(Sql.queryLong(head, SECRET_COUNT)).isOne();
        Sql.execute(head, "UPDATE rowship.retention SET resolved_conflict_age = '0'");
        ConflictRetention.deleteResolvedConflicts(head);
      }

      cluster.waitUntilValue(
          "head", "SELECT count(*) FROM rowship.conflict c WHERE c::text ~ 'secret'", 0);
      try (Connection head = cluster.connectAsAdmin("head")) {
        assertThat(Sql.queryLong(head, SECRET_COUNT)).isZero();
      }
      cluster.runCommand("verify").assertSuccess();
      cluster.deleteDisk("hub");
      cluster.start("hub", ProcessKind.BOTH);
      cluster.runCommand("wait").assertSuccess();
      assertThat(cluster.queryStrings("hub", "SELECT note FROM rate")).containsExactly("winner");
      assertThat(cluster.queryStrings("hub", "SELECT state FROM rowship.conflict"))
          .containsOnly("resolved");
    }
  }
}
