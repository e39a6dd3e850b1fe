package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A restored or joining office has rows in a table that the network has added. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class AddedTableRowsIT {
  private static final String SCHEMA =
      "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE rate (id int PRIMARY KEY, name text);";
  private static final String MIGRATION =
      "CREATE TABLE \"customer\" (id bigint PRIMARY KEY, name text);";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}", SCHEMA);

  @Test
  @Order(1)
  void backupFromBeforeTableAddPublishesNoRowAgain() throws Exception {
    cluster.applyMigration(MIGRATION).assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO customer VALUES (1, 'in backup'), (2, 'deleted')");
    Backups backups = new Backups(cluster, "depot");
    Path backup = backups.createBaseBackup();
    cluster.execute(
        "depot", "UPDATE customer SET name = 'current'; DELETE FROM customer WHERE id = 2");
    cluster.runCommand("table", "add", "customer").assertSuccess();
    cluster.waitUntilConverged();
    backups.restoreBaseBackup(backup);
    cluster.start("depot", ProcessKind.DATABASE);
    cluster.execute("depot", "INSERT INTO customer VALUES (3, 'after restore')");
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT name FROM customer"))
        .containsExactly("current");

    cluster.runCommand("wait").assertFailure("its rows are set aside");
    cluster.runCommand("office", "adopt", "--office", "depot").assertSuccess();
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT name FROM customer WHERE id <> 2 ORDER BY id"))
        .containsExactly("current", "after restore");
  }

  @Test
  @Order(2)
  void adoptsRowsOfADatabaseWithTheInitialSchema() throws Exception {
    cluster.execute("head", "INSERT INTO rate VALUES (1, 'network')");
    cluster.runCommand("table", "add", "rate", "--token").assertSuccess();
    assertAdoption(3, SCHEMA);
  }

  @Test
  @Order(3)
  void adoptsRowsOfADatabaseWithTheCurrentSchema() throws Exception {
    assertAdoption(4, SCHEMA + MIGRATION);
  }

  @Test
  void adoptionAsksForASchemaVersionThatTheTablesDoNotShow() throws Exception {
    String function = "CREATE FUNCTION get_fee() RETURNS int RETURN 7;";
    try (TestCluster network = new TestCluster("head: {id: 1}", "item: {}", SCHEMA).start()) {
      network.applyMigration(function).assertSuccess();
      int officeId = 2;
      for (String version : List.of("current", "initial")) {
        try (TestDatabase office = new TestDatabase(network, "schema_" + version).create()) {
          office.execute(SCHEMA + (version.equals("current") ? function : ""));
          Path invitation = inviteOffice(network, version, officeId++);
          office
              .runSetup("join", "--invitation", invitation, "--adopt")
              .assertFailure("pass --schema-version current");
          office
              .runSetup("join", "--invitation", invitation, "--adopt", "--schema-version", version)
              .assertSuccess();
          office.startAgent();
          Waits.waitUntilAsserted(
              () ->
                  assertThat(
                          office.queryStrings(
                              "SELECT has_rows AND to_regproc('public.get_fee') IS NOT NULL FROM rowship.local_state"))
                      .containsExactly("t"));
        }
      }
    }
  }

  private static Path inviteOffice(TestCluster network, String name, int officeId)
      throws Exception {
    Path invitation = network.getDirectory().resolve(name + ".invitation");
    network
        .runCommand(
            "office", "invite", name, "--id=" + officeId, "--parent=head", "--output=" + invitation)
        .assertSuccess();
    return invitation;
  }

  private static void assertAdoption(int officeId, String schema) throws Exception {
    try (TestDatabase office = new TestDatabase(cluster, "office" + officeId).create()) {
      office.execute(
          schema + "INSERT INTO rate VALUES (1, 'differing'), (%d, 'extra')".formatted(officeId));
      Path invitation = inviteOffice(cluster, office.name, officeId);
      office.runSetup("join", "--invitation", invitation, "--adopt").assertSuccess();
      office.startAgent();
      Waits.waitUntilAsserted(
          () ->
              assertThat(office.queryStrings("SELECT has_rows FROM rowship.local_state"))
                  .containsExactly("t"));
      office.runCommand("office", "adopt").assertSuccess();
      cluster.waitUntilValue(
          "head",
          "SELECT string_agg(name, ' ' ORDER BY id) FROM rate WHERE id IN (1, %d)"
              .formatted(officeId),
          "network extra");
      assertThat(
              cluster.queryStrings(
                  "head",
                  "SELECT losing_row ->> 'name' FROM rowship.conflict WHERE losing_office = ?",
                  office.name))
          .containsExactly("differing");
    }
  }
}
