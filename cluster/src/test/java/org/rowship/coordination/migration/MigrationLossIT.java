package org.rowship.coordination.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Segment;
import org.rowship.platform.database.Sql;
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
    cluster.waitUntilConverged();
    String invitation = cluster.getDirectory().resolve("_invitation").toString();
    cluster
        .runCommand(
            "office", "invite", "depot-1", "--id=3", "--parent=hub-1", "--output=" + invitation)
        .assertSuccess();
    try (Connection lockHolder = cluster.connectAsAdmin("hub-1")) {
      cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.office", 3);
      // While hub-1 cannot store the first migration, the head office does not offer the second.
      Sql.execute(lockHolder, "BEGIN; LOCK rowship.migration IN SHARE MODE");
      applyMigration("ALTER TABLE item ADD first_column int");
      applyMigration("ALTER TABLE item ADD second_column int");
      cluster.execute(
          "head", "INSERT INTO item (id, padding, second_column) VALUES (-1, 'last change', 2)");
      waitUntilLogged("hub-1", "last change");
      cluster.kill("head", ProcessKind.AGENT);
      Sql.execute(lockHolder, "ROLLBACK");
      cluster.waitUntilValue("hub-1", "SELECT second_column FROM item WHERE id = -1", 2);
    } finally {
      // An invited office would keep the other tests from converging.
      cluster.start("head", ProcessKind.AGENT);
      cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    }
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

  /** Waits until the log of {@code office} has a change whose row contains {@code value}. */
  private static void waitUntilLogged(String office, String value) throws SQLException {
    try (Connection connection = cluster.connectAsAdmin(office)) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      Sql.query(
                          connection,
                          "SELECT encoded FROM rowship.segment",
                          row -> Segment.decode(new Decoder(row.getBytes(1)))))
                  .flatMap(Segment::decodeBlock)
                  .map(Change::values)
                  .anyMatch(
                      image -> image != null && new String(image, ISO_8859_1).contains(value)));
    }
  }

  private static void applyMigration(String script) throws IOException {
    cluster.applyMigration(script, "--allow-constraints", "--assume-current").assertSuccess();
  }
}
