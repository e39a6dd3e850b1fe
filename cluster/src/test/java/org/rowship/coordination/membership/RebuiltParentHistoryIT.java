package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.Marks;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A depot's history is checked although its rebuilt hub has no sample of it. */
class RebuiltParentHistoryIT {
  private static final String HUB = "hub";
  private static final String DEPOT = "depot";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub}",
              "item: {}",
              "CREATE TABLE item (id bigint PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item SELECT i, 'seed' FROM generate_series(1, 10) i")
          .withExpectedDamage();

  @Test
  void restoreMakesNoConflict() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'in backup' WHERE id = 1");
    Backups backups = new Backups(cluster, DEPOT);
    Path backup = backups.createBaseBackup();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'after backup' WHERE id = 2");
    replaceRowsAndRebuildHub("1, 2");
    backups.restoreBaseBackup(backup);
    cluster.start(DEPOT, ProcessKind.BOTH);

    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 1, "later");
  }

  @Test
  void restoreMakesNoConflictWhileTheOfficeWithTheSampleIsOffline() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'in backup' WHERE id = 7");
    Path backup = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    replaceRowsAndRebuildHub("7");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.restoreDisk(DEPOT, backup);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 7", "later");
    cluster.start("head", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 7, "later");
  }

  @Test
  void restoreMakesNoConflictIfTheNeighborWithTheLogConnectsLast() throws Exception {
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.execute(HUB, "UPDATE item SET name = 'in backup' WHERE id = 8");
    Path backup = cluster.copyDisk(HUB);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.execute(HUB, "UPDATE item SET name = 'later' WHERE id = 8");
    cluster.waitUntilConverged();
    cluster.deleteDisk("head");
    cluster.start("head", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.restoreDisk(HUB, backup);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.waitUntilValue(HUB, "SELECT name FROM item WHERE id = 8", "later");
    cluster.start(DEPOT, ProcessKind.AGENT);

    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 8, "later");
  }

  @Test
  void keepsEditUnderReusedIdOfWhichNoOfficeHasASample() throws Exception {
    String definition = HaltIT.pinOrigin(cluster, DEPOT);
    long sharedCounter =
        cluster.queryLong(
            DEPOT, "UPDATE item SET name = 'shared' WHERE id = 10 RETURNING _origin_counter");
    cluster.waitUntilConverged();
    Path snapshot = cluster.copyDisk(DEPOT);
    // A crash skips counters, and their closed gap would tell the histories apart.
    HaltIT.rollBackDatabase(cluster, DEPOT, snapshot, sharedCounter + 1);
    cluster.start(DEPOT, ProcessKind.AGENT);
    long counter =
        cluster.queryLong(
            DEPOT, "UPDATE item SET name = 'first' WHERE id = 3 RETURNING _origin_counter");
    replaceRowsAndRebuildHub("3, 4");
    cluster.kill("head", ProcessKind.AGENT);
    HaltIT.rollBackDatabase(cluster, DEPOT, snapshot, counter);
    cluster.execute(DEPOT, "UPDATE item SET name = 'second' WHERE id = 4");
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 3", "later");
    cluster.start("head", ProcessKind.AGENT);

    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 4, "later", "second");
  }

  @Test
  void keepsEditWhoseReusedIdReachesTheHubAfterTheHandshake() throws Exception {
    String definition = HaltIT.pinOrigin(cluster, DEPOT);
    Path snapshot = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    long counter =
        cluster.queryLong(
            DEPOT, "UPDATE item SET name = 'first' WHERE id = 5 RETURNING _origin_counter");
    cluster.waitUntilConverged();
    cluster.execute("head", "UPDATE item SET name = 'later' WHERE id IN (5, 6)");
    // The hub relays its first copy only to a depot that lacks most of it.
    cluster.execute("head", "INSERT INTO item SELECT generate_series(100, 20000)");
    cluster.waitUntilConverged();
    HaltIT.rollBackDatabase(cluster, DEPOT, snapshot, counter);
    cluster.execute(DEPOT, "UPDATE item SET name = 'second' WHERE id = 6");
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.deleteDisk(HUB);
    try (Connection sender = cluster.connectAsAdmin("head")) {
      // The lock delays the head office's snapshot.
      Sql.execute(sender, "BEGIN; LOCK TABLE rowship.missing_base");
      FutureTask<Boolean> rebuild =
          new FutureTask<>(
              () -> {
                cluster.start(HUB, ProcessKind.BOTH);
                return true;
              });
      new Thread(rebuild).start();
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) > 0 FROM pg_locks w JOIN pg_locks m USING (pid) WHERE NOT w.granted AND m.relation = 'rowship.migration_column'::regclass",
          "t");
      cluster.start(DEPOT, ProcessKind.AGENT);
      Waits.waitUntilAsserted(
          () -> {
            try (Connection depot = cluster.connectAsAdmin(DEPOT)) {
              assertThat(new Marks(depot).get(2).versionVector().filterOffice(1).isEmpty())
                  .as("the empty hello has reset the mark")
                  .isTrue();
            }
          });
      try (Connection receiver = cluster.connectAsAdmin(HUB)) {
        // This lock delays the hub's merge, while the hub offers the snapshot to the depot.
        Sql.execute(receiver, "BEGIN; LOCK TABLE rowship.missing_base");
        Sql.execute(sender, "COMMIT");
        cluster.waitUntilValue(HUB, "SELECT count(*) > 0 FROM rowship.outgoing_state", "t");
        cluster.runCommand("wait", "--office", DEPOT, "--timeout", "3s");
        assertThat(cluster.queryString(DEPOT, "SELECT name FROM item WHERE id = 6"))
            .isEqualTo("second");
      }
      rebuild.get();
    }

    cluster.waitUntilValue(DEPOT, "SELECT max(kind) FROM rowship.halt", "ROLLBACK");
    cluster.kill(DEPOT, ProcessKind.BOTH);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", DEPOT).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(DEPOT, "SELECT has_rows FROM rowship.local_state", "t");
    cluster.runCommand("office", "adopt", "--office", DEPOT).assertSuccess();
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 6, "later", "second");
  }

  private static void replaceRowsAndRebuildHub(String ids) throws Exception {
    cluster.waitUntilConverged();
    cluster.execute("head", "UPDATE item SET name = 'later' WHERE id IN (" + ids + ")");
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.deleteDisk(HUB);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.waitUntilValue(HUB, "SELECT has_rows FROM rowship.local_state", "t");
  }
}
