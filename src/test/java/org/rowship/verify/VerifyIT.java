package org.rowship.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.config.OfficeDirectory;
import org.rowship.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

class VerifyIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, name text, price numeric)")
          .withSeed(
              "INSERT INTO item SELECT n, 'item ' || n, 1.0 FROM generate_series(1, 20000) n");

  private static VerifyReport verify() throws Exception {
    return Verifier.verify(
        OfficeDirectory.open(cluster.getOffice("head").getDirectory()), TestCluster.TIMEOUT);
  }

  private static void executeWithoutCapture(String office, String script) throws Exception {
    cluster.executeAsAdmin(office, "SET session_replication_role = replica; " + script);
  }

  @Test
  void namesARowWhoseValueDiffersUnderTheSameStamp() throws Exception {
    cluster.runCommand("verify").assertSuccess();
    executeWithoutCapture("depot-1", "UPDATE public.item SET price = 1.00 WHERE id = 7000");
    CommandResult result =
        cluster.runCommand("verify", "--json").assertFailure("Differing rows: 1.");
    assertThat(result.parseJson().at("/differences/0/key").toString()).isEqualTo("{\"id\":7000}");
    assertThat(result.parseJson().at("/differences/0/copies/1/offices").toString())
        .isEqualTo("[\"depot-1\"]");
    executeWithoutCapture("depot-1", "UPDATE public.item SET price = 1.0 WHERE id = 7000");
    assertThat(verify().identical()).isTrue();
  }

  @Test
  void failsWhenAnOfficeIsUnreachable() throws Exception {
    cluster.cutLink("depot-1");
    cluster.runCommand("verify", "--timeout", "3s").assertFailure("depot-1");
    cluster.healLink("depot-1");
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  void reportsNothingUnderLiveTraffic() throws Exception {
    cluster.slowLink("depot-1", 50, 100);
    AtomicBoolean isRunning = new AtomicBoolean(true);
    ExecutorService executor = Executors.newCachedThreadPool();
    List<Future<?>> writers = new ArrayList<>();
    for (String office : cluster.getOfficeNames()) {
      writers.add(executor.submit(() -> writeRandomEdits(office, isRunning)));
    }
    try {
      long inTransitRowCount = 0;
      for (int round = 0; round < 5; round++) {
        VerifyReport report = verify();
        assertThat(report.identical()).as(report.formatText()).isTrue();
        inTransitRowCount +=
            report.tables().stream().mapToLong(VerifyReport.TableResult::inTransitRowCount).sum();
      }
      assertThat(inTransitRowCount).isPositive();
    } finally {
      isRunning.set(false);
      executor.shutdown();
    }
    for (Future<?> writer : writers) {
      writer.get();
    }
  }

  private static Void writeRandomEdits(String office, AtomicBoolean isRunning) throws Exception {
    try (Connection connection = cluster.connect(office)) {
      while (isRunning.get()) {
        int id = ThreadLocalRandom.current().nextInt(1, 500);
        Sql.update(
            connection,
            ThreadLocalRandom.current().nextInt(4) == 0
                ? "DELETE FROM item WHERE id = ?"
                : "INSERT INTO item (id, price) VALUES (?, random()) ON CONFLICT (id) DO UPDATE SET price = excluded.price",
            id);
        Thread.sleep(Duration.ofMillis(5).toMillis());
      }
    }
    return null;
  }
}
