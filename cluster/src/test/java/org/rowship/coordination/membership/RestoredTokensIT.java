package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A restored office uses no token that it has released, wherever the release is stored. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredTokensIT {
  private static final String ACQUIRE = "CALL rowship.acquire_token('rate', '{\"id\": %d}', '%s')";
  private static final String INCREMENT = "UPDATE rate SET amount = amount + 1 WHERE id = ";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.TREE,
              "rate: {token: true}\nitem: {}",
              "CREATE TABLE rate (id bigint PRIMARY KEY, amount int); CREATE TABLE item (id bigint PRIMARY KEY)")
          .withSeed("INSERT INTO rate SELECT generate_series(1, 4), 0");

  @AfterEach
  void healLinks() throws Exception {
    cluster.healLink("hub-1");
    cluster.healLink("hub-2");
    cluster.healLink("depot-1");
  }

  @Test
  @Order(1)
  void keyFromBeforeADumpRestoreIsNotNew() throws Exception {
    Backups backups = new Backups(cluster, "depot-1");
    long key = cluster.queryLong("depot-1", "SELECT rowship.next_key()");
    Path dump = backups.createDump();
    cluster.execute("head", ACQUIRE.formatted(key, "2 min"));
    cluster.execute("head", "INSERT INTO rate VALUES (" + key + ", 0)");
    backups.restoreDump(dump);

    String insert = "INSERT INTO rate VALUES (" + key + ", 1)";
    assertThatThrownBy(() -> cluster.execute("depot-1", insert)).hasMessageContaining("suspended");
    cluster.execute("depot-1", "INSERT INTO rate VALUES (rowship.next_key(), 0)");
    assertThatThrownBy(() -> cluster.execute("depot-1", insert)).hasMessageContaining("suspended");
    cluster.start("depot-1", ProcessKind.AGENT);
  }

  @Test
  @Order(2)
  void oldParentThatMissedTheMoveResumesNothing() throws Exception {
    cluster.start("depot-1", ProcessKind.BOTH);
    incrementAt("depot-1", 1);
    cluster.waitUntilConverged();
    Path disk = backUpDepot();
    cluster.execute("depot-1", ACQUIRE.formatted(1, "2 min"));
    cluster.cutLink("hub-1");
    moveDepot("hub-2");
    incrementAt("head", 1);

    // The restored depot must not find hub-2 before it has caught up with hub-1.
    cluster.kill("hub-2", ProcessKind.AGENT);
    cluster.restoreDisk("depot-1", disk);
    cluster.start("depot-1", ProcessKind.BOTH);
    try {
      assertSuspendedBy("head", "hub-1", 1);
    } finally {
      cluster.start("hub-2", ProcessKind.AGENT);
    }
    cluster.healLink("hub-1");
    incrementAt("depot-1", 1);
    cluster.waitUntilValue("head", "SELECT amount FROM rate WHERE id = 1", 3);
  }

  @Test
  @Order(3)
  void restoredOfficeWaitsForItsFormerParent() throws Exception {
    incrementAt("depot-1", 2);
    cluster.waitUntilConverged();
    Path disk = backUpDepot();
    incrementOnlyAtParent("hub-2", 2);
    cluster.restoreDisk("depot-1", disk);
    moveDepot("hub-1");
    cluster.start("depot-1", ProcessKind.BOTH);

    assertSuspendedBy("hub-2", "head", 2);
    cluster.healLink("hub-2");
    incrementAt("depot-1", 2);
    cluster.waitUntilValue("head", "SELECT amount FROM rate WHERE id = 2", 3);
  }

  @Test
  @Order(4)
  void rebuiltOfficeWaitsForItsFormerParent() throws Exception {
    incrementAt("depot-1", 3);
    cluster.waitUntilConverged();
    incrementOnlyAtParent("hub-1", 3);
    moveDepot("hub-2");
    cluster.waitUntilValue("hub-2", "SELECT parent_id FROM rowship.office WHERE id = 3", 4);
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);

    assertSuspendedBy("hub-1", "head", 3);
    cluster.healLink("hub-1");
    incrementAt("depot-1", 3);
    cluster.waitUntilValue("head", "SELECT amount FROM rate WHERE id = 3", 3);
  }

  @Test
  @Order(5)
  void settledMoveDelaysNoLaterStart() throws Exception {
    incrementAt("depot-1", 4);
    try (Connection connection = cluster.connectAsAdmin("depot-1")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      Sql.queryBoolean(
                          connection,
                          "SELECT count(*) = 3 FROM rowship.office_move WHERE id IN (TABLE rowship.settled_move)"))
                  .isTrue());
    }
    cluster.cutLink("hub-1");
    cluster.kill("depot-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.BOTH);
    incrementAt("depot-1", 4);
    cluster.waitUntilValue("head", "SELECT amount FROM rate WHERE id = 4", 2);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }

  @Test
  @Order(6)
  void grantInARestoredDumpWaitsForItsBase() throws Exception {
    cluster.execute("hub-1", ACQUIRE.formatted(4, "2 min"));
    cluster.waitUntilConverged();
    String amountQuery = "SELECT amount FROM rate WHERE id = 4";
    long amount = cluster.queryLong("hub-2", amountQuery);
    Backups backups = new Backups(cluster, "head");
    try (Connection blocker = cluster.connect("hub-2")) {
      Sql.execute(blocker, "BEGIN; INSERT INTO item VALUES (100)");
      cluster.execute("hub-1", "BEGIN; INSERT INTO item VALUES (100); " + INCREMENT + "4; COMMIT");
      cluster.waitUntilValue("head", amountQuery, amount + 1);
      backups.restoreDump(createDumpWithUncapturedGrant(backups));
      cluster.start("head", ProcessKind.AGENT);

      cluster.waitUntilValue("hub-2", "SELECT count(*) FROM item WHERE id < 0", 20_000);
      assertThat(cluster.queryLong("hub-2", amountQuery)).isEqualTo(amount);
    }
    cluster.waitUntilConverged();
  }

  /** The grant of row 4 to hub-2 follows more than one block of inserts. */
  private static Path createDumpWithUncapturedGrant(Backups backups) throws Exception {
    String senderId = cluster.queryString("head", "SELECT active_pid FROM pg_replication_slots");
    Commands.runCommand("kill", "-STOP", senderId);
    try (Connection requester = cluster.connect("hub-2")) {
      cluster.execute("head", "INSERT INTO item SELECT generate_series(-20000, -1)");
      new Thread(new FutureTask<>(() -> Sql.update(requester, ACQUIRE.formatted(4, "2 min"))))
          .start();
      cluster.waitUntilValue("head", "SELECT _token_holder FROM rate WHERE id = 4", 4);
      requester.unwrap(PGConnection.class).cancelQuery();
      Path dump = backups.createDump();
      cluster.kill("head", ProcessKind.AGENT);
      return dump;
    } finally {
      Commands.runCommand("kill", "-CONT", senderId);
    }
  }

  /** Checks the suspension after a new unprotected row of {@code writer} has reached depot-1. */
  private static void assertSuspendedBy(String pendingOffice, String writer, int id)
      throws Exception {
    cluster.execute(writer, "INSERT INTO item VALUES (" + id + ")");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item WHERE id = " + id, 1);
    cluster.execute("depot-1", "INSERT INTO item VALUES (rowship.next_key())");
    assertThatThrownBy(() -> cluster.execute("depot-1", ACQUIRE.formatted(id, "3s")))
        .hasMessageContaining("suspended");
    Waits.waitUntilAsserted(
        () ->
            assertThatThrownBy(() -> cluster.execute("depot-1", INCREMENT + id))
                .hasMessageContaining("until it has caught up with " + pendingOffice));
  }

  private static void incrementOnlyAtParent(String parent, int id) throws Exception {
    cluster.execute("depot-1", ACQUIRE.formatted(id, "2 min"));
    cluster.cutLink(parent);
    cluster.execute("depot-1", INCREMENT + id);
    cluster.waitUntilValue(parent, "SELECT amount FROM rate WHERE id = " + id, 2);
    cluster.kill("depot-1", ProcessKind.BOTH);
  }

  private static void incrementAt(String office, int id) throws SQLException {
    cluster.execute(office, ACQUIRE.formatted(id, "2 min"));
    cluster.execute(office, INCREMENT + id);
  }

  private static void moveDepot(String parent) throws Exception {
    cluster.runCommand("office", "move", "depot-1", "--parent", parent).assertSuccess();
  }

  private static Path backUpDepot() throws Exception {
    Path copy = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    return copy;
  }
}
