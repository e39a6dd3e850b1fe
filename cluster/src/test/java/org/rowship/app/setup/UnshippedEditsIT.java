package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The operator's checks name saved edits that the rest of the network lacks. */
final class UnshippedEditsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY, note text)")
          .withSeed("INSERT INTO item VALUES (0)");

  @Test
  void hubRefusesUninstallUntilItsParentHasItsOwnAndRelayedEdits() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.cutLink("hub-1");
    cluster.execute("hub-1", "INSERT INTO item VALUES (1)");
    cluster.execute("depot-1", "INSERT INTO item VALUES (2), (3)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item WHERE id IN (1, 2, 3)", 3);
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item WHERE id = 1", 1);
    checkUninstall("hub-1").assertFailure("has 3 unshipped edits");

    try (Connection blocker = cluster.connect("hub-1")) {
      Sql.execute(blocker, "BEGIN; SELECT FROM item WHERE id = 0 FOR UPDATE");
      cluster.execute("depot-1", "UPDATE item SET note = 'only in the log' WHERE id = 0");
      Waits.waitUntilAsserted(() -> checkUninstall("hub-1").assertFailure("has 4 unshipped edits"));
    }

    cluster.healLink("hub-1");
    cluster.runCommand("wait").assertSuccess();
    Waits.waitUntilAsserted(() -> checkUninstall("hub-1").assertSuccess());
  }

  @Test
  void eachCheckNamesRowsThatAreSetAside() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    // This is how a recovery sets a row aside.
    cluster.executeAsAdmin(
        "depot-1",
        """
        INSERT INTO rowship.adopted_row (origin, edited_at, token_holder, table_id, shape_id, key)
        VALUES (rowship.get_origin() + 1, now(), 0, 0, 0, '')
        """);
    try {
      cluster.runCommand("wait").assertFailure("depot-1: its rows are set aside");
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("depot-1: its rows are set aside"));
      cluster.runCommand("wait", "--allow-unadopted").assertSuccess();
      assertThat(cluster.runCommand("doctor", "--office", "depot-1").stdout())
          .contains("rowship office adopt");
      checkUninstall("depot-1").assertFailure("rows that are set aside");
    } finally {
      cluster.executeAsAdmin("depot-1", "DELETE FROM rowship.adopted_row");
    }
    cluster.runCommand("wait").assertSuccess();
    Waits.waitUntilAsserted(() -> cluster.runCommand("status").assertSuccess());
  }

  private static CommandResult checkUninstall(String office) throws Exception {
    return cluster.runCommand("uninstall", "--dry-run", "--office", office);
  }
}
