package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * The urgent comparisons of an office with several neighbors, while {@code wait} waits for them.
 */
class SharedComparisonIT {
  private static final String REQUEST_COMPARISONS =
      "INSERT INTO rowship.comparison_request (peer_id, is_urgent) SELECT generate_series(2, 4), true";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub-1: {id: 2, parent: head}\nhub-2: {id: 3, parent: head}\nhub-3: {id: 4, parent: head}\n",
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item SELECT generate_series(1, 20000), 'seed'")
          .withExpectedDamage();

  @BeforeEach
  void stopPeriodicComparisons() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET run_interval = NULL");
    }
    cluster.waitUntilConverged();
  }

  /** Each office lacks another row, and hub-3 has one with other values. */
  @Test
  void repairsAndReportsEachPair() throws Exception {
    cluster.execute("head", "INSERT INTO item SELECT generate_series(30001, 30004), 'new'");
    Comparisons.runAntiEntropy(cluster);
    int key = 30_001;
    for (String office : cluster.getOfficeNames()) {
      executeWithoutCapture(office, "DELETE FROM public.item WHERE id = " + key++);
    }
    executeWithoutCapture("hub-3", "UPDATE public.item SET name = 'other' WHERE id = 15000");
    cluster.executeAsAdmin("head", REQUEST_COMPARISONS);
    cluster.runCommand("wait").assertSuccess();

    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM item WHERE name = 'new'"))
          .as(office)
          .isEqualTo(4);
    }
    try (Connection head = cluster.connectAsAdmin("head")) {
      assertThat(
              Sql.queryInts(
                  head, "SELECT differing_row_count FROM rowship.comparison ORDER BY peer_id"))
          .containsExactly(0, 0, 1);
    }
    executeWithoutCapture("hub-3", "UPDATE public.item SET name = 'seed' WHERE id = 15000");
    Comparisons.runAntiEntropy(cluster);
  }

  /** A lock at one hub keeps the comparisons of the head office pending. */
  @Test
  void namesComparisonAndBlamesNoOtherOffice() throws Exception {
    AdminClient client =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    try (Connection blocker = cluster.connect("hub-2")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE item");
      cluster.executeAsAdmin("head", REQUEST_COMPARISONS);
      Waits.waitUntilAsserted(
          () ->
              assertThat(Convergence.tryAwaitConvergence(client, Duration.ofSeconds(3)).behind())
                  .singleElement()
                  .satisfies(
                      delay ->
                          assertThat(delay.office() + ": " + delay.cause())
                              .startsWith("head: it is comparing")
                              .containsPattern("hub-2: [0-9,]+ rows so far")));
    }
    cluster.waitUntilConverged();
  }

  private static void executeWithoutCapture(String office, String script) throws Exception {
    cluster.executeAsAdmin(office, "SET session_replication_role = replica; " + script);
  }
}
