package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * An office comes back with an origin that it must not use. Pinning the origin stands in for a
 * resumed memory snapshot.
 */
class HaltIT {
  private static final String DEPOT = "depot-1";

  @RegisterExtension
  static final TestCluster cluster =
      LiveTraffic.createCluster("head: {id: 1}\ndepot-1: {id: 3, parent: head}", 1000);

  /** With 20 more edits, the depot has drawn every counter that the head office knows. */
  @ParameterizedTest
  @CsvSource({"100, 0", "200, 20"})
  void haltsAfterRollbackAndKeepsEditsOfBothHistories(int id, int extraEditCount) throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head")) {
      String definition = pinOrigin(cluster, DEPOT);
      Path snapshot = cluster.copyDisk(DEPOT);
      cluster.start(DEPOT, ProcessKind.BOTH);
      cluster.execute(
          DEPOT, "UPDATE item SET name = 'first' WHERE id BETWEEN %d AND %d".formatted(id, id + 9));
      cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = " + id, "first");
      long counter =
          cluster.queryLong(
              DEPOT, "SELECT min(_origin_counter) FROM item WHERE name = 'first' AND id >= " + id);

      cluster.restoreDisk(DEPOT, snapshot);
      cluster.start(DEPOT, ProcessKind.DATABASE);
      cluster.executeAsAdmin(
          DEPOT, "SELECT setval('rowship.change_counter', " + counter + ", false)");
      cluster.execute(
          DEPOT,
          "UPDATE item SET name = 'second' WHERE id = %d; DELETE FROM item WHERE id = %d; INSERT INTO item SELECT -%1$d - i, 'second' FROM generate_series(0, %d) i"
              .formatted(id, id + 10, extraEditCount));
      assertStaysHalted("rolled back");
      assertThat(
              cluster.queryLong(
                  "head",
                  "SELECT count(*) FROM item WHERE id <= -" + id + " AND id > -" + (id + 50)))
          .isZero();

      cluster.runCommand("office", "recover", "--office", DEPOT).assertFailure("restart");
      cluster.executeAsAdmin(DEPOT, definition);
      assertThat(
              cluster
                  .runCommand("office", "recover", "--office", DEPOT, "--dry-run")
                  .assertSuccess()
                  .stdout())
          .contains("Would set");
      cluster.runCommand("office", "recover", "--office", DEPOT).assertSuccess();
      cluster.start(DEPOT, ProcessKind.AGENT);
      cluster.waitUntilValue(DEPOT, "SELECT has_rows FROM rowship.local_state", "t");
      cluster.runCommand("office", "adopt", "--office", DEPOT).assertSuccess();
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM item WHERE id <= -" + id + " AND id > -" + (id + 50),
          extraEditCount + 1);
      traffic.assertDelivered();
    }
    assertThat(
            cluster.queryLong(
                DEPOT,
                "SELECT count(*) FROM item WHERE name = 'first' AND id BETWEEN ? AND ?",
                id,
                id + 9))
        .isEqualTo(10);
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT coalesce(losing_row ->> 'name', 'deleted') FROM rowship.conflict WHERE (row_key ->> 'id')::int8 BETWEEN ? AND ?",
                id,
                id + 99))
        .containsExactlyInAnyOrder("second", "deleted");
  }

  /**
   * The depot has a new origin, and has not drawn the newest counters that the head office knows.
   */
  @Test
  void haltsAfterRollbackWithEditsAndRestart() throws Exception {
    String definition = pinOrigin(cluster, DEPOT);
    Path snapshot = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.execute(DEPOT, "UPDATE item SET name = 'lost' WHERE id BETWEEN 400 AND 409");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 400", "lost");
    long counter =
        cluster.queryLong(DEPOT, "SELECT min(_origin_counter) FROM item WHERE name = 'lost'");

    cluster.restoreDisk(DEPOT, snapshot);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.executeAsAdmin(
        DEPOT, "SELECT setval('rowship.change_counter', " + counter + ", false)");
    cluster.execute(DEPOT, "INSERT INTO item VALUES (-400, 'reused')");
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(DEPOT, "SELECT max(kind) FROM rowship.halt", "ROLLBACK");

    cluster.kill(DEPOT, ProcessKind.BOTH);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", DEPOT).assertSuccess();
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue(DEPOT, "SELECT count(*) FROM item WHERE name = 'lost'", 10);
    cluster.runCommand("office", "adopt", "--office", DEPOT).assertSuccess();
    cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE name = 'reused'", 1);
    cluster.waitUntilConverged();
  }

  @Test
  void takesItsCopyFromTheParentIfTheHaltingChildHasMoved() throws Exception {
    try (TestCluster chain =
        new TestCluster(
                "head: {id: 1}\nhub: {id: 2, parent: head}\ndepot: {id: 3, parent: hub}",
                "item: {}",
                "CREATE TABLE item (id int PRIMARY KEY, name text)")
            .start()) {
      chain.waitUntilConverged();
      String definition = pinOrigin(chain, "hub");
      Path snapshot = chain.copyDisk("hub");
      chain.kill("head", ProcessKind.AGENT);
      chain.start("hub", ProcessKind.BOTH);
      chain.execute("hub", "INSERT INTO item VALUES (1, 'first')");
      chain.waitUntilValue("depot", "SELECT count(*) FROM item", 1);
      long counter = chain.queryLong("depot", "SELECT _origin_counter FROM item");

      rollBackDatabase(chain, "hub", snapshot, counter);
      chain.execute("hub", "INSERT INTO item VALUES (2, 'second')");
      chain.executeAsAdmin("hub", definition);
      chain.start("hub", ProcessKind.AGENT);
      chain.waitUntilValue("hub", "SELECT max(kind) FROM rowship.halt", "ROLLBACK");
      chain.start("head", ProcessKind.AGENT);
      chain.runCommand("office", "move", "depot", "--parent", "head").assertSuccess();
      chain.waitUntilValue("head", "SELECT count(*) FROM item", 1);

      chain.kill("hub", ProcessKind.BOTH);
      chain.start("hub", ProcessKind.DATABASE);
      chain.runCommand("office", "recover", "--office", "hub").assertSuccess();
      chain.start("hub", ProcessKind.AGENT);
      chain.waitUntilValue("hub", "SELECT has_rows FROM rowship.local_state", "t");
      chain.runCommand("office", "adopt", "--office", "hub").assertSuccess();
      chain.waitUntilValue(
          "depot", "SELECT string_agg(name, ' ' ORDER BY id) FROM item", "first second");
      chain.waitUntilConverged();
    }
  }

  @Test
  void resumesAfterACloneHasStoppedAndKeepsEditsOfBoth() throws Exception {
    cluster.execute(DEPOT, "UPDATE item SET name = 'shared' WHERE id = 300");
    cluster.waitUntilConverged();
    String definition = pinOrigin(cluster, DEPOT);
    Path original = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'clone' WHERE id = 301");
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 301", "clone");

    cluster.restoreDisk(DEPOT, original);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.execute(DEPOT, "UPDATE item SET name = 'original' WHERE id = 302");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.executeAsAdmin(DEPOT, definition);
    cluster.start(DEPOT, ProcessKind.AGENT);
    assertThat(
            cluster.queryStrings(DEPOT, "SELECT name FROM item WHERE id IN (301, 302) ORDER BY id"))
        .containsExactly("clone", "original");
  }

  /** The neighbor's newest samples are all of a later incarnation. */
  @Test
  void provesABackupThatHasAllOfItsIncarnation() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'backup' WHERE id = 500");
    Path backup = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    for (int index = 0; index < 10; index++) {
      cluster.execute(DEPOT, "UPDATE item SET name = " + index + " WHERE id = 500");
      cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 500", index);
    }

    cluster.restoreDisk(DEPOT, backup);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 500, "9");
  }

  /**
   * The head office has no sample of the edit, and the depot has lost nothing of its incarnation.
   */
  @Test
  void logsNoConflictForACompleteBackupWithoutASample() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.execute(DEPOT, "UPDATE item SET name = 'backup' WHERE id = 501");
    Path backup = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    // Without outbox rows, the edit travels in a snapshot.
    cluster.executeAsAdmin(
        DEPOT,
        "TRUNCATE rowship.outbox_0, rowship.outbox_1, rowship.outbox_2; UPDATE rowship.local_state SET slot_name = NULL");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = 501", "backup");
    cluster.execute("head", "UPDATE item SET name = 'later' WHERE id = 501");

    cluster.restoreDisk(DEPOT, backup);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.waitUntilConverged();
    UncheckedRollbackIT.assertValues(cluster, 501, "later");
  }

  /** Makes the origin survive a restart, and returns the statement that undoes this. */
  static String pinOrigin(TestCluster cluster, String office) throws Exception {
    String definition =
        cluster.queryString(office, "SELECT pg_get_functiondef('rowship.get_origin'::regproc)");
    cluster.executeAsAdmin(
        office,
        "CREATE OR REPLACE FUNCTION rowship.get_origin() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN %d; END'"
            .formatted(cluster.queryLong(office, "SELECT rowship.get_origin()")));
    return definition;
  }

  /** Starts the database from {@code snapshot}. Its next change gets {@code nextCounter}. */
  static void rollBackDatabase(TestCluster cluster, String office, Path snapshot, long nextCounter)
      throws Exception {
    cluster.restoreDisk(office, snapshot);
    cluster.start(office, ProcessKind.DATABASE);
    cluster.executeAsAdmin(
        office,
        "SELECT setval('rowship.change_counter', greatest(1, %1$s - 1), %1$s > 1)"
            .formatted(nextCounter));
  }

  /** The second run has no link, so only the stored halt can stop it. */
  private static void assertStaysHalted(String expectedCause) throws Exception {
    cluster.runCommand("run", "--office", DEPOT).assertFailure(expectedCause);
    assertThat(cluster.runCommand("doctor", "--office", DEPOT).assertFailure("error").stdout())
        .contains(expectedCause, "rowship office recover");
    cluster.cutLink(DEPOT);
    Waits.waitUntilAsserted(
        () -> cluster.runCommand("run", "--office", DEPOT).assertFailure(expectedCause));
    cluster.healLink(DEPOT);
  }
}
