package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.change.Change;
import org.rowship.operations.conflict.Conflict;
import org.rowship.operations.conflict.ConflictReader;
import org.rowship.operations.conflict.ConflictResolver;
import org.rowship.operations.conflict.RowEffect;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.WinnerReader;
import org.rowship.testing.TestCluster;

/** Small changes meet stored rows that are together larger than the agents' reduced heap. */
class BoundedMemoryIT {
  private static final List<String> TABLES =
      List.of(
          "item",
          "amount",
          "deferred",
          "plate",
          "parent",
          "child",
          "observed",
          "merged",
          "attachment");
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, body text);
      CREATE TABLE amount (id int PRIMARY KEY, body numeric);
      CREATE TABLE deferred (id int PRIMARY KEY, code int UNIQUE DEFERRABLE, body text);
      CREATE TABLE plate (id int PRIMARY KEY, code int UNIQUE, body text);
      CREATE TABLE parent (id int PRIMARY KEY);
      CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent, body text);
      CREATE TABLE observed (id int PRIMARY KEY, body text);
      CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
      CREATE TRIGGER keep_row BEFORE UPDATE ON observed FOR EACH ROW EXECUTE FUNCTION keep_row();
      CREATE TABLE merged (id int PRIMARY KEY, body text);
      CREATE FUNCTION rowship_merge(winner merged, loser merged) RETURNS TABLE (body text) LANGUAGE sql STABLE
        AS $$ SELECT repeat(winner.body, CASE winner.id WHEN 1 THEN 1000000 ELSE 10000 END) || chr(8364) $$;
      CREATE TABLE attachment (id int PRIMARY KEY, body text);
      """;
  private static final String LARGE = "(SELECT repeat('x', 500000))";
  private static final int ROW_COUNT = 250;
  private static final String IDS = " FROM generate_series(1, " + ROW_COUNT + ") i";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(SnapshotFixtures.OFFICES, String.join(": {}\n", TABLES) + ": {}", SCHEMA)
          .withPostgresSetting("default_toast_compression", "lz4")
          .withAgentJavaOption("-Xmx128m");

  @AfterEach
  void assertNoAgentRanOutOfMemory() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.readAgentLog(office)).doesNotContain("OutOfMemoryError");
    }
  }

  @Test
  void logsLargeNumericLosers() throws Exception {
    executeAndConverge("INSERT INTO amount SELECT generate_series(1, 2000)");
    executeConcurrently(
        "UPDATE amount SET body = (SELECT repeat('9', 40000)::numeric)", "DELETE FROM amount");
    waitUntilConflictCount("amount", "true", 2000);
  }

  @Test
  void checksDeferrableConstraintOfGrownRows() throws Exception {
    executeAndConverge(
        "INSERT INTO deferred SELECT i, i" + IDS + "; UPDATE deferred SET body = " + LARGE);
    assertThat(cluster.queryLong("depot", "SELECT count(body) FROM deferred")).isEqualTo(ROW_COUNT);
  }

  @Test
  void evictsAndDiscardsLargeColliders() throws Exception {
    executeConcurrently(
        "INSERT INTO plate SELECT i, i, " + LARGE + IDS, "INSERT INTO plate SELECT -i, i" + IDS);
    waitUntilConflictCount("plate", "state = 'open'", ROW_COUNT);
    executeAndConverge(
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE table_name::regclass = 'plate'::regclass");
    waitUntilConflictCount("plate", "state = 'resolved'", ROW_COUNT);
  }

  @Test
  void checksGrownOrphans() throws Exception {
    executeAndConverge("INSERT INTO parent VALUES (1)");
    executeConcurrently("INSERT INTO child SELECT i, 1" + IDS, "DELETE FROM parent");
    waitUntilConflictCount("child", "state = 'open'", ROW_COUNT);
    executeAndConverge("UPDATE child SET body = " + LARGE);
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM rowship.violation WHERE cause = 'orphan' AND is_reported AND length(row_values) > 500000",
        ROW_COUNT);
    executeAndConverge("DELETE FROM child");
  }

  @Test
  void checksReplicaTriggerBesideLargeWinners() throws Exception {
    executeAndConverge("INSERT INTO observed SELECT i" + IDS + " UNION ALL SELECT 0");
    cluster.executeAsAdmin("head", "ALTER TABLE observed ENABLE ALWAYS TRIGGER keep_row");
    executeConcurrently(
        "UPDATE observed SET body = 'small'",
        "UPDATE observed SET body = " + LARGE + " WHERE id > 0");
    waitUntilConflictCount("observed", "true", ROW_COUNT);
    cluster.executeAsAdmin("head", "ALTER TABLE observed ENABLE TRIGGER keep_row");
  }

  @Test
  void savesLargeResultsOfMergeFunction() throws Exception {
    executeAndConverge("INSERT INTO merged SELECT generate_series(1, 1000)");
    executeConcurrently("UPDATE merged SET body = 'lose'", "UPDATE merged SET body = 'wins'");
    waitUntilConflictCount("merged", "kept = 'merged'", 1000);
    assertThat(cluster.queryLong("depot", "SELECT sum(length(body)) FROM merged"))
        .isEqualTo(4_000_001 + 999 * 40_001L);
  }

  @Test
  void exchangesKeysWithLargeLosers() throws Exception {
    executeAndConverge("INSERT INTO attachment SELECT generate_series(1, 50000)");
    String condition = " WHERE id <= " + ROW_COUNT;
    executeConcurrently(
        "UPDATE attachment SET body = " + LARGE + condition, "DELETE FROM attachment" + condition);

    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);

    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    waitUntilConflictCount("attachment", "true", ROW_COUNT);
  }

  @Test
  void truncatesValuesOfComparisonAndPreview() throws Exception {
    String insert = "INSERT INTO item VALUES (0, repeat('x', 50000) || '%s')";
    executeConcurrently(insert.formatted("a"), insert.formatted("b"));
    long conflictId =
        cluster.queryLong(
            "head",
            "SELECT conflict_id FROM rowship.conflict WHERE table_name::regclass = 'item'::regclass");
    try (Connection connection = cluster.connectAsAdmin("head")) {
      String expected = "xxx... (50001 characters)";
      assertThat(new ConflictReader(connection).readComparison(conflictId, 12).columns())
          .containsExactly(
              new Conflict.Column("id", "0", "0", false),
              new Conflict.Column("body", expected, expected, true));
      String previewed = "x".repeat(20000) + "... (50001 characters)";
      assertThat(
              new ConflictResolver(connection)
                  .previewResolution(conflictId, ConflictResolver.Keep.LOSER)
                  .effects())
          .flatExtracting(RowEffect::columns)
          .containsExactly(new RowEffect.Column("body", previewed, previewed));
    }
  }

  @Test
  void limitsGroupsOfRowsThatGrowDuringLockWait() throws Exception {
    executeAndConverge("INSERT INTO item SELECT generate_series(1, 3000)");
    List<Change> keys;
    List<Change> readKeys = new ArrayList<>();
    try (Connection writer = cluster.connect("head");
        Connection reader = cluster.connectAsAdmin("head")) {
      SchemaVersion table = CatalogReader.readCatalog(reader).getUserTable("item").schemaVersion();
      keys =
          Sql.query(
              reader,
              "SELECT "
                  + StoredChanges.getRowStampRecord(table)
                  + " FROM item t WHERE id > 0 ORDER BY id",
              StoredChanges::readChange);
      Sql.execute(
          writer,
          "BEGIN; UPDATE item SET body = repeat('x', id * 50000) WHERE id BETWEEN 1 AND 30");
      CompletableFuture<Void> commit =
          CompletableFuture.runAsync(() -> commitAfterLockWait(writer));
      reader.setAutoCommit(false);
      new WinnerReader(reader, table)
          .forEachLockedGroup(
              keys,
              group -> {
                assertThat(group.keys()).hasSizeLessThanOrEqualTo(1024);
                if (group.keys().size() > 1) {
                  assertThat(Change.sumByteCounts(group.rows()))
                      .isLessThanOrEqualTo(RowPartitioner.MAX_GROUP_BYTES);
                }
                assertThat(group.rows()).hasSameSizeAs(group.keys());
                readKeys.addAll(group.keys());
              });
      commit.get();
    }
    assertThat(readKeys).isEqualTo(keys);
  }

  private static void commitAfterLockWait(Connection writer) {
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted",
        1);
    assertDoesNotThrow(() -> Sql.execute(writer, "COMMIT"));
  }

  private static void executeAndConverge(String script) throws Exception {
    cluster.execute("head", script);
    cluster.waitUntilConverged();
  }

  /** The head office's changes are the later ones, so they win. */
  private static void executeConcurrently(String depotScript, String headScript) throws Exception {
    cluster.cutLink("depot");
    cluster.execute("depot", depotScript);
    cluster.execute("head", headScript);
    cluster.healLink("depot");
    cluster.waitUntilConverged();
  }

  private static void waitUntilConflictCount(String table, String condition, int expectedCount) {
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT count(*) FROM rowship.conflict WHERE table_name::regclass = '%s'::regclass AND %s"
              .formatted(table, condition),
          expectedCount);
    }
  }
}
