package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.Marks;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A hub is rolled back with its origin, and ships to one neighbor before another detects it. */
class HubRollbackIT {
  private static final String HUB = "hub";
  private static final int HEAD_ID = 1;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub: {id: 2, parent: head}
              region: {id: 3, parent: hub}
              depot: {id: 4, parent: region}
              sibling: {id: 5, parent: hub}
              """,
              "item: {}",
              "CREATE TABLE item (id bigint PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item VALUES (1, 'seed')")
          .withExpectedDamage();

  /** The head office and the sibling get the first history; the region and its depot the second. */
  @Test
  void mergesBothHistoriesWithoutHaltingAnotherOffice() throws Exception {
    String definition = HaltIT.pinOrigin(cluster, HUB);
    cluster.execute(HUB, "INSERT INTO item VALUES (2, 'shared')");
    cluster.waitUntilConverged();
    waitUntilAcknowledgementIsStored(2);
    cluster.cutLink("region");
    Path snapshot = cluster.copyDisk(HUB);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.execute(HUB, "INSERT INTO item SELECT i, 'first' FROM generate_series(100, 109) i");
    waitUntilRowCount("head", "first", 10);
    waitUntilRowCount("sibling", "first", 10);
    long counter =
        cluster.queryLong(HUB, "SELECT min(_origin_counter) FROM item WHERE name = 'first'");
    cluster.cutLink(HUB);
    cluster.cutLink("sibling");
    cluster.execute("sibling", "UPDATE item SET name = 'sibling' WHERE id = 1");

    cluster.restoreDisk(HUB, snapshot);
    cluster.start(HUB, ProcessKind.DATABASE);
    cluster.executeAsAdmin(HUB, "SELECT setval('rowship.change_counter', " + counter + ", false)");
    cluster.execute(HUB, "INSERT INTO item SELECT i, 'second' FROM generate_series(200, 219) i");
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.healLink("region");
    waitUntilRowCount("depot", "second", 20);
    cluster.execute("depot", "UPDATE item SET name = 'depot' WHERE id = 200");
    cluster.execute("region", "INSERT INTO item VALUES (300, 'region')");
    waitUntilRowCount(HUB, "depot", 1);
    waitUntilRowCount(HUB, "region", 1);

    cluster.healLink(HUB);
    waitUntilHalted(HUB);
    cluster.executeAsAdmin(HUB, definition);
    recoverOffice(HUB);
    cluster.healLink("sibling");
    cluster.runCommand("wait", "--allow-unadopted").assertSuccess();
    cluster.runCommand("wait").assertFailure("hub: its rows are set aside");
    cluster.runCommand("office", "adopt", "--office", HUB).assertSuccess();
    cluster.runCommand("wait").assertSuccess();

    waitUntilRowCount("head", "depot", 1);
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office, "SELECT name || ' ' || count(*) FROM item GROUP BY name"))
          .as(office)
          .containsExactlyInAnyOrder(
              "sibling 1", "shared 1", "first 10", "second 19", "depot 1", "region 1");
      // Both versions of the ten reused IDs are listed once. Only the replaced one stays open.
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(concat_ws(' ', row_key ->> 'id', losing_row ->> 'name', state), ', ' ORDER BY row_key -> 'id') FROM rowship.conflict",
          String.join(
              ", ",
              formatConflicts(100, 109, "first resolved"),
              "200 second open",
              formatConflicts(201, 209, "second resolved")));
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM rowship.adopted_row")).isZero();
    }
  }

  /**
   * The hub stores its marks later than a neighbor applies a row. An edit without a stored
   * acknowledgement is disputed too.
   */
  private static void waitUntilAcknowledgementIsStored(int rowId) throws Exception {
    ChangeId id =
        new ChangeId(
            cluster.queryLong(HUB, "SELECT _origin FROM item WHERE id = " + rowId),
            cluster.queryLong(HUB, "SELECT _origin_counter FROM item WHERE id = " + rowId));
    try (Connection connection = cluster.connectAsAdmin(HUB)) {
      Waits.waitUntilAsserted(
          () -> assertThat(new Marks(connection).getAcknowledged(HEAD_ID).contains(id)).isTrue());
      // The marks commit asynchronously.
      Sql.execute(connection, "CHECKPOINT");
    }
  }

  private static String formatConflicts(int firstId, int lastId, String suffix) {
    return IntStream.rangeClosed(firstId, lastId)
        .mapToObj(id -> id + " " + suffix)
        .collect(Collectors.joining(", "));
  }

  private static void waitUntilRowCount(String office, String name, int expectedCount) {
    cluster.waitUntilValue(
        office, "SELECT count(*) FROM item WHERE name = '" + name + "'", expectedCount);
  }

  private static void waitUntilHalted(String office) {
    cluster.waitUntilValue(office, "SELECT EXISTS (TABLE rowship.halt)", "t");
  }

  /** Follows the runbook. */
  private static void recoverOffice(String office) throws Exception {
    cluster.kill(office, ProcessKind.BOTH);
    cluster.start(office, ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", office).assertSuccess();
    cluster.start(office, ProcessKind.AGENT);
    cluster.waitUntilValue(office, "SELECT has_rows FROM rowship.local_state", "t");
  }
}
