package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.CommandResult.runRowship;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A row that entered the network by adoption outranks later adoptions and late edits. */
class AdoptedRowRankIT {
  private static final String SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, name text)";
  private static final String CONFLICT_COUNT = "SELECT count(*) FROM rowship.conflict";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}", SCHEMA);

  @TempDir Path root;

  @Test
  void adoptedRowsStayInTheTable() throws Exception {
    retainOutgoingSnapshots();
    adoptRows(3, "(1, 'first'), (2, 'first'), (3, 'first')", "SELECT count(*) = 3 FROM item");
    adoptRows(4, "(1, 'second')", "SELECT count(*) = 1 FROM rowship.conflict");
    cluster.waitUntilValue("depot", CONFLICT_COUNT, 1);
    assertThat(
            cluster.queryStrings(
                "head", "SELECT DISTINCT parcel_id FROM rowship.outgoing_state WHERE peer_id > 2"))
        .as("the snapshots of office3 and of office4, which was invited after the first was built")
        .hasSize(2);

    cluster.kill("depot", ProcessKind.AGENT);
    cluster.runCommand("office", "retire", "depot").assertSuccess();
    cluster.execute("depot", "INSERT INTO item VALUES (4, 'new'); DELETE FROM item WHERE id = 2");
    cluster.kill("depot", ProcessKind.DATABASE);
    cluster.start("depot", ProcessKind.DATABASE);
    cluster.execute("depot", "UPDATE item SET name = 'late' WHERE id >= 3");
    cluster.start("depot", ProcessKind.AGENT);

    cluster.waitUntilValue("head", CONFLICT_COUNT + " WHERE row_key <> '{\"id\": 4}'", 3);
    assertThat(cluster.queryStrings("head", "SELECT name FROM item WHERE id <= 3"))
        .containsExactly("first", "first", "first");
    cluster.waitUntilValue("head", "SELECT max(name) FROM item WHERE id = 4", "late");

    cluster.runCommand("office", "retire", "office3").assertSuccess();
    try (Connection connection = new Database(getUrl("office3")).connectWithDefaults()) {
      Sql.execute(
          connection, "DELETE FROM item WHERE id = 1; UPDATE item SET name = 'own' WHERE id = 2");
    }
    runAgent(
        "office3", "SELECT count(*) = 2 FROM rowship.conflict WHERE losing_office = 'office3'");
    assertThat(cluster.queryStrings("head", "SELECT name FROM item WHERE id <= 3"))
        .containsExactly("first", "first", "first");
  }

  /** The head office keeps a snapshot for as long as its receiver has not acknowledged it. */
  private static void retainOutgoingSnapshots() throws Exception {
    cluster.executeAsAdmin(
        "head",
        """
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_delete BEFORE DELETE ON rowship.outgoing_state FOR EACH ROW EXECUTE FUNCTION skip_row();
        ALTER TABLE rowship.outgoing_state ENABLE ALWAYS TRIGGER skip_delete
        """);
  }

  private static String getUrl(String name) {
    return cluster
        .getOffice("head")
        .getServer()
        .getAdminUrl()
        .replaceFirst("/\\w+(\\?|$)", "/" + name + "$1");
  }

  private void adoptRows(int officeId, String rows, String completionQuery) throws Exception {
    String name = "office" + officeId;
    cluster.executeAsAdmin("head", "CREATE DATABASE " + name);
    String url = getUrl(name);
    try (Connection connection = new Database(url).connectWithDefaults()) {
      Sql.execute(connection, SCHEMA + "; INSERT INTO item VALUES " + rows);
    }
    Path directory = Files.createDirectory(root.resolve(name));
    Path invitation =
        Files.writeString(
            directory.resolve("invitation"),
            cluster
                .runCommand("office", "invite", name, "--id=" + officeId, "--parent=head")
                .assertSuccess()
                .stdout());
    runRowship(
            "join",
            "--invitation=" + invitation,
            "--directory=" + directory,
            "--database=" + url,
            "--admin-listen=127.0.0.1:" + PortRange.reservePorts(1),
            "--wait",
            "--adopt")
        .assertSuccess();
    runRowship("office", "adopt", "--directory=" + directory).assertSuccess();
    runAgent(name, completionQuery);
  }

  private void runAgent(String name, String completionQuery) throws Exception {
    Path directory = root.resolve(name);
    Process agent = CommandResult.startAgent(directory, directory.resolve("agent.log"));
    try {
      cluster.waitUntilValue("head", completionQuery, "t");
      // An office applies its adopted rows independently of shipping them.
      try (Connection connection = new Database(getUrl(name)).connectWithDefaults()) {
        Waits.waitUntilAsserted(
            () ->
                assertThat(Sql.queryLong(connection, "SELECT count(*) FROM item WHERE id = 3"))
                    .isOne());
      }
    } finally {
      agent.destroyForcibly().waitFor();
    }
  }
}
