package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.AntiEntropyFindings;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

class AntiEntropyIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}\nrate: {}\ncity: {}",
              """
      CREATE TABLE item (id int PRIMARY KEY, name text);
      CREATE TABLE rate (zone text, day date, item_id int REFERENCES item, PRIMARY KEY (zone, day));
      CREATE FUNCTION normalize_name(name text) RETURNS text IMMUTABLE RETURN lower(name);
      CREATE TABLE city (id int PRIMARY KEY, name text, code text, normal_code text GENERATED ALWAYS AS (normalize_name(code)) STORED);
      CREATE UNIQUE INDEX ON city (normalize_name(name));
      """)
          .withSeed(
              """
      INSERT INTO item SELECT n, 'seed' FROM generate_series(-10000, 10000) n;
      INSERT INTO rate SELECT 'zone''s ?\\' || n % 7, date '2020-01-01' + n FROM generate_series(1, 5000) n;
      """)
          .withExpectedDamage();

  @BeforeEach
  void resetRepairCounts() throws Exception {
    Comparisons.runAntiEntropy(cluster);
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET repaired_row_count = 0");
    }
  }

  /** Leaves the state of a snapshot that claims a commit and lacks its rows, at two offices. */
  @Test
  void deliversALostTransactionAfterARestart() throws Exception {
    cluster.execute("head", "DELETE FROM item WHERE id BETWEEN -3000 AND -1000");
    List<String> damaged = List.of("hub-1", "depot-1");
    for (String office : damaged) {
      cluster.executeAsAdmin(
          office,
          "CREATE TABLE public.old_item AS SELECT * FROM public.item WHERE id IN (-9000, 9000)");
    }
    cluster.execute(
        "head",
        "INSERT INTO item VALUES (20000, 'new'); UPDATE item SET name = 'new' WHERE id = 9000; DELETE FROM item WHERE id = -9000; INSERT INTO rate VALUES ('a', '2020-01-01')");
    cluster.waitUntilConverged();
    String tombstones =
        "rowship.tombstone_"
            + cluster.queryString(
                "head",
                "SELECT table_id FROM rowship.replicated_table WHERE relation = 'item'::regclass");
    for (String office : damaged) {
      executeWithoutCapture(
          office,
          "DELETE FROM public.item WHERE name = 'new'; INSERT INTO public.item TABLE public.old_item; DELETE FROM public.rate WHERE zone = 'a'; DELETE FROM "
              + tombstones
              + " WHERE compact_key = int8send(-9000)");
    }
    cluster.kill("head", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.BOTH);
    Waits.waitUntilAsserted(() -> assertThat(getRepairCounts().get(1)).isPositive());
    // The hub's remaining repairs must precede the end of the wait, which expedites the depot's.
    cluster.executeAsAdmin(
        "head", "INSERT INTO rowship.comparison_request (peer_id, is_urgent) VALUES (2, true)");
    cluster.runCommand("wait").assertSuccess();
    Waits.waitUntilAsserted(cluster::assertCopiesEqual);
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT id || name FROM item WHERE id IN (-9000, 9000, 20000) ORDER BY id"))
        .containsExactly("9000new", "20000new");
    Waits.waitUntilAsserted(() -> assertThat(getRepairCounts()).containsExactly(0L, 4L, 4L));
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT kind || ' ' || state FROM rowship.conflict WHERE row_key -> 'id' = '9000'"))
        .containsExactly("repair superseded");
    assertThat(AntiEntropyFindings.listFindings(cluster.getCluster()))
        .contains("anti-entropy at depot-1 repaired 4 rows");
  }

  @Test
  void deliversALostConflictPeriodically() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE item SET name = 'loser' WHERE id BETWEEN 1001 AND 2500");
    cluster.execute("depot-1", "UPDATE item SET name = 'winner' WHERE id BETWEEN 1001 AND 2500");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "depot-1",
        "DELETE FROM rowship.conflict_entry WHERE row_key -> 'id' = '2400'; UPDATE rowship.anti_entropy SET run_interval = '1 s'");
    cluster.waitUntilValue(
        "depot-1",
        "SELECT state || ' ' || (losing_row ->> 'name') FROM rowship.conflict WHERE row_key -> 'id' = '2400'",
        "open loser");
    cluster.executeAsAdmin("depot-1", "UPDATE rowship.anti_entropy SET run_interval = DEFAULT");
  }

  @Test
  void leavesAChangeInTransitToItsChannel() throws Exception {
    try (Connection connection = cluster.connect("depot-1")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "SELECT FROM item WHERE id = 1 FOR UPDATE");
      cluster.execute(
          "head",
          "BEGIN; UPDATE item SET name = 'blocked' WHERE id IN (1, 2); DELETE FROM item WHERE id = 3; COMMIT");
      cluster.waitUntilValue("hub-1", "SELECT name FROM item WHERE id = 2", "blocked");
      executeWithoutCapture(
          "depot-1",
          "DELETE FROM public.item WHERE id = 4; INSERT INTO rowship.comparison_request (peer_id, is_urgent) VALUES (2, false)");
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM rowship.comparison_request", 0);
      assertThat(cluster.queryStrings("depot-1", "SELECT name FROM item WHERE id IN (2, 3, 4)"))
          .containsExactly("seed", "seed", "seed");
    }
    cluster.waitUntilConverged();
    assertThat(AntiEntropyFindings.listFindings(cluster.getCluster()))
        .containsExactly("anti-entropy at depot-1 repaired 1 rows");
  }

  @Test
  void reportsUncapturedWritesAndOverwritesNothing() throws Exception {
    executeWithoutCapture(
        "depot-1",
        "UPDATE public.item SET name = 'uncaptured' WHERE id = 5; INSERT INTO public.item (id, name) VALUES (30000, 'uncaptured')");
    Comparisons.runAntiEntropy(cluster);
    Waits.waitUntilAsserted(
        () -> {
          JsonNode status = cluster.runCommand("status", "--json").parseJson();
          assertThat(status.at("/offices/2/anti_entropy/neighbors/0/differing_rows").asInt())
              .isEqualTo(2);
          assertThat(status.at("/problems/0/message").asText())
              .contains("public.item", "{\"id\": 5}");
        });
    assertThat(getRepairCounts()).containsOnly(0L);
    cluster.runCommand("verify", "--repair").assertSuccess();
    Comparisons.runAntiEntropy(cluster);
    assertThat(AntiEntropyFindings.listFindings(cluster.getCluster())).isEmpty();
  }

  @Test
  void namesSchemaDifferencesAndTheRowsThatReadersSeeDifferently() throws Exception {
    String redefinition =
        "CREATE OR REPLACE FUNCTION public.normalize_name(name text) RETURNS text IMMUTABLE RETURN ";
    executeWithoutCapture(
        "depot-1",
        redefinition + "name; ALTER TABLE public.rate DROP CONSTRAINT rate_item_id_fkey");
    cluster.execute(
        "depot-1",
        "INSERT INTO city (id, name, code) VALUES (1, 'Split', NULL), (2, 'split', NULL), (3, 'Pula', 'PU')");
    cluster.executeAsAdmin(
        "depot-1", "INSERT INTO rowship.comparison_request (peer_id, is_urgent) VALUES (2, true)");
    cluster.runCommand("wait").assertSuccess();
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.runCommand("verify").assertFailure("Differing rows: 2.").stdout())
                .contains(
                    "evicted row",
                    "{\"id\":3}",
                    "function public.normalize_name(text) is RETURN name at depot-1",
                    "constraint rate_item_id_fkey of public.rate is missing at depot-1"));
    assertThat(cluster.runCommand("status").stdout()).contains("rate_item_id_fkey");
    assertThat(cluster.runCommand("doctor", "--office", "depot-1").stdout())
        .contains("rate_item_id_fkey");

    cluster.execute("depot-1", "DELETE FROM city");
    executeWithoutCapture(
        "depot-1",
        redefinition
            + "lower(name); ALTER TABLE public.rate ADD CONSTRAINT other_name FOREIGN KEY (item_id) REFERENCES public.item NOT VALID");
    Comparisons.runAntiEntropy(cluster);
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void findsNothingUnderLiveTraffic() throws Exception {
    cluster.slowLink("depot-1", 20, 100);
    AtomicBoolean isRunning = new AtomicBoolean(true);
    ExecutorService executor = Executors.newCachedThreadPool();
    List<Future<Void>> writers =
        cluster.getOfficeNames().stream()
            .map(office -> executor.submit(() -> writeRandomEdits(office, isRunning)))
            .toList();
    try {
      for (int round = 0; round < 4; round++) {
        Comparisons.runAntiEntropy(cluster);
        assertThat(AntiEntropyFindings.listFindings(cluster.getCluster())).isEmpty();
      }
    } finally {
      isRunning.set(false);
      executor.shutdown();
    }
    for (Future<Void> writer : writers) {
      writer.get();
    }
  }

  private static Void writeRandomEdits(String office, AtomicBoolean isRunning) throws Exception {
    try (Connection connection = cluster.connect(office)) {
      for (int index = 0; isRunning.get(); index++) {
        Sql.update(
            connection,
            index % 3 == 0
                ? "DELETE FROM item WHERE id = ?"
                : "INSERT INTO item VALUES (?, random()) ON CONFLICT (id) DO UPDATE SET name = excluded.name",
            ThreadLocalRandom.current().nextInt(5000, 5300));
        Thread.sleep(5);
      }
    }
    return null;
  }

  private static List<Long> getRepairCounts() throws Exception {
    return cluster.runCommand("status", "--json").parseJson().findValues("repaired_rows").stream()
        .map(JsonNode::asLong)
        .toList();
  }

  private static void executeWithoutCapture(String office, String script) throws Exception {
    cluster.executeAsAdmin(office, "SET session_replication_role = replica; " + script);
  }
}
