package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * {@code table remove} and {@code uninstall} at an office that has rows set aside, or is restored.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RemovedTableIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY, code text UNIQUE);
          CREATE TABLE invoice (id int PRIMARY KEY, note text);
          CREATE TABLE memo (id int PRIMARY KEY, note text);
          CREATE TABLE tour (id int PRIMARY KEY, code text UNIQUE);
          CREATE TABLE dock (id int PRIMARY KEY, code text UNIQUE);
          CREATE TABLE gate (id int PRIMARY KEY);
          """);

  private static List<String> readDiscardedNotes(String table) throws SQLException {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      return Sql.queryStrings(
          admin,
          "SELECT row_values ->> 'note' FROM rowship.discarded_value WHERE table_name = ?",
          "public." + table);
    }
  }

  /**
   * The depot's rows of {@code table} are set aside, and the head office's script has changed them.
   */
  private static void restoreToBeforeAddition(String table, String... headScripts)
      throws Exception {
    Backups backups = new Backups(cluster, "depot");
    Path backup = backups.createBaseBackup();
    cluster.runCommand("table", "add", table).assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    for (String script : headScripts) {
      cluster.execute("head", script);
    }
    cluster.waitUntilConverged();
    backups.restoreBaseBackup(backup);
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilValue("depot", "SELECT count(*) > 0 FROM rowship.adopted_row", "t");
    cluster.waitUntilConverged();
  }

  @Test
  @Order(1)
  void restoreToBeforeTheAdditionRevivesNoRow() throws Exception {
    cluster.execute(
        "depot", "INSERT INTO invoice VALUES (1, 'deleted'), (2, 'replaced'), (3, 'kept')");
    Backups backups = new Backups(cluster, "depot");
    Path backup = backups.createBaseBackup();
    cluster.runCommand("table", "add", "invoice").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    cluster.execute(
        "head", "DELETE FROM invoice WHERE id = 1; UPDATE invoice SET note = 'later' WHERE id = 2");
    cluster.runCommand("table", "remove", "invoice").assertSuccess();
    cluster.waitUntilConverged();

    backups.restoreBaseBackup(backup);
    cluster.start("depot", ProcessKind.BOTH);

    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("depot", "SELECT note FROM invoice ORDER BY id"))
        .containsExactly("later", "kept");
    assertThat(readDiscardedNotes("invoice")).contains("deleted", "replaced");
  }

  @Test
  @Order(2)
  void removalWaitsOnlyForItsOwnTablesAdoption() throws Exception {
    cluster.runCommand("table", "add", "gate").assertSuccess();
    cluster.execute("depot", "INSERT INTO tour VALUES (1, 'a')");
    cluster.runCommand("wait").assertSuccess();
    restoreToBeforeAddition("tour", "UPDATE tour SET code = 'b'");

    cluster.runCommand("table", "remove", "tour").assertFailure("rowship office adopt");
    cluster.runCommand("table", "remove", "gate").assertSuccess();
    cluster.executeAsAdmin("head", "DELETE FROM rowship.removal_delay");
    cluster.runCommand("table", "remove", "tour", "--allow-offline").assertSuccess();
    cluster.waitUntilValue(
        "head", "SELECT count(*) FROM rowship.removal_delay WHERE cause ~ 'depot'", 1);
    cluster.runCommand("office", "adopt", "--office", "depot").assertSuccess();

    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) FROM rowship.replicated_table WHERE relation = 'tour'::regclass",
        0);
    assertThat(cluster.queryStrings("depot", "SELECT code FROM tour")).containsExactly("b");
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  @Order(3)
  void forcedRemovalDuringADrainReturnsTheRowsThatAreSetAside() throws Exception {
    cluster.runCommand("table", "add", "gate").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    cluster.kill("depot", ProcessKind.AGENT);
    try (Connection depot =
        new Database(cluster.getOffice("depot").getServer().getAdminUrl()).connect()) {
      depot.setAutoCommit(false);
      Sql.execute(
          depot,
          "SET LOCAL session_replication_role = replica; INSERT INTO public.gate (id) VALUES (7)");
      RowStaging.moveRows(depot, CatalogReader.readCatalog(depot).getUserTable("public.gate"));
      depot.commit();
    }
    cluster.runCommand("table", "remove", "gate", "--allow-offline").assertSuccess();
    cluster.runCommand("table", "remove", "gate", "--discard-late-changes").assertSuccess();

    cluster.start("depot", ProcessKind.AGENT);

    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryStrings("depot", "TABLE gate")).containsExactly("7");
  }

  @Test
  @Order(4)
  void recoveredOfficeGetsTheRowsThatTheHeadOfficeHasChangedSince() throws Exception {
    cluster.runCommand("table", "add", "memo").assertSuccess();
    cluster.execute("head", "INSERT INTO memo SELECT generate_series(1, 6000), 'final'");
    cluster.waitUntilConverged();
    String definition = HaltIT.pinOrigin(cluster, "depot");
    Path snapshot = cluster.copyDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    cluster.execute("depot", "INSERT INTO item VALUES (1, 'first')");
    cluster.runCommand("table", "remove", "memo").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("head", "UPDATE memo SET note = 'local'");

    HaltIT.rollBackDatabase(
        cluster, "depot", snapshot, cluster.queryLong("head", "SELECT _origin_counter FROM item"));
    cluster.execute(
        "depot",
        "INSERT INTO item VALUES (2, 'second'); UPDATE memo SET note = 'undelivered' WHERE id = 1");
    cluster.executeAsAdmin("depot", definition);
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue("depot", "SELECT max(kind) FROM rowship.halt", "ROLLBACK");
    cluster.kill("depot", ProcessKind.BOTH);
    cluster.start("depot", ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", "depot").assertSuccess();
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue("depot", "SELECT has_rows FROM rowship.local_state", "t");
    cluster.runCommand("office", "adopt", "--office", "depot").assertSuccess();

    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM memo WHERE note = 'final'"))
        .isEqualTo(6000);
    assertThat(readDiscardedNotes("memo")).contains("undelivered");

    cluster.execute("head", "DROP TABLE memo");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.start("head", ProcessKind.AGENT);
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      Sql.queryLong(
                          admin,
                          "SELECT count(*) FROM rowship.final_row WHERE position('final' IN row_values) > 0"))
                  .isZero());
    }
  }

  @Test
  @Order(5)
  void forcedUninstallExportsTheRowsThatCollide() throws Exception {
    cluster.execute("depot", "INSERT INTO dock VALUES (1, 'equal'), (2, 'replaced')");
    restoreToBeforeAddition("dock", "UPDATE dock SET code = 'later' WHERE id = 2");

    cluster.runCommand("uninstall", "--office", "depot").assertFailure("set aside");
    assertThat(
            cluster
                .runCommand("uninstall", "--office", "depot", "--force")
                .assertSuccess()
                .stdout())
        .contains("set_aside.rejected_row");

    assertThat(cluster.queryStrings("depot", "SELECT code FROM dock ORDER BY id"))
        .containsExactly("equal", "later");
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      assertThat(
              Sql.queryStrings(admin, "SELECT row_values ->> 'code' FROM set_aside.rejected_row"))
          .containsExactly("replaced");
    }
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
  }
}
