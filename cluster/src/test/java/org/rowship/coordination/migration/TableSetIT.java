package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Tables are added and removed while a depot is offline. */
final class TableSetIT {
  private static final String PENDING_COUNT =
      "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN,
          "item: {}\nnote: {}\nevent: {}\nmemo: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE note (id int PRIMARY KEY, body text);
          CREATE TABLE memo (id int PRIMARY KEY);
          CREATE TABLE event (id int PRIMARY KEY) PARTITION BY HASH (id);
          CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0);
          CREATE TABLE customer (id int PRIMARY KEY, name text);
          CREATE TABLE carrier (id int PRIMARY KEY);
          """);

  @Test
  void completesTheRemovalWithTheChangesOfAnOfflineOffice() throws Exception {
    cluster.execute("head", "INSERT INTO note VALUES (1, 'deleted'), (2, 'first')");
    cluster.waitUntilConverged();
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "UPDATE note SET body = 'loser' WHERE id = 2");
    cluster.execute("head", "UPDATE note SET body = 'winner' WHERE id = 2");
    cluster.runCommand("table", "remove", "note", "--allow-offline").assertSuccess();
    cluster.execute(
        "depot-1", "DELETE FROM note WHERE id = 1; INSERT INTO note VALUES (3, 'late')");
    assertReadOnly("head", "DELETE FROM note");
    cluster.applyMigration("DROP TABLE note").assertFailure("'rowship wait'");
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("status").stdout())
                .contains("the removal of public.note waits for depot-1"));

    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT note::text FROM note ORDER BY id"))
          .containsExactly("(2,winner)", "(3,late)");
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT row_values ->> 'body' FROM rowship.discarded_value WHERE table_name = 'public.note'"))
          .containsExactly("loser");
      cluster.execute(office, "DELETE FROM note");
    }
  }

  @Test
  void deliversEachInsertThatSucceedsDuringTheRemoval() throws Exception {
    int insertCount = 0;
    CompletableFuture<CommandResult> removal =
        CompletableFuture.supplyAsync(
            () -> assertDoesNotThrow(() -> cluster.runCommand("table", "remove", "event")));
    try (Connection connection = cluster.connect("depot-1")) {
      while (!removal.isDone()) {
        Sql.update(connection, "INSERT INTO event_0 VALUES (?)", insertCount);
        insertCount++;
      }
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isEqualTo("55000");
    }
    removal.get().assertSuccess();
    cluster.runCommand("wait").assertSuccess();

    assertThat(insertCount).isPositive();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM event")).isEqualTo(insertCount);
    }
  }

  @Test
  void keepsARebuiltOfficeReadOnlyUntilTheRemovalIsCanceled() throws Exception {
    cluster.runCommand("table", "remove", "memo", "--cancel").assertFailure("not being removed");
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.runCommand("table", "remove", "memo", "--allow-offline").assertSuccess();
    assertThat(cluster.runCommand("table", "list").stdout()).contains("complete: public.memo");
    cluster.deleteDisk("hub-1");
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.waitUntilFirstCopyCleanedUp("hub-1");
    assertReadOnly("hub-1", "INSERT INTO memo VALUES (1)");

    cluster.runCommand("table", "remove", "memo", "--cancel").assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();

    cluster.execute("hub-1", "INSERT INTO memo VALUES (1)");
    cluster.waitUntilValue("head", "SELECT count(*) FROM memo", 1);
  }

  @Test
  void publishesNoRowAgainThatOnlyAnOfflineChildHas() throws Exception {
    Backups backups = new Backups(cluster, "hub-1");
    cluster.execute("hub-1", "INSERT INTO customer VALUES (1, 'in backup'), (2, 'deleted')");
    Path backup = backups.createBaseBackup();
    try (Connection blocker = cluster.connect("hub-1")) {
      Sql.execute(
          blocker,
          "BEGIN; UPDATE customer SET name = 'current'; DELETE FROM customer WHERE id = 2");
      cluster.runCommand("table", "add", "customer").assertSuccess();
      cluster.waitUntilValue("hub-1", PENDING_COUNT, 1);
      cluster.kill("head", ProcessKind.AGENT);
      Sql.execute(blocker, "COMMIT");
    }
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM customer", 1);
    cluster.kill("depot-1", ProcessKind.AGENT);

    backups.restoreBaseBackup(backup);
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.AGENT);
    cluster.execute("head", "INSERT INTO item VALUES (1)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM item WHERE id = 1", 1);
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertFailure("its rows are set aside");

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT name FROM customer"))
          .containsExactly("current");
    }
    cluster.executeAsAdmin("hub-1", "DELETE FROM rowship.adopted_row");
  }

  @Test
  void publishesTheRowsOfARebootedHubWhileItsDepotIsOffline() throws Exception {
    cluster.execute("hub-1", "INSERT INTO carrier VALUES (1)");
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.kill("hub-1", ProcessKind.BOTH);
    cluster.start("hub-1", ProcessKind.BOTH);
    long origin = cluster.queryLong("hub-1", "SELECT rowship.get_origin()");
    cluster.waitUntilValue(
        "head", "SELECT " + origin + " = ANY (origins) FROM rowship.descendant_origin", "t");

    cluster.runCommand("table", "add", "carrier").assertSuccess();

    cluster.waitUntilValue("head", "SELECT count(*) FROM carrier", 1);
    assertThat(cluster.queryString("hub-1", "SELECT rowship.are_tokens_resumed()")).isEqualTo("f");
  }

  private static void assertReadOnly(String office, String statement) {
    assertThatThrownBy(() -> cluster.execute(office, statement))
        .hasMessageContaining("is read-only until");
  }
}
