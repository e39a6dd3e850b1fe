package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** An office comes back with an old disk, and nobody tells the product. */
class RestoreIT {
  @RegisterExtension
  static final TestCluster cluster = LiveTraffic.createCluster(TestCluster.CHAIN, 1000);

  @Test
  void restoresFileCopyOfHub() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-1")) {
      Path copy = cluster.copyDisk("hub-1");
      cluster.start("hub-1", ProcessKind.BOTH);
      editAfterBackup("hub-1", 100);
      cluster.restoreDisk("hub-1", copy);
      editAfterRestore("hub-1", 100);
      traffic.assertDelivered();
      assertBothTimelinesSurvive(100);
    }
  }

  @Test
  void restoresDumpIntoRunningServer() throws Exception {
    Backups backups = new Backups(cluster, "depot-1");
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "hub-1")) {
      Path dump;
      try (Connection open = openTransaction("depot-1", 210)) {
        dump = backups.createDump();
        open.commit();
      }
      editAfterBackup("depot-1", 200);
      backups.restoreDump(dump);
      editAfterRestore("depot-1", 200);
      traffic.assertDelivered();
      assertBothTimelinesSurvive(200);
      assertThat(readNames(210, 211)).isEqualTo("open,uncaptured");
    }
  }

  @Test
  void restoresBaseBackupOfHeadOffice() throws Exception {
    Backups backups = new Backups(cluster, "head");
    try (LiveTraffic traffic = new LiveTraffic(cluster, "hub-1", "depot-1")) {
      Path backup;
      try (Connection open = openTransaction("head", 310)) {
        backup = backups.createBaseBackup();
        open.commit();
      }
      editAfterBackup("head", 300);
      backups.restoreBaseBackup(backup);
      editAfterRestore("head", 300);
      traffic.assertDelivered();
      assertBothTimelinesSurvive(300);
      assertThat(readNames(310, 311)).isEqualTo("open,uncaptured");
    }
  }

  @Test
  void doesNotReuseKeysAfterClockWasAhead() throws Exception {
    Path copy = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.executeAsAdmin(
        "depot-1",
        "SELECT setval('rowship.key_counter', (rowship.next_key() & ((1::int8 << 51) - 1)) + 86400000000)");
    long key =
        cluster.queryLong(
            "depot-1", "INSERT INTO item VALUES (rowship.next_key(), 'tomorrow') RETURNING id");
    cluster.execute("depot-1", "DELETE FROM item WHERE id = " + key);
    cluster.execute("depot-1", "UPDATE item SET name = 'sent' WHERE id = 400");
    cluster.waitUntilValue("hub-1", "SELECT name FROM item WHERE id = 400", "sent");
    cluster.restoreDisk("depot-1", copy);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.waitUntilValue("depot-1", "SELECT rowship.next_key() > " + key, "t");
  }

  /** Leaves a counter gap, and after it a committed change that is only in the outbox. */
  private static Connection openTransaction(String office, int id) throws Exception {
    cluster.kill(office, ProcessKind.AGENT);
    Connection open = cluster.connect(office);
    open.setAutoCommit(false);
    Sql.update(open, "UPDATE item SET name = 'open' WHERE id = ?", id);
    cluster.execute(office, "UPDATE item SET name = 'uncaptured' WHERE id = " + (id + 1));
    return open;
  }

  private static void editAfterBackup(String office, int id) throws Exception {
    cluster.start(office, ProcessKind.BOTH);
    cluster.execute(
        office,
        "UPDATE item SET name = 'before' WHERE id IN (%d, %d); DELETE FROM item WHERE id = %d"
            .formatted(id, id + 1, id + 2));
    for (String other : cluster.getOfficeNames()) {
      cluster.waitUntilValue(other, "SELECT name FROM item WHERE id = " + id, "before");
    }
  }

  /** Edits while the agent is down, so that the edits draw the counters that were used before. */
  private static void editAfterRestore(String office, int id) throws Exception {
    cluster.start(office, ProcessKind.DATABASE);
    assertThat(cluster.queryString(office, "SELECT name FROM item WHERE id = " + id))
        .isEqualTo("seed");
    cluster.execute(
        office, "UPDATE item SET name = 'after' WHERE id IN (%d, %d)".formatted(id + 1, id + 3));
    cluster.start(office, ProcessKind.AGENT);
  }

  private static void assertBothTimelinesSurvive(int id) throws SQLException {
    assertThat(readNames(id, id + 3)).isEqualTo("before,after,after");
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT concat(losing_row ->> 'id', ' ', losing_row ->> 'name') FROM rowship.conflict WHERE (row_key ->> 'id')::int8 BETWEEN ? AND ?",
                id,
                id + 99))
        .containsExactly((id + 1) + " before");
  }

  private static String readNames(int firstId, int lastId) throws SQLException {
    return cluster.queryString(
        "head",
        "SELECT string_agg(name, ',' ORDER BY id) FROM item WHERE id BETWEEN ? AND ?",
        firstId,
        lastId);
  }
}
