package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A depot starts offline with a pending {@code table add}, which it may have run before. */
final class RepeatedTableAddIT {
  private static final String PENDING_COUNT =
      "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE customer (id int PRIMARY KEY, name text);
          CREATE TABLE carrier (id int PRIMARY KEY, name text);
          CREATE TABLE invoice (id int PRIMARY KEY, name text);
          """);

  private final Backups backups = new Backups(cluster, "depot");

  @Test
  void setsAsideRowsThatWerePublishedAfterTheBackup() throws Exception {
    cluster.execute("depot", "INSERT INTO customer VALUES (1, 'in backup'), (2, 'deleted')");
    stopAgentWithPendingAdd("customer");
    Path backup = backups.createBaseBackup();
    cluster.execute(
        "depot", "UPDATE customer SET name = 'current'; DELETE FROM customer WHERE id = 2");
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();

    restoreOffline(backup);
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT name FROM customer"))
          .containsExactly("current");
    }
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM rowship.adopted_row")).isEqualTo(2);
    cluster.executeAsAdmin("depot", "DELETE FROM rowship.adopted_row");
  }

  @Test
  void publishesRowsIfTheLaterChangesLackTheMigration() throws Exception {
    cluster.execute("depot", "INSERT INTO carrier VALUES (1, 'unpublished')");
    stopAgentWithPendingAdd("carrier");
    Path backup = backups.createBaseBackup();
    try (Connection blocker = cluster.connect("depot")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE carrier IN ACCESS SHARE MODE");
      cluster.execute("depot", "INSERT INTO item VALUES (1)");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 1);
      cluster.kill("depot", ProcessKind.AGENT);
    }

    restoreOffline(backup);
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    assertThat(cluster.queryStrings("head", "SELECT name FROM carrier"))
        .containsExactly("unpublished");
  }

  @Test
  void addsAnEmptyTableOffline() throws Exception {
    stopAgentWithPendingAdd("invoice");
    restoreOffline(backups.createBaseBackup());
    assertThat(cluster.queryStrings("depot", "TABLE rowship.pending_publication")).isEmpty();
  }

  private static void stopAgentWithPendingAdd(String table) throws Exception {
    try (Connection blocker = cluster.connect("depot")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE " + table + " IN ACCESS SHARE MODE");
      cluster.runCommand("table", "add", table, "--assume-current").assertSuccess();
      cluster.waitUntilValue("depot", PENDING_COUNT, 1);
      cluster.kill("depot", ProcessKind.AGENT);
    }
  }

  /** Returns once the migration has run, which needs no neighbor. */
  private void restoreOffline(Path backup) throws Exception {
    cluster.cutLink("depot");
    backups.restoreBaseBackup(backup);
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilValue("depot", PENDING_COUNT, 0);
  }
}
