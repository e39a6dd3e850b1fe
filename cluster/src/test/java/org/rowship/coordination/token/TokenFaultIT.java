package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.token.CounterClients.Increment;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Clients at all offices increment protected counters while each role in a handoff fails. */
class TokenFaultIT {
  private static final int COUNTER_COUNT = 6;
  private static final int INCREMENTS_BETWEEN_FAULTS = 15;

  /** Under load each office is in turn requester, holder and relay, at any step of a handoff. */
  private static final List<String> VICTIMS = List.of("depot-1", "hub-1", "head");

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.TREE,
              "counter: {token: true}\nledger: {}\n",
              """
              CREATE TABLE counter (id int PRIMARY KEY, value bigint NOT NULL DEFAULT 0);
              CREATE TABLE ledger (id bigint PRIMARY KEY, counter_id int, value bigint);
              """)
          .withSeed("INSERT INTO counter SELECT generate_series(1, " + COUNTER_COUNT + ")");

  private static int unusedId = -1;

  @Test
  void survivesKillsPausesAndCuts() throws Exception {
    CounterClients clients = new CounterClients(cluster, COUNTER_COUNT);
    try (clients) {
      for (String victim : VICTIMS) {
        for (ProcessKind kind : List.of(ProcessKind.AGENT, ProcessKind.DATABASE)) {
          waitForIncrements(clients);
          cluster.kill(victim, kind);
          cluster.start(victim, kind);
        }
        waitForIncrements(clients);
        cluster.pause(victim, ProcessKind.AGENT);
        waitForTimeout(victim);
        cluster.resume(victim, ProcessKind.AGENT);
        waitForIncrements(clients);
        String link = victim.equals("head") ? "hub-2" : victim;
        cluster.cutLink(link);
        waitForTimeout(link);
        cluster.healLink(link);
      }
      waitForIncrements(clients);
    }
    checkOutcome(clients);
  }

  @Test
  void survivesUnannouncedOldDisks() throws Exception {
    CounterClients clients = new CounterClients(cluster, COUNTER_COUNT);
    try (clients) {
      for (String victim : VICTIMS) {
        Path backup = copyDiskWithAllTokens(victim);
        cluster.start(victim, ProcessKind.BOTH);
        waitUntilEachCounterIsWrittenAt("depot-2");
        waitForIncrements(clients);
        clients.getLock(victim).lock();
        try {
          // What only the lost disk has is lost, so the victim's increments leave it first.
          cluster.runCommand("wait").assertSuccess();
          cluster.restoreDisk(victim, backup);
        } finally {
          clients.getLock(victim).unlock();
        }
        cluster.start(victim, ProcessKind.DATABASE);
        new TokenClient(cluster, victim)
            .assertRefused("UPDATE counter SET value = 0", "cannot write");
        cluster.start(victim, ProcessKind.AGENT);
        waitUntilEachCounterIsWrittenAt(victim);
      }
    }
    checkOutcome(clients);
  }

  private static Path copyDiskWithAllTokens(String office) throws SQLException, IOException {
    new TokenClient(cluster, office).acquire("counter", getAllKeys());
    return cluster.copyDisk(office);
  }

  private static void waitUntilEachCounterIsWrittenAt(String office) {
    TokenClient client = new TokenClient(cluster, office);
    Waits.waitUntilAsserted(
        () -> {
          client.acquire("counter", getAllKeys());
          client.execute(
              """
              WITH written AS (UPDATE counter SET value = value + 1 RETURNING id, value)
              INSERT INTO ledger SELECT rowship.next_key(), id, value FROM written
              """);
        });
  }

  /** Keeps the fault in effect for the length of a request that it must make time out. */
  private static void waitForTimeout(String office) {
    new TokenClient(cluster, office.equals("head") ? "hub-2" : office)
        .assertTimesOut("counter", TokenClient.formatKeys(unusedId--), "timed out");
  }

  private static void waitForIncrements(CounterClients clients) {
    int expectedCount = clients.getSaved().size() + INCREMENTS_BETWEEN_FAULTS;
    Waits.waitUntilAsserted(
        () -> assertThat(clients.getSaved().size()).isGreaterThanOrEqualTo(expectedCount));
  }

  private static void checkOutcome(CounterClients clients) throws SQLException {
    cluster.getOfficeNames().forEach(TokenFaultIT::waitUntilEachCounterIsWrittenAt);
    cluster.waitUntilConverged();
    CounterClients.checkHistory(
        clients.getSaved(),
        readIncrements("SELECT counter_id, value FROM ledger"),
        readIncrements("SELECT id, value FROM counter"));
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT concat_ws(' ', c, 'version', e.version, 'epoch', e.token_epoch) FROM rowship.conflict c LEFT JOIN rowship.conflict_entry e USING (conflict_id)"))
          .as("conflicts at " + office)
          .isEmpty();
    }
  }

  private static List<Increment> readIncrements(String sql) throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      return Sql.query(connection, sql, row -> new Increment(row.getInt(1), row.getLong(2)));
    }
  }

  private static String getAllKeys() {
    return TokenClient.formatKeys(IntStream.rangeClosed(1, COUNTER_COUNT).toArray());
  }
}
