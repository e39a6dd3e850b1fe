package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.testing.CommandResult;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;

/** A repair or a snapshot transfer copies no damage and no incomplete view of a table. */
class RepairSafetyIT {
  private static final String SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, name text)";
  private static final String WITHOUT_CAPTURE = "SET session_replication_role = replica; ";
  private static final String ROW_COUNT = "SELECT count(*) FROM item";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, "item: {}", SCHEMA)
          .withSeed("INSERT INTO item SELECT generate_series(1, 2999), 'seed'")
          .withExpectedDamage();

  @BeforeEach
  void completeComparisons() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (0, 'inserted') ON CONFLICT DO NOTHING");
    Comparisons.runAntiEntropy(cluster);
  }

  /** The old and the new key are in different ranges of anti-entropy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leavesChangedKeyToOperator(int id) throws Exception {
    cluster.executeAsAdmin(
        "depot-1",
        WITHOUT_CAPTURE + "UPDATE public.item SET id = 9999, name = 'damaged' WHERE id = " + id);

    Comparisons.runAntiEntropy(cluster);
    assertThat(
            cluster.runCommand("verify", "--repair").assertFailure("Differing rows: 2.").stdout())
        .contains("key seems to have been changed", "--source");

    assertThat(cluster.queryLong("hub-1", "SELECT max(id) FROM item")).isEqualTo(2999);
    cluster.runCommand("verify", "--repair", "--source", "head").assertSuccess();
    assertThat(cluster.queryString("depot-1", "SELECT count(*) || ' ' || max(id) FROM item"))
        .isEqualTo("3000 2999");
  }

  /** Rows 2600 to 2602 are seeded, and row 2603 is edited. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2600 | head    | UPDATE item SET name = 'later' WHERE id = 2600
          2601 | head    | DELETE FROM item WHERE id = 2601
          2602 | depot-1 | INSERT INTO item VALUES (2602, 'later')
          2603 | head    | UPDATE item SET name = 'later' WHERE id = 2603
          """)
  void leavesChangedKeyToOperatorAfterEditOfOldKey(int id, String office, String edit)
      throws Exception {
    cluster.execute("head", "UPDATE item SET name = 'edited' WHERE id = 2603");
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "depot-1", WITHOUT_CAPTURE + "UPDATE public.item SET id = 9999 WHERE id = " + id);
    cluster.execute(office, edit);

    Comparisons.runAntiEntropy(cluster);
    assertThat(cluster.runCommand("verify", "--repair").assertFailure("Differing rows:").stdout())
        .contains("key seems to have been changed", "--source");

    assertThat(cluster.queryLong("hub-1", "SELECT max(id) FROM item")).isEqualTo(2999);
    cluster.runCommand("verify", "--repair", "--source", "head").assertSuccess();
    assertThat(cluster.queryLong("depot-1", "SELECT max(id) FROM item")).isEqualTo(2999);
    Comparisons.runAntiEntropy(cluster);
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rowship.absent_base")).isZero();
    cluster.execute("head", "INSERT INTO item VALUES (%d) ON CONFLICT DO NOTHING".formatted(id));
    cluster.waitUntilConverged();
  }

  /** Row 2500 is seeded, and row 2501 is edited. */
  @ParameterizedTest
  @ValueSource(ints = {2500, 2501})
  void leavesSwappedKeysToOperator(int id) throws Exception {
    String rows = "SELECT id || name FROM item WHERE id IN (0, %d) ORDER BY id".formatted(id);
    cluster.execute("head", "UPDATE item SET name = 'edited' WHERE id = 2501");
    cluster.waitUntilConverged();
    List<String> expected = cluster.queryStrings("head", rows);
    cluster.executeAsAdmin(
        "depot-1",
        WITHOUT_CAPTURE
            + "UPDATE public.item SET id = -1 WHERE id = 0; UPDATE public.item SET id = 0 WHERE id = %1$d; UPDATE public.item SET id = %1$d WHERE id = -1"
                .formatted(id));

    Comparisons.runAntiEntropy(cluster);
    assertThat(
            cluster.runCommand("verify", "--repair").assertFailure("Differing rows: 2.").stdout())
        .contains("key seems to have been changed", "--source");

    assertThat(cluster.queryStrings("hub-1", rows)).isEqualTo(expected);
    cluster.runCommand("verify", "--repair", "--source", "head").assertSuccess();
    assertThat(cluster.queryStrings("depot-1", rows)).isEqualTo(expected);
  }

  /** Both rows have counter 1. */
  @Test
  void leavesSwapOfAdoptedAndSeededRowToOperator() throws Exception {
    String rows = "SELECT id || name FROM item WHERE id IN (-5, 2502) ORDER BY id";
    try (Connection connection = cluster.connectAsAdmin("hub-1")) {
      SchemaVersion table =
          CatalogReader.readCatalog(connection).getUserTables().get(0).schemaVersion();
      Sql.update(
          connection,
          """
          INSERT INTO rowship.adopted_row (origin, edited_at, token_holder, table_id, shape_id, key, row_values)
          SELECT rowship.get_origin() # 2, now(), 0, ?, ?, %s, %s FROM (VALUES (-5, 'adopted')) t (id, name)
          """
              .formatted(table.getKeyImage("t"), table.getValuesImage("t")),
          table.tableId(),
          table.id());
    }
    cluster.runCommand("office", "adopt", "--office", "hub-1").assertSuccess();
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "depot-1",
        WITHOUT_CAPTURE
            + "UPDATE public.item SET id = -1 WHERE id = -5; UPDATE public.item SET id = -5 WHERE id = 2502; UPDATE public.item SET id = 2502 WHERE id = -1");
    Comparisons.runAntiEntropy(cluster);
    assertThat(
            cluster.runCommand("verify", "--repair").assertFailure("Differing rows: 2.").stdout())
        .contains("key seems to have been changed", "--source");
    cluster.runCommand("verify", "--repair", "--source", "head").assertSuccess();
    assertThat(cluster.queryStrings("depot-1", rows)).containsExactly("-5adopted", "2502seed");
    cluster.execute("head", "DELETE FROM item WHERE id = -5");
  }

  @Test
  void deliversUpdatesOfSeededRowsThatTwoNeighborsHaveLost() throws Exception {
    Map<String, Integer> idsByOffice = Map.of("head", 1, "depot", 2);
    try (TestCluster pair =
        new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "item: {}", SCHEMA)
            .withSeed("INSERT INTO item VALUES (1, 'seed'), (2, 'seed')")
            .withExpectedDamage()
            .start()) {
      for (String office : idsByOffice.keySet()) {
        pair.executeAsAdmin(office, "CREATE TABLE public.seeded_item AS TABLE public.item");
      }
      pair.execute("head", "UPDATE item SET name = 'saved'");
      pair.waitUntilConverged();
      pair.kill("depot", ProcessKind.AGENT);
      for (Map.Entry<String, Integer> entry : idsByOffice.entrySet()) {
        pair.executeAsAdmin(
            entry.getKey(),
            WITHOUT_CAPTURE
                + "DELETE FROM public.item WHERE id = %1$d; INSERT INTO public.item SELECT * FROM public.seeded_item WHERE id = %1$d"
                    .formatted(entry.getValue()));
      }
      pair.start("depot", ProcessKind.AGENT);

      Comparisons.runAntiEntropy(pair);
      for (String office : idsByOffice.keySet()) {
        assertThat(pair.queryStrings(office, "SELECT name FROM item"))
            .containsExactly("saved", "saved");
      }
    }
  }

  @Test
  void omitsSourceWhoseTableIsRewritten() throws Exception {
    CommandResult result =
        rewriteTableDuring(
            "head",
            "^rowship ",
            () -> cluster.runCommand("verify", "--repair", "--source", "head"));

    assertThat(cluster.queryLong("depot-1", ROW_COUNT)).isEqualTo(3000);
    assertThat(result.toString()).doesNotContain("{\"id\":");
  }

  @Test
  void sendsRowsOfTableThatIsRewritten() throws Exception {
    cluster.deleteDisk("depot-1");
    rewriteTableDuring(
        "hub-1",
        "LOCK TABLE|pg_relation_size.member",
        () -> {
          cluster.start("depot-1", ProcessKind.BOTH);
          return true;
        });

    Comparisons.runAntiEntropy(cluster);
    assertThat(cluster.queryLong("depot-1", ROW_COUNT)).isEqualTo(3000);
    assertThat(cluster.queryLong("depot-1", "SELECT repaired_row_count FROM rowship.anti_entropy"))
        .isZero();
  }

  @Test
  void deliversLastCopyOfRowThatTheMajorityHasLost() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (-1, 'saved')");
    cluster.waitUntilConverged();
    for (String office : List.of("hub-1", "depot-1")) {
      cluster.executeAsAdmin(office, WITHOUT_CAPTURE + "DELETE FROM public.item WHERE id = -1");
    }
    cluster.runCommand("verify", "--repair").assertSuccess();
    assertThat(cluster.queryStrings("depot-1", "SELECT id FROM item WHERE id = -1")).hasSize(1);
    cluster.execute("head", "DELETE FROM item WHERE id = -1");
    cluster.waitUntilConverged();
  }

  /**
   * Rewrites the table once a backend whose name and statement match {@code queryPattern} waits for
   * its lock. As after pg_repack, an earlier MVCC snapshot then misses rows.
   */
  private static <T> T rewriteTableDuring(String office, String queryPattern, Callable<T> action)
      throws Exception {
    FutureTask<T> task = new FutureTask<>(action);
    try (Connection connection = cluster.connectAsAdmin(office)) {
      Sql.execute(connection, WITHOUT_CAPTURE + "BEGIN; LOCK TABLE item");
      new Thread(task).start();
      cluster.waitUntilValue(
          office,
          "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'relation' AND application_name || ' ' || query ~ '"
              + queryPattern
              + "'",
          "t");
      Sql.execute(
          connection,
          "CREATE TEMP TABLE copy AS TABLE item; TRUNCATE item; INSERT INTO item TABLE copy; COMMIT");
    }
    return task.get();
  }
}
