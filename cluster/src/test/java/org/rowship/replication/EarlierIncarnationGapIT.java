package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.GapRule;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An earlier incarnation has too many gaps to keep, so they are closed without proof. */
final class EarlierIncarnationGapIT {
  /** Leaves about 100 gaps among single counters in each transaction after the first. */
  private static final String UPSERTS =
      """
      DO $$ BEGIN FOR n IN 0..%d LOOP
        INSERT INTO item SELECT generate_series(1, 100) ON CONFLICT (id) DO UPDATE SET amount = item.amount + 1;
        COMMIT;
      END LOOP; END $$""";

  private final TestCluster cluster =
      Fixtures.createCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "");

  /**
   * Below the limit of a restored backlog, the log delivers it in order. Above, a comparison does.
   */
  @ParameterizedTest
  @ValueSource(ints = {10_000, GapRule.MAX_RESTORED_RANGE_COUNT + 5000})
  void deliversATransactionThatWasOpenInTheBackup(int gapCount) throws Exception {
    try (TestCluster ignored = cluster.withExpectedDamage().start()) {
      for (String office : cluster.getOfficeNames()) {
        cluster.executeAsAdmin(office, "UPDATE rowship.anti_entropy SET run_interval = NULL");
      }
      long origin = cluster.queryLong("depot", "SELECT rowship.get_origin()");
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.execute("depot", "INSERT INTO item VALUES (-2)");
      Backups backups = new Backups(cluster, "depot");
      Path backup;
      long counter;
      try (Connection open =
          Fixtures.beginTransaction(cluster, "depot", "INSERT INTO item VALUES (-1, 7)")) {
        counter = Fixtures.queryLong(open, "SELECT _counter FROM item WHERE id = -1");
        cluster.execute("depot", UPSERTS.formatted(gapCount / 100));
        backup = backups.createBaseBackup();
        cluster.start("depot", ProcessKind.AGENT);
        // In a segment of its own, the change is a sample of the depot's history.
        cluster.waitUntilValue("head", "SELECT sum(amount) FROM item", gapCount);
        open.commit();
      }
      cluster.waitUntilConverged();

      cluster.cutLink("depot");
      backups.restoreBaseBackup(backup);
      cluster.start("depot", ProcessKind.BOTH);
      boolean isGapClosed = gapCount > GapRule.MAX_RESTORED_RANGE_COUNT;
      long lastCounter = cluster.queryLong("depot", "SELECT max(_counter) FROM item");
      Waits.waitUntilAsserted(
          () -> assertThat(readCounters("depot", origin).contains(lastCounter)).isTrue());
      assertThat(readCounters("depot", origin).contains(counter)).isEqualTo(isGapClosed);
      assertThat(cluster.queryStrings("depot", Fixtures.selectAmount(-1))).isEmpty();
      cluster.healLink("depot");

      cluster.waitUntilConverged();
      assertThat(cluster.queryLong("depot", Fixtures.selectAmount(-1))).isEqualTo(7);
      assertThat(cluster.queryLong("depot", "SELECT repaired_row_count FROM rowship.anti_entropy"))
          .isEqualTo(isGapClosed ? 1 : 0);
      Waits.waitUntilAsserted(
          () -> assertThat(GapRule.isFragmented(readCounters("depot", origin))).isFalse());
    }
  }

  /** A crash leaves the same state as the restore of a disk snapshot. */
  @Test
  void keepsGapOfOpenTransactionWithoutSignOfRestore() throws Exception {
    try (TestCluster ignored = cluster.start()) {
      long origin = cluster.queryLong("depot", "SELECT rowship.get_origin()");
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.cutLink("depot");
      cluster.execute("depot", "INSERT INTO item VALUES (-2)");
      long counter;
      try (Connection open =
          Fixtures.beginTransaction(cluster, "depot", "INSERT INTO item VALUES (-1, 7)")) {
        counter = Fixtures.queryLong(open, "SELECT _counter FROM item WHERE id = -1");
        cluster.execute("depot", UPSERTS.formatted(100));
        cluster.kill("depot", ProcessKind.DATABASE);
      }
      cluster.start("depot", ProcessKind.BOTH);

      long lastCounter = cluster.queryLong("depot", "SELECT max(_counter) FROM item");
      Waits.waitUntilAsserted(
          () -> assertThat(readCounters("depot", origin).contains(lastCounter)).isTrue());
      assertThat(readCounters("depot", origin).contains(counter)).isFalse();
    }
  }

  @Test
  void gapsThatTheReleasedBuildStoredCloseAfterTheUpgrade() throws Exception {
    try (TestCluster ignored = cluster.startReleased()) {
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.execute("depot", UPSERTS.formatted(100));
      long origin = cluster.queryLong("depot", "SELECT _origin FROM item WHERE id = 1");
      cluster.kill("depot", ProcessKind.DATABASE);
      cluster.runReleasedCommand("cluster", "start", "depot").assertSuccess();
      cluster.waitUntilValue("head", "SELECT sum(amount) FROM item", 10_000);
      assertThat(GapRule.isFragmented(readCounters("head", origin))).isTrue();

      for (String office : cluster.getOfficeNames()) {
        cluster.kill(office, ProcessKind.AGENT);
        cluster.start(office, ProcessKind.AGENT);
      }

      Waits.waitUntilAsserted(
          () -> assertThat(GapRule.isFragmented(readCounters("head", origin))).isFalse());
      cluster.waitUntilConverged();
    }
  }

  private CounterSet readCounters(String office, long origin) throws SQLException {
    try (Connection connection = cluster.connectAsAdmin(office)) {
      return VersionVectorStore.APPLIED.read(connection).getCounters(origin);
    }
  }
}
