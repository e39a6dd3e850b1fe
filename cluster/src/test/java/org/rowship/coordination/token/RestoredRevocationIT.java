package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.coordination.token.TokenClient.formatKeys;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The head office gets a revocation from a neighbor, so it has no record of the revoked row. */
class RestoredRevocationIT {
  private static final String READ_VALUES =
      "SELECT string_agg(id || '=' || value, ' ' ORDER BY id) FROM rate";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN + "branch: {id: 4, parent: head}",
              "rate: {token: true}",
              "CREATE TABLE rate (id int PRIMARY KEY, value int DEFAULT 0)")
          .withSeed("INSERT INTO rate SELECT generate_series(1, 3)");

  private final TokenClient head = new TokenClient(cluster, "head");

  @Test
  void editsThatAnUnreachableHubHadAreRestoredUnlessTheRowWasEditedSince() throws Exception {
    new TokenClient(cluster, "depot-1").acquire("rate", formatKeys(1, 2, 3));
    cluster.waitUntilConverged();
    Backups backups = new Backups(cluster, "head");
    Path backup = backups.createBaseBackup();
    cluster.kill("head", ProcessKind.AGENT);
    cluster.kill("branch", ProcessKind.AGENT);
    cluster.execute("depot-1", "UPDATE rate SET value = 50");
    cluster.execute("depot-1", "UPDATE rate SET value = 100; DELETE FROM rate WHERE id = 3");
    cluster.waitUntilValue("hub-1", READ_VALUES, "1=100 2=100");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.kill("depot-1", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.AGENT);
    cluster.start("branch", ProcessKind.AGENT);
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    head.acquire("rate", formatKeys(1, 2, 3));
    head.execute("UPDATE rate SET value = 7 WHERE id = 2");
    cluster.waitUntilValue("branch", READ_VALUES, "1=0 2=7 3=0");

    backups.restoreBaseBackup(backup);
    cluster.start("head", ProcessKind.BOTH);
    cluster.waitUntilValue("head", READ_VALUES, "1=0 2=7 3=0");
    cluster.start("hub-1", ProcessKind.AGENT);

    cluster.waitUntilValue("branch", READ_VALUES, "1=100 2=7");
    Waits.waitUntilAsserted(
        () ->
            assertThat(
                    cluster.queryStrings(
                        "head",
                        "SELECT losing_row ->> 'value' FROM rowship.conflict WHERE state = 'open' AND row_key ->> 'id' = '2'"))
                .containsExactly("100"));
    // A call returns only after the restorations of its rows.
    new TokenClient(cluster, "hub-1").acquire("rate", formatKeys(2));
    head.acquire("rate", formatKeys(2));
    assertThat(cluster.queryString("head", READ_VALUES)).isEqualTo("1=100 2=7");
  }
}
