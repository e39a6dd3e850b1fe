package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.replication.Fixtures.selectAmount;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Conflicts that wait for a change are reported once no office has that change, and no earlier. */
@Timeout(400)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DestroyedBaseIT {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, amount int, payload bytea);
      CREATE TABLE event (id int PRIMARY KEY, item_id int REFERENCES item);
      CREATE TABLE label (id int PRIMARY KEY, code text UNIQUE);
      CREATE TABLE rate (id int PRIMARY KEY, price int);
      CREATE TABLE note (id int PRIMARY KEY, value text);
      """;

  /** A change of this table waits for its base, until that is known to be destroyed. */
  private static final String NOTE_TRIGGER =
      """
      CREATE FUNCTION observe_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE TRIGGER observe_note AFTER INSERT OR UPDATE ON note FOR EACH ROW EXECUTE FUNCTION observe_note();
      ALTER TABLE note ENABLE REPLICA TRIGGER observe_note
      """;

  /** 8 MB of incompressible values, which take over 2 minutes on the slow link. */
  private static final String INSERT_BACKLOG =
      """
      INSERT INTO item SELECT id, 0, (SELECT string_agg(sha256(int4send(id) || int4send(part)), '') FROM generate_series(1, 250) part)
      FROM generate_series(1001, 2000) id
      """;

  private static final String SELECT_CONFLICTS =
      """
      SELECT string_agg(concat_ws(' ', table_name, row_key ->> 'id', state, losing_row ->> 'amount'), ', ' ORDER BY table_name)
      FROM rowship.conflict WHERE table_name <> 'label'
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}\nevent: {}\nlabel: {}\nnote: {}\nrate: {token: true}",
              SCHEMA)
          .withSeed(
              "INSERT INTO item VALUES (1, 0), (2, 0); INSERT INTO rate SELECT generate_series(1, 20), 0");

  /** Item 1 has a concurrent loser. The other head of item 2 is its seed, which is an ancestor. */
  @Test
  void loserBelowADestroyedBaseIsReportedEverywhere() throws Exception {
    cluster.waitUntilConverged();
    Path hubDisk = backUpDisk("hub-1");
    Path depotDisk = backUpDisk("depot-1");
    cluster.waitUntilConverged();
    cluster.slowLink("hub-1", 0, 0.4);
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE item SET amount = -1 WHERE id = 1; " + NOTE_TRIGGER);
    cluster.execute("depot-1", INSERT_BACKLOG + "; INSERT INTO note VALUES (1, 'base')");
    cluster.execute("depot-1", "UPDATE item SET amount = 1 WHERE id <= 2");
    cluster.execute(
        "depot-1", "UPDATE item SET amount = 2 WHERE id <= 2; INSERT INTO item VALUES (3, 0)");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("hub-1", selectAmount(1), 2);
    cluster.execute(
        "hub-1", "UPDATE item SET amount = 3 WHERE id <= 2; INSERT INTO event VALUES (1, 3)");
    cluster.waitUntilValue("head", selectAmount(1), 3);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.missing_base")).isEqualTo(2);
    cluster.execute("hub-1", "UPDATE note SET value = 'successor'");

    // The bases exist: first behind a slow link, then behind a cut one.
    assertNothingIsReported();
    cluster.cutLink("hub-1");
    assertNothingIsReported();
    assertThat(cluster.queryStrings("head", "TABLE note")).isEmpty();

    cluster.restoreDisk("hub-1", hubDisk);
    cluster.restoreDisk("depot-1", depotDisk);
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.healLink("hub-1");
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, SELECT_CONFLICTS, "event 1 open, item 1 open -1");
    }
    cluster.waitUntilValue("head", "SELECT max(value) FROM note", "successor");
    cluster.execute("head", "DROP FUNCTION observe_note CASCADE");

    cluster.execute(
        "depot-1",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE table_name = 'item'");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, selectAmount(1))).isEqualTo(-1);
      assertThat(cluster.queryString(office, SELECT_CONFLICTS))
          .isEqualTo("event 1 open, item 1 resolved -1");
    }
  }

  /**
   * Each grant has another base, and together they must not block the head office's later changes.
   */
  @Test
  @Order(Order.DEFAULT + 1)
  void grantsWithDestroyedReleasesAreApplied() throws Exception {
    String acquire = "CALL rowship.acquire_token('rate', '{\"id\": %d}', '0.2 s')";
    cluster.execute("hub-1", "CALL rowship.acquire_table_tokens('rate', 'true', '2 min')");
    cluster.waitUntilConverged();
    Path headDisk = backUpDisk("head");
    Path hubDisk = backUpDisk("hub-1");
    cluster.waitUntilConverged();
    cluster.slowLink("depot-1", 0, 0.4);
    cluster.execute("hub-1", INSERT_BACKLOG);
    for (int id = 1; id <= 20; id++) {
      String call = acquire.formatted(id);
      String selectHolder = "SELECT _token_holder FROM rate WHERE id = " + id;
      Waits.waitUntilAsserted(
          () -> {
            assertThatThrownBy(() -> cluster.execute("depot-1", call))
                .hasMessageContaining("timed out");
            assertThat(cluster.queryLong("head", selectHolder)).isEqualTo(3);
          });
    }
    cluster.execute("head", "INSERT INTO item VALUES (8, 8)");
    cluster.waitUntilValue("depot-1", selectAmount(8), 8);
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rate WHERE _token_holder = 3"))
        .as("applied grants")
        .isZero();

    cluster.restoreDisk("head", headDisk);
    cluster.restoreDisk("hub-1", hubDisk);
    cluster.start("head", ProcessKind.BOTH);
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.healLink("depot-1");
    cluster.execute("head", "INSERT INTO item VALUES (9, 9)");
    cluster.waitUntilValue("depot-1", selectAmount(9), 9);
    cluster.execute("depot-1", "CALL rowship.acquire_table_tokens('rate', 'true', '2 min')");
    cluster.execute("depot-1", "UPDATE rate SET price = 1");
    cluster.waitUntilValue("head", "SELECT sum(price) FROM rate", 20);
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM item WHERE id > 1000")).isZero();
  }

  /** The entry is put into the state that an interleaved backlog leaves if the other is lost. */
  @Test
  void waitReturnsOnlyAfterAnEvictionWithADestroyedDependencyVectorIsReported() throws Exception {
    String countEvictions = "SELECT count(*) FROM rowship.conflict WHERE table_name = 'label'";
    cluster.cutLink("depot-1");
    cluster.execute("head", "INSERT INTO label VALUES (1, 'a')");
    cluster.execute("depot-1", "INSERT INTO label VALUES (2, 'a')");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    // One channel, that of office 3, with a count of 2^28 - 1.
    cluster.executeAsAdmin(
        "head",
        "UPDATE rowship.violation SET is_reported = false, frontier = '\\x0103ffffff7f' WHERE cause = 'eviction'");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", countEvictions)).isOne();
  }

  /** The wait lasts longer than two periodic checks. */
  private static void assertNothingIsReported() throws Exception {
    AdminClient client =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ofSeconds(12)).converged())
        .isFalse();
    assertThat(cluster.queryString("head", SELECT_CONFLICTS)).isNull();
  }

  private static Path backUpDisk(String office) throws Exception {
    Path copy = cluster.copyDisk(office);
    cluster.start(office, ProcessKind.BOTH);
    return copy;
  }
}
