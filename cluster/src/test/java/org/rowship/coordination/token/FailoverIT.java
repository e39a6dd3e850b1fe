package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.coordination.token.CounterClients.Increment;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * Offices exchange edits and tokens around a failed hub or head office, while clients at all
 * offices increment protected counters. Each test ends on the tree, without a loss or a conflict.
 */
class FailoverIT {
  private static final int COUNTER_COUNT = 4;

  /** The clients do not use it, so it is never held by an office that has failed. */
  private static final String SPARE_KEY = TokenClient.formatKeys(1);

  private static final Map<String, String> PARENTS =
      Map.of(
          "hub-1", "head", "hub-2", "head", "hub-3", "head", "depot-1", "hub-1", "depot-2",
          "hub-3");

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub-1: {id: 2, parent: head, fallbacks: [hub-2, hub-3]}
              hub-2: {id: 3, parent: head, fallbacks: [hub-1, hub-3]}
              hub-3: {id: 4, parent: head, fallbacks: [hub-1, hub-2]}
              depot-1: {id: 5, parent: hub-1, fallbacks: [hub-2, hub-3]}
              depot-2: {id: 6, parent: hub-3, fallbacks: [hub-1]}
              """,
              "counter: {token: true}\nspare: {token: true}\nledger: {}\nnote: {}\n",
              """
              CREATE TABLE counter (id int PRIMARY KEY, value bigint NOT NULL DEFAULT 0);
              CREATE TABLE spare (LIKE counter INCLUDING ALL);
              CREATE TABLE note (LIKE counter INCLUDING ALL);
              CREATE TABLE ledger (id bigint PRIMARY KEY, counter_id int, value bigint);
              """)
          .withSeed(
              """
              INSERT INTO counter SELECT generate_series(1, %d);
              INSERT INTO spare VALUES (1);
              INSERT INTO note VALUES (1);
              """
                  .formatted(COUNTER_COUNT));

  private CounterClients clients;

  @BeforeAll
  static void shortenFailbackDelays() throws IOException {
    Parallel.forEach(
        List.copyOf(PARENTS.keySet()),
        office -> {
          cluster.kill(office, ProcessKind.AGENT);
          Files.writeString(
              cluster.getOffice(office).getDirectory().resolve("office.yaml"),
              "failback_delay: 200ms\n",
              StandardOpenOption.APPEND);
          cluster.start(office, ProcessKind.AGENT);
        });
    waitUntilOnTree();
  }

  @BeforeEach
  void startClients() {
    clients = new CounterClients(cluster, COUNTER_COUNT);
    Waits.waitUntilAsserted(() -> assertThat(clients.getSaved()).isNotEmpty());
  }

  @AfterEach
  void checkOutcome() throws Exception {
    try (CounterClients unused = clients) {
      cluster.getCluster().startAll();
      waitUntilOnTree();
      exchangeTokens("depot-1", "hub-1", "depot-2");
    }
    cluster.waitUntilConverged();
    CounterClients.checkHistory(
        clients.getSaved(),
        readIncrements("SELECT counter_id, value FROM ledger"),
        readIncrements("SELECT id, value FROM counter"));
    assertThat(cluster.queryStrings("head", "SELECT c::text FROM rowship.conflict c")).isEmpty();
  }

  @Test
  void depotUsesItsSecondFallbackWhileTwoHubsAreKilled() throws Exception {
    cluster.kill("hub-1", ProcessKind.BOTH);
    cluster.kill("hub-2", ProcessKind.BOTH);
    exchangeEdits("depot-1", "depot-2");
    exchangeTokens("depot-1", "depot-2");
    assertThat(cluster.queryString("depot-1", "SELECT rowship.wait_until_reached('head', '2 min')"))
        .isEqualTo("t");
    // The row's last edit is depot-2's, and has come from the fallback.
    cluster.waitUntilValue(
        "depot-1", "SELECT confirmed FROM rowship.get_row_status('note', '{\"id\": 1}')", "t");
  }

  @Test
  void hubsJoinEachOtherWhileTheHeadOfficeIsPaused() throws Exception {
    cluster.pause("head", ProcessKind.BOTH);
    exchangeEdits("depot-1", "depot-2", "hub-2");
    String receipt = cluster.queryString("hub-2", "SELECT rowship.create_receipt()");
    String query = "SELECT rowship.has_reached('%s', '" + receipt + "')";
    cluster.waitUntilValue("hub-2", query.formatted("parent"), "t");
    assertThat(cluster.queryString("hub-2", query.formatted("head"))).isEqualTo("f");
  }

  /** The roots of hub-1's fallbacks rank after it, and its depot uses a fallback too. */
  @ParameterizedTest
  @ValueSource(strings = {"hub-1", "hub-2"})
  void emptyHubGetsItsRowsFromAFallbackWhileTheHeadOfficeIsKilled(String hub) throws Exception {
    clients.getLock(hub).lock();
    try {
      cluster.runCommand("wait").assertSuccess();
      cluster.deleteDisk(hub);
      cluster.kill("head", ProcessKind.AGENT);
      cluster.start(hub, ProcessKind.BOTH);
    } finally {
      clients.getLock(hub).unlock();
    }
    cluster.waitUntilFirstCopyCleanedUp(hub);
    exchangeEdits("depot-2", hub);
  }

  @Test
  void depotLeavesAHubWhoseDatabaseIsPaused() throws Exception {
    assertDepotLeavesHub(() -> cluster.pause("hub-1", ProcessKind.DATABASE));
    exchangeTokens("depot-1", "depot-2");
  }

  @Test
  void depotLeavesAHubWhoseLogWritesHang() throws Exception {
    try (Connection connection = cluster.getOffice("hub-1").connectAsAdmin()) {
      assertDepotLeavesHub(
          () -> Sql.execute(connection, "BEGIN; LOCK rowship.segment IN SHARE MODE"));
    }
  }

  /** The agent's sessions start as usual, and fail at their first write of the log. */
  @Test
  void depotLeavesAHubWhoseDiskIsFull() throws Exception {
    cluster.executeAsAdmin(
        "hub-1",
        """
        CREATE FUNCTION refuse_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE disk_full; END $$;
        CREATE TRIGGER refuse_write BEFORE INSERT ON rowship.segment EXECUTE FUNCTION refuse_write();
        ALTER TABLE rowship.segment ENABLE ALWAYS TRIGGER refuse_write;
        """);
    try {
      exchangeEdits("depot-1", "depot-2");
    } finally {
      cluster.executeAsAdmin("hub-1", "DROP FUNCTION refuse_write CASCADE");
      // A new agent does not remember the failures, so the depot can return at once.
      cluster.kill("hub-1", ProcessKind.AGENT);
    }
  }

  @Test
  void waitAndMigrationsFollowTheRouteAroundOneWayCuts() throws Exception {
    cluster.getCluster().cutLink("depot-1", "hub-1", Direction.UP);
    cluster.getCluster().cutLink("hub-3", "head", Direction.DOWN);
    exchangeEdits("depot-1", "hub-1", "depot-2");
    exchangeTokens("depot-1", "hub-1", "depot-2");
    cluster.applyMigration("ALTER TABLE note ADD COLUMN remark text").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(remark) FROM note")).isZero();
    }
    cluster.getCluster().healLink("depot-1", "hub-1");
    cluster.getCluster().healLink("hub-3", "head");
  }

  @Test
  void hubReturnsWithAnOldDiskAndThenAnEmptyOneDuringAFailover() throws Exception {
    // What only a lost disk has is lost, so hub-1 makes no increments.
    clients.getLock("hub-1").lock();
    try {
      cluster.runCommand("wait").assertSuccess();
      exchangeTokens("hub-1");
      Path backup = cluster.copyDisk("hub-1");
      cluster.start("hub-1", ProcessKind.BOTH);
      exchangeTokens("depot-1");
      waitUntilOnTree();
      cluster.restoreDisk("hub-1", backup);
      exchangeEdits("depot-1", "depot-2");
      cluster.start("hub-1", ProcessKind.BOTH);
      exchangeTokens("hub-1", "depot-1");
      waitUntilOnTree();
      cluster.deleteDisk("hub-1");
      exchangeEdits("depot-1", "depot-2");
      cluster.start("hub-1", ProcessKind.BOTH);
    } finally {
      clients.getLock("hub-1").unlock();
    }
  }

  private static void assertDepotLeavesHub(TaskGroup.Task fault) throws Exception {
    int logLength = cluster.readAgentLog("hub-1").length();
    fault.run();
    exchangeEdits("depot-1", "depot-2");
    // The depot has closed the link, which the hub's agent would do only after a minute.
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog("hub-1").substring(logLength))
                .containsPattern("depot-1 uses hub-. as its uplink"));
  }

  /** Each office in turn edits the same row, and waits until the others have that edit. */
  private static void exchangeEdits(String... offices) throws SQLException {
    for (String office : offices) {
      long value = cluster.queryLong(office, "UPDATE note SET value = value + 1 RETURNING value");
      for (String reader : offices) {
        cluster.waitUntilValue(reader, "SELECT value FROM note", value);
      }
    }
  }

  private static void exchangeTokens(String... offices) {
    for (String office : offices) {
      TokenClient client = new TokenClient(cluster, office);
      Waits.waitUntilAsserted(
          () -> {
            client.acquire("spare", SPARE_KEY);
            client.execute("UPDATE spare SET value = value + 1");
          });
    }
  }

  private static void waitUntilOnTree() {
    for (String office : PARENTS.keySet()) {
      Waits.waitUntilAsserted(() -> assertThat(usesParent(office)).as(office).isTrue());
    }
  }

  /** The traffic counters are those of the neighbors on the route. */
  private static boolean usesParent(String office) throws IOException, InterruptedException {
    return cluster
        .sendGet(office, "/metrics")
        .body()
        .lines()
        .anyMatch(
            line ->
                line.startsWith("rowship_sent_rows")
                    && line.contains("peer=\"" + PARENTS.get(office) + "\""));
  }

  private static List<Increment> readIncrements(String sql) throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      return Sql.query(connection, sql, row -> new Increment(row.getInt(1), row.getLong(2)));
    }
  }
}
