package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;

/** Backups and recoveries keep each saved change exactly once. */
class RestoredEditsIT {
  private static final String HUB = "hub";
  private static final String DEPOT = "depot";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              """
              head: {id: 1}
              hub: {id: 2, parent: head}
              depot: {id: 3, parent: hub}
              """,
              "item: {}\nstock: {}",
              "CREATE TABLE item (id bigint PRIMARY KEY, name text); CREATE TABLE stock (id int PRIMARY KEY, amount int, weight int)")
          .withPostgresSetting("max_prepared_transactions", "2")
          .withSeed(
              "INSERT INTO item VALUES (1, 'seed'), (2, 'seed'); INSERT INTO stock VALUES (1, 1, 1)");

  @Test
  void recoveryKeepsRelayedChangesAndResolutions() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (3, 'seed')");
    cluster.waitUntilConverged();
    cluster.cutLink(HUB);
    cluster.execute("head", "UPDATE item SET name = 'head' WHERE id IN (1, 3)");
    cluster.execute(HUB, "UPDATE item SET name = 'hub' WHERE id IN (1, 3)");
    cluster.healLink(HUB);
    cluster.waitUntilConverged();
    cluster.cutLink(HUB);
    cluster.execute(DEPOT, "INSERT INTO item VALUES (10, 'applied')");
    cluster.waitUntilValue(HUB, "SELECT count(*) FROM item WHERE id = 10", 1);
    try (Connection blocker = cluster.connect(HUB)) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "LOCK TABLE item IN SHARE MODE");
      cluster.execute(
          DEPOT,
          "INSERT INTO item VALUES (11, 'replaced'); UPDATE item SET name = 'logged' WHERE id = 11");
      cluster.waitUntilValue(
          HUB,
          "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted",
          "t");
      cluster.kill(HUB, ProcessKind.AGENT);
      cluster.executeAsAdmin(
          HUB,
          "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = '%s'"
              .formatted(Database.AGENT_APPLICATION_NAME));
    }
    cluster.kill(DEPOT, ProcessKind.BOTH);
    cluster.deleteDisk(DEPOT);
    cluster.execute(
        HUB,
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key ->> 'id' = '1'");
    cluster.execute(
        HUB,
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE row_key ->> 'id' = '3'");
    // The halt names only the hub's own changes as delivered, so rows that the head office has are
    // set aside too.
    try (Connection connection = cluster.connectAsAdmin(HUB)) {
      byte[] delivered =
          VersionVectorStore.encode(new Marks(connection).get(1).versionVector().filterOffice(2));
      Sql.update(
          connection,
          "INSERT INTO rowship.halt VALUES ('ROLLBACK', 'a test', 0, ?, 1, 2, ?)",
          delivered,
          delivered);
    }
    cluster.kill(HUB, ProcessKind.DATABASE);
    cluster.start(HUB, ProcessKind.DATABASE);
    cluster.runCommand("office", "recover", "--office", HUB).assertSuccess();
    cluster.healLink(HUB);
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilValue(HUB, "SELECT has_rows FROM rowship.local_state", "t");
    cluster.runCommand("office", "adopt", "--office", HUB).assertSuccess();
    cluster.start(DEPOT, ProcessKind.BOTH);

    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT name FROM item WHERE id IN (10, 11)"))
        .containsExactlyInAnyOrder("applied", "logged");
    // The write that kept the loser of row 3 is adopted as a second loser.
    String selectStates =
        "SELECT concat_ws(' ', row_key ->> 'id', state, kept, winning_row ->> 'name') FROM rowship.conflict ORDER BY 1";
    assertThat(cluster.queryStrings("head", selectStates))
        .containsExactly("1 resolved winner hub", "3 open hub", "3 open hub");
    String selectReplacedNames =
        "SELECT entry #>> '{row,name}' FROM rowship.conflict, jsonb_array_elements(other_replaced_rows) entry WHERE row_key ->> 'id' = '3'";
    assertThat(cluster.queryStrings("head", selectReplacedNames)).containsExactly("hub");
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open'");
    assertThat(cluster.queryStrings("head", selectStates))
        .containsExactly("1 resolved winner hub", "3 resolved winner hub", "3 resolved winner hub");
    assertThat(cluster.queryStrings("head", selectReplacedNames)).containsExactly("hub");
  }

  @Test
  void appliesRestoredPreparedTransactionOnce() throws Exception {
    Backups backups = new Backups(cluster, DEPOT);
    cluster.execute(
        DEPOT, "BEGIN; UPDATE item SET name = 'prepared' WHERE id = 2; PREPARE TRANSACTION 'p'");
    Path backup = backups.createBaseBackup();
    cluster.execute(DEPOT, "COMMIT PREPARED 'p'");
    cluster.waitUntilConverged();
    backups.restoreBaseBackup(backup);
    cluster.start(DEPOT, ProcessKind.DATABASE);
    FutureTask<Boolean> edit =
        startTask(
            () -> {
              cluster.execute(DEPOT, "UPDATE item SET name = name || ', next' WHERE id = 2");
              return true;
            });
    waitUntilBlocked(DEPOT, "item", 1);
    cluster.start(DEPOT, ProcessKind.AGENT);
    waitUntilBlocked(DEPOT, "item", 2);
    cluster.execute(DEPOT, "COMMIT PREPARED 'p'");
    edit.get();

    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryString(office, "SELECT name FROM item WHERE id = 2"))
          .isEqualTo("prepared, next");
      assertThat(
              cluster.queryLong(
                  office, "SELECT count(*) FROM rowship.conflict WHERE row_key ->> 'id' = '2'"))
          .isZero();
    }
  }

  @Test
  void migrationYieldsToDumpThatStartsDuringItsRewrite() throws Exception {
    Backups backups = new Backups(cluster, DEPOT);
    // The event trigger holds the first rewrite until the dump waits for a lock.
    cluster.executeAsAdmin(
        DEPOT,
        """
        CREATE SCHEMA pause;
        CREATE FUNCTION pause.wait_for_dump() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
        BEGIN
          WHILE NOT (SELECT is_called FROM pause.is_done) AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessShareLock'
              AND pid IN (SELECT pid FROM pg_locks WHERE relation = 'pg_extension'::regclass)) LOOP
            PERFORM pg_sleep(0.05);
          END LOOP;
          PERFORM setval('pause.is_done', 1);
        END $$;
        CREATE SEQUENCE pause.is_done;
        CREATE EVENT TRIGGER pause ON table_rewrite EXECUTE FUNCTION pause.wait_for_dump()
        """);
    cluster.applyMigration("ALTER TABLE stock ALTER amount TYPE bigint").assertSuccess();
    cluster.waitUntilValue(
        DEPOT,
        "SELECT count(*) FROM pg_locks WHERE relation = 'stock'::regclass AND mode = 'AccessExclusiveLock' AND granted",
        1);
    Path dump = backups.createDump();
    cluster.waitUntilConverged();

    backups.restoreDump(dump);
    assertThat(cluster.queryLong(DEPOT, "SELECT count(*) FROM stock")).isEqualTo(1);
    cluster.executeAsAdmin(DEPOT, "DROP SCHEMA pause CASCADE");
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
  }

  @Test
  void failsDumpWhoseSnapshotPrecedesRewrite() throws Exception {
    try (Connection exporter = cluster.connect("head")) {
      Sql.execute(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      String snapshot = Sql.queryString(exporter, "SELECT pg_export_snapshot()");
      cluster.applyMigration("ALTER TABLE stock ALTER weight TYPE bigint").assertSuccess();
      assertThatThrownBy(() -> new Backups(cluster, "head").createDump("--snapshot=" + snapshot))
          .hasMessageContaining("rewrite_guard");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void restoredDumpRegainsDatabaseOwnerAndSettings() throws Exception {
    String database = cluster.queryString(DEPOT, "SELECT current_database()");
    cluster.executeAsAdmin(
        DEPOT, "ALTER DATABASE " + database + " SET search_path = public, extra");
    cluster.kill(DEPOT, ProcessKind.AGENT);
    cluster.start(DEPOT, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    Backups backups = new Backups(cluster, DEPOT);
    backups.restoreDump(backups.createDump(), "DEFAULT");
    cluster.start(DEPOT, ProcessKind.AGENT);

    cluster.applyMigration("CREATE INDEX item_name ON item (name)").assertSuccess();
    cluster.waitUntilValue(DEPOT, "SELECT to_regclass('item_name') IS NOT NULL", "t");
    assertThat(cluster.queryString(DEPOT, "SHOW search_path")).isEqualTo("public, extra");
    cluster.executeAsAdmin(DEPOT, "ALTER DATABASE " + database + " RESET search_path");
    cluster.waitUntilConverged();
  }

  @Test
  void keepsOutboxRowsForExportedSnapshot() throws Exception {
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.execute(
        HUB,
        "INSERT INTO item SELECT i, (SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 30) j) FROM generate_series(1001, 4000) i");
    String query = "SELECT count(*) >= 3000 FROM rowship.outbox";
    try (Connection exporter = cluster.connectAsAdmin(HUB)) {
      Sql.execute(
          exporter,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item; SELECT pg_export_snapshot()");
      cluster.start(HUB, ProcessKind.AGENT);
      cluster.waitUntilValue(HUB, query, "f");
      assertThat(Sql.queryBoolean(exporter, query)).isTrue();
    }
    cluster.waitUntilConverged();
  }

  @Test
  void shipsRestoredTransactionsOfUnknownOrderTogether() throws Exception {
    cluster.kill(DEPOT, ProcessKind.AGENT);
    try (Connection second = cluster.connect(DEPOT)) {
      Sql.execute(
          second,
          "BEGIN; INSERT INTO item SELECT i, repeat(md5(i::text), 30) FROM generate_series(5001, 8000) i");
      cluster.execute(DEPOT, "INSERT INTO item VALUES (5000, 'first commit')");
      Sql.execute(second, "COMMIT");
    }
    Backups backups = new Backups(cluster, DEPOT);
    backups.restoreDump(backups.createDump());
    try (Connection blocker = cluster.connect(HUB)) {
      Sql.execute(blocker, "BEGIN; INSERT INTO item VALUES (5000, 'rolled back')");
      cluster.start(DEPOT, ProcessKind.AGENT);
      cluster.waitUntilValue("head", "SELECT count(*) FROM item WHERE id >= 5000", 3001);
      waitUntilBlocked(HUB, "item", 1);
      assertThat(cluster.queryLong(HUB, "SELECT count(*) FROM item WHERE id >= 5000")).isZero();
    }
    cluster.waitUntilConverged();
  }

  private static <T> FutureTask<T> startTask(Callable<T> body) {
    FutureTask<T> task = new FutureTask<>(body);
    new Thread(task).start();
    return task;
  }

  private static void waitUntilBlocked(String office, String table, int sessionCount) {
    cluster.waitUntilValue(
        office,
        "SELECT count(DISTINCT pid) FROM pg_locks w JOIN pg_locks r USING (pid) WHERE NOT w.granted AND r.relation = '%s'::regclass"
            .formatted(table),
        sessionCount);
  }
}
