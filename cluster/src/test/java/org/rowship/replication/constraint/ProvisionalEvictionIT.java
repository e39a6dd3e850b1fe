package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.assertRefused;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Row locks delay the hub's changes at one office, so that those of the third overtake them. */
class ProvisionalEvictionIT {
  private static final String TABLES = "parcel: {}\nline: {}\nbarrier: {}\nrate: {token: true}";
  private static final String SCHEMA =
      """
      CREATE TABLE parcel (id int PRIMARY KEY, code text UNIQUE, note text);
      CREATE TABLE line (id int PRIMARY KEY, parcel_id int REFERENCES parcel);
      CREATE TABLE barrier (id int PRIMARY KEY, edit_count int DEFAULT 0);
      CREATE TABLE rate (id int PRIMARY KEY);
      CREATE FUNCTION delete_parcel() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM parcel WHERE id = NEW.id; RETURN NULL; END';
      CREATE TRIGGER delete_parcel AFTER INSERT ON parcel FOR EACH ROW WHEN (NEW.note = 'nested') EXECUTE FUNCTION delete_parcel()
      """;
  private static final String SEED =
      """
      INSERT INTO barrier SELECT generate_series(1, 2); INSERT INTO rate VALUES (1);
      INSERT INTO parcel VALUES (1, 'a'), (11, 'b'), (21, 'c')
      """;
  private static final String ACQUIRE_TOKEN =
      "CALL rowship.acquire_token('rate', '{\"id\": 1}', '%s')";
  private static final String CONFLICTS =
      "SELECT string_agg(concat_ws(' ', kind, state, losing_row ->> 'note'), ',') FROM rowship.conflict";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, TABLES, SCHEMA).withSeed(SEED);

  private static Connection lockBarrier(int id) throws SQLException {
    Connection connection = cluster.connect("depot-1");
    Sql.execute(connection, "BEGIN; SELECT FROM barrier WHERE id = " + id + " FOR UPDATE");
    return connection;
  }

  /** Returns when the head office has applied the hub's transaction, which is its own segment. */
  private static void editBehindBarrier(int id, String sql) throws SQLException {
    String editCount = "SELECT edit_count FROM barrier WHERE id = " + id;
    long previousCount = cluster.queryLong("hub-1", editCount);
    cluster.execute(
        "hub-1",
        "BEGIN; UPDATE barrier SET edit_count = edit_count + 1 WHERE id = %s; %s; COMMIT"
            .formatted(id, sql));
    cluster.waitUntilValue("head", editCount, previousCount + 1);
  }

  @Test
  void listsAProvisionallyEvictedRowAndKeepsItsKey() throws Exception {
    try (Connection first = lockBarrier(1);
        Connection unused = lockBarrier(2)) {
      editBehindBarrier(1, "UPDATE parcel SET code = 'x' WHERE id = 1");
      waitUntilBlocked("lock timeout");
      editBehindBarrier(2, "UPDATE parcel SET code = 'y' WHERE id = 1");
      cluster.execute("head", "INSERT INTO parcel VALUES (2, 'x', 'saved')");
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM parcel WHERE id = 2", 1);
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.start("depot-1", ProcessKind.AGENT);
      Sql.execute(first, "COMMIT");
      cluster.waitUntilValue("depot-1", CONFLICTS, "unique_violation provisional saved");

      for (String insert :
          List.of(
              "INSERT INTO parcel VALUES (2) ON CONFLICT DO NOTHING",
              "INSERT INTO parcel VALUES (3), (2)",
              "INSERT INTO parcel VALUES (2, NULL, 'nested')",
              "UPDATE parcel SET id = 2 WHERE id = 21",
              "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO parcel VALUES (2); COMMIT")) {
        assertRefused(cluster, "depot-1", insert, "23505", "provisionally evicted");
      }
      for (String keep : List.of("winner", "loser")) {
        assertRefused(
            cluster,
            "depot-1",
            "SELECT rowship.resolve_conflict(conflict_id, '" + keep + "') FROM rowship.conflict",
            "40001",
            "provisional");
      }
      assertThat(
              cluster
                  .runCommand("conflict", "list", "--state=provisional", "--office=depot-1")
                  .assertSuccess()
                  .stdout())
          .contains("{\"id\": 2}");
    }
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT note FROM parcel WHERE id = 2", "saved");
    assertEverywhere(cluster, "SELECT count(*) FROM rowship.conflict", "0");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM rowship.awaited_dependency", 0);
  }

  @Test
  void tokenCallWaitsBehindACollision() throws Exception {
    try (Connection unused = lockBarrier(1)) {
      editBehindBarrier(1, "UPDATE parcel SET code = NULL WHERE id = 11");
      cluster.execute("head", "INSERT INTO parcel VALUES (12, 'b')");
      waitUntilBlocked("collides with another");
      assertRefused(cluster, "depot-1", ACQUIRE_TOKEN.formatted("4s"), "RS002", "");
      assertThat(cluster.queryString("depot-1", CONFLICTS)).isNull();
    }
    cluster.execute("depot-1", ACQUIRE_TOKEN.formatted("100s"));
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM parcel WHERE id IN (11, 12)"))
        .isEqualTo(2);
  }

  @Test
  void reportsNoOrphanWhenTheDeleteOfItsParentArrivesFirst() throws Exception {
    cluster.execute("head", "INSERT INTO parcel VALUES (31)");
    cluster.waitUntilConverged();
    try (Connection first = lockBarrier(1);
        Connection unused = lockBarrier(2)) {
      editBehindBarrier(1, "INSERT INTO line VALUES (1, 31)");
      waitUntilBlocked("lock timeout");
      editBehindBarrier(2, "DELETE FROM line");
      cluster.execute("head", "DELETE FROM parcel WHERE id = 31");
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM parcel WHERE id = 31", 0);
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM rowship.pending_check", 0);
      Sql.execute(first, "COMMIT");
      cluster.waitUntilValue(
          "depot-1", "SELECT count(*) FROM rowship.violation WHERE cause = 'orphan'", 1);
      // A report would follow in the monitor's next passes.
      Thread.sleep(1000);
      assertThat(cluster.queryString("depot-1", CONFLICTS)).isNull();
    }
    cluster.waitUntilConverged();
  }

  @Test
  void upgradeListsTheHiddenRowsAndKeepsThoseThatAnInsertReplaced() throws Exception {
    try (TestCluster released =
        new TestCluster(TestCluster.CHAIN, TABLES, SCHEMA)
            .withSeed(SEED)
            .startReleased(ReleasedVersion.FORMAT_2)) {
      released.cutLink("depot-1");
      released.execute(
          "head", "INSERT INTO parcel VALUES (2, 'x', 'hidden'), (3, 'y', 'replaced')");
      released.execute("depot-1", "INSERT INTO parcel VALUES (4, 'x'), (5, 'y')");
      released.healLink("depot-1");
      released.runReleasedCommand("wait").assertSuccess();
      released.cutLink("depot-1");
      released.kill("depot-1", ProcessKind.AGENT);
      // The state after a provisional eviction: it awaits 2^28 - 1 changes of the hub.
      released.executeAsAdmin(
          "depot-1",
          "UPDATE rowship.violation SET is_reported = false, frontier = '\\x0102ffffff7f'");
      released.execute("depot-1", "INSERT INTO parcel VALUES (3)");
      released.upgradeOffice("depot-1");

      assertThat(released.queryString("depot-1", CONFLICTS).split(",", -1))
          .containsExactlyInAnyOrder(
              "unique_violation provisional hidden", "unique_violation superseded replaced");
      assertRefused(
          released, "depot-1", "INSERT INTO parcel VALUES (2)", "23505", "provisionally evicted");
      released.healLink("depot-1");
      released.upgradeOffice("hub-1");
      released.upgradeOffice("head");
      released.waitUntilValue(
          "head",
          "SELECT row_values #>> '{losing_row,note}' FROM rowship.replaced_row",
          "replaced");
    }
  }

  private static void waitUntilBlocked(String cause) {
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.runCommand("status", "--json").stdout()).contains(cause));
  }
}
