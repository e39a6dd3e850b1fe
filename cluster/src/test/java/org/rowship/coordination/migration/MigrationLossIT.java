package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Migrations over a bad link, and with the loss of the head office's disk. */
final class MigrationLossIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nhub-1: {id: 2, parent: head}\n",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY, padding text)");

  @Test
  void recoversALostMigrationWhileAnOfficeIsInvited() throws Exception {
    String invitation = cluster.getDirectory().resolve("_invitation").toString();
    cluster
        .runCommand(
            "office", "invite", "depot-1", "--id=3", "--parent=hub-1", "--output=" + invitation)
        .assertSuccess();
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.office", 3);
    // Without the reply to the first offer, the head office sends no second one.
    cluster.getCluster().cutLink("hub-1", LinkConditions.Direction.UP);
    applyMigration("ALTER TABLE item ADD first_column int");
    applyMigration("ALTER TABLE item ADD second_column int");
    cluster.execute("head", "INSERT INTO item (id, second_column) VALUES (-1, 2)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item WHERE id = -1", 1);
    cluster.healLink("hub-1");
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    cluster.waitUntilConverged();
  }

  /** The changes' copy of the migration is not used while the channel is empty. */
  @Test
  void sendsOffersOverALinkWithALongRoundTrip() throws Exception {
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "head",
        """
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER a_skip_copy BEFORE INSERT ON rowship.discarded_entry FOR EACH ROW EXECUTE FUNCTION skip_row()""");
    cluster.slowLink("hub-1", 1600, 0);
    for (int index = 0; index < 3; index++) {
      applyMigration("ALTER TABLE item ADD slow_%d int".formatted(index));
    }
    cluster.executeAsAdmin("head", "DROP FUNCTION skip_row CASCADE");
    cluster.execute("head", "INSERT INTO item (id, slow_2) VALUES (-2, 2)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item WHERE id = -2", 1);
  }

  @Test
  void runsAMigrationWhoseEarlierChangesAreDestroyed() throws Exception {
    cluster.waitUntilConverged();
    cluster.slowLink("hub-1", 0, 1);
    cluster.execute(
        "head",
        "INSERT INTO item SELECT n, (SELECT string_agg(md5(n || ' ' || m), '') FROM generate_series(1, 60) m) FROM generate_series(1, 20000) n");
    applyMigration("ALTER TABLE item ADD priority int, ADD CHECK (id <> 0)");
    cluster.waitUntilValue(
        "hub-1", "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL", 1);
    cluster.deleteDisk("head");
    cluster.healLink("hub-1");
    cluster.start("head", ProcessKind.BOTH);
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.queryLong("hub-1", "SELECT count(priority) FROM item")).isZero());
    assertThat(cluster.queryLong("hub-1", "SELECT count(*) FROM item WHERE id > 0")).isZero();
    cluster.waitUntilConverged();
  }

  private static void applyMigration(String script) throws IOException {
    cluster.applyMigration(script, "--allow-constraints", "--assume-current").assertSuccess();
  }
}
