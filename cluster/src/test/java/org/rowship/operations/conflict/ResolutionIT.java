package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.assertRefused;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.StoredChanges;
import org.rowship.testing.TestCluster;

/** Whatever a resolution replaces stays in the log, and its record matches the row. */
class ResolutionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "item: {}\naccount: {}\ninvoice: {}\ndrawing: {}\nlabel: {}\nparcel: {}\nbatch: {}\ntask: {}\nledger: {}",
              """
      CREATE TABLE item (id int PRIMARY KEY, note text);
      CREATE TABLE parcel (id int PRIMARY KEY, stage int, layout jsonb);
      CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE TRIGGER skip_row BEFORE UPDATE ON parcel FOR EACH ROW WHEN (NEW.stage <= OLD.stage) EXECUTE FUNCTION skip_row();
      CREATE TABLE account (id int PRIMARY KEY, email text UNIQUE, phone text UNIQUE);
      CREATE TABLE invoice (id int PRIMARY KEY, account_id int REFERENCES account ON DELETE CASCADE,
        corrected_id int REFERENCES invoice ON DELETE CASCADE);
      CREATE TYPE figure AS ENUM ('line', 'arc');
      CREATE FUNCTION fail_conversion(figure) RETURNS json LANGUAGE plpgsql AS 'BEGIN RAISE internal_error; END';
      CREATE CAST (figure AS json) WITH FUNCTION fail_conversion;
      CREATE TABLE drawing (id int PRIMARY KEY, figure figure);
      CREATE TABLE label (id int PRIMARY KEY, phone text REFERENCES account (phone) ON UPDATE SET NULL ON DELETE CASCADE)
        PARTITION BY RANGE (id);
      CREATE TABLE batch (id int PRIMARY KEY, note text);
      CREATE TABLE task (id int PRIMARY KEY);
      CREATE TABLE ledger (id int PRIMARY KEY, note text);
      CREATE POLICY tenant ON ledger USING (current_setting('app.tenant', true) = 'a');
      ALTER TABLE ledger ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
      CREATE FUNCTION delete_task() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM task WHERE id = OLD.id + TG_ARGV[0]::int; RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER delete_first_task AFTER UPDATE ON batch INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_task(0);
      CREATE CONSTRAINT TRIGGER delete_next_task AFTER DELETE ON task INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_task(1);
      CREATE FUNCTION rowship_merge(winner batch, loser batch) RETURNS TABLE (note text) STABLE LANGUAGE sql
        AS $$SELECT loser.note WHERE loser.note = 'merged'$$;
      CREATE TABLE label_all PARTITION OF label DEFAULT
      """)
          .withSeed("INSERT INTO item SELECT generate_series(1, 20), 'seed'");

  private static String selectConflict(String table, int id, String columns) {
    return "SELECT %s FROM rowship.conflict WHERE table_name = '%s' AND row_key = '{\"id\": %s}'"
        .formatted(columns, table, id);
  }

  private static String resolveConflict(String table, int id, String keep) {
    return selectConflict(table, id, "rowship.resolve_conflict(conflict_id, '" + keep + "')")
        + " AND state = 'open';";
  }

  private static void createItemConflicts(String condition) throws Exception {
    editConcurrently(
        cluster,
        "UPDATE item SET note = 'loser' WHERE " + condition,
        "UPDATE item SET note = 'winner' WHERE " + condition);
  }

  @Test
  void loserThatATriggerSkipsIsNotRecordedAsKept() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO parcel VALUES (1, 1), (2, 3)",
        "INSERT INTO parcel VALUES (1, 2), (2, 2)");
    cluster.execute("head", "UPDATE parcel SET stage = 3 WHERE id = 2");

    assertRefused(
        cluster, "head", resolveConflict("parcel", 1, "loser"), "09000", "skipped the write");
    cluster.execute("head", resolveConflict("parcel", 2, "loser"));

    assertThat(cluster.queryString("head", selectConflict("parcel", 2, "kept"))).isEqualTo("loser");
  }

  @Test
  void logsTheRowsThatDeferredTriggersDeleteForTheirOwnConflicts() throws Exception {
    cluster.execute(
        "head", "INSERT INTO task SELECT n FROM generate_series(10, 79) n WHERE n % 10 < 3");
    editConcurrently(
        cluster,
        "INSERT INTO batch SELECT n, CASE WHEN n < 60 THEN 'loser' ELSE 'merged' END FROM generate_series(10, 70, 10) n",
        "INSERT INTO batch SELECT generate_series(10, 70, 10), 'winner'");

    cluster.execute(
        "head",
        resolveConflict("batch", 10, "loser")
            + "UPDATE batch SET note = 'no resolution' WHERE id = 50;"
            + resolveConflict("batch", 20, "loser"));
    cluster.execute(
        "head",
        resolveConflict("batch", 30, "loser")
            + "SET CONSTRAINTS ALL IMMEDIATE;"
            + resolveConflict("batch", 40, "loser")
            + "INSERT INTO task VALUES (90); DELETE FROM task WHERE id = 90");
    cluster.waitUntilConverged();

    assertEverywhere(
        cluster,
        """
        SELECT string_agg(r #>> '{row,id}', ' ' ORDER BY r #> '{row,id}') FROM rowship.conflict, jsonb_array_elements(other_replaced_rows) r
        WHERE table_name = 'batch' AND row_key -> 'id' < '100' GROUP BY row_key ORDER BY row_key
        """,
        "10 11 12",
        "20 21 22",
        "30 31 32",
        "40 41 42",
        "60 61 62",
        "70 71 72");
    assertEverywhere(cluster, "SELECT count(*) FROM task", "0");
  }

  @Test
  void logsTheRowsOfDeferredTriggersThatTheCallerNames() throws Exception {
    cluster.execute("head", "INSERT INTO task VALUES (110), (111), (120), (121), (190)");
    editConcurrently(
        cluster,
        "INSERT INTO batch VALUES (110, 'loser'), (120, 'loser')",
        "INSERT INTO batch VALUES (110, 'winner'), (120, 'winner')");
    String names = "SET CONSTRAINTS delete_first_task, delete_next_task ";
    try {
      cluster.execute(
          "head",
          resolveConflict("batch", 110, "loser")
              + names
              + "IMMEDIATE; DELETE FROM task WHERE id = 190");
      cluster.execute(
          "head",
          "SET CONSTRAINTS ALL IMMEDIATE;"
              + names
              + "DEFERRED;"
              + resolveConflict("batch", 120, "loser"));
      cluster.waitUntilConverged();

      for (int id : new int[] {110, 120}) {
        assertEverywhere(
            cluster,
            selectConflict(
                "batch",
                id,
                "ARRAY(SELECT jsonb_path_query(other_replaced_rows, '$[*].row.id') ORDER BY 1)"),
            "{%s,%s}".formatted(id, id + 1));
      }
    } finally {
      cluster.execute("head", "DELETE FROM task");
    }
  }

  @Test
  void commandKeepsLosersThatAForcedPolicyHidesFromTheOwner() throws Exception {
    String tenant = "SET app.tenant = a; ";
    cluster.execute("head", tenant + "INSERT INTO ledger VALUES (1), (2)");
    cluster.waitUntilConverged();
    editConcurrently(
        cluster,
        tenant + "UPDATE ledger SET note = 'loser' WHERE id = 1; DELETE FROM ledger WHERE id = 2",
        tenant + "UPDATE ledger SET note = 'winner'");

    try (Connection admin = cluster.connectAsAdmin("head")) {
      for (String id :
          Sql.queryStrings(
              admin,
              "SELECT conflict_id FROM rowship.conflict WHERE table_name::regclass = 'public.ledger'::regclass")) {
        cluster.runCommand("conflict", "resolve", id, "--keep", "loser").assertSuccess();
      }
      assertThat(Sql.queryStrings(admin, "SELECT note FROM public.ledger"))
          .containsExactly("loser");
    }
    assertThat(
            cluster.queryString(
                "head", "SELECT relforcerowsecurity FROM pg_class WHERE oid = 'ledger'::regclass"))
        .isEqualTo("t");
    cluster.waitUntilConverged();
  }

  @Test
  void keepingALosingDeleteFailsForARowThatIsInsertedDuringTheCall() throws Exception {
    editConcurrently(
        cluster, "DELETE FROM item WHERE id = 20", "UPDATE item SET note = 'winner' WHERE id = 20");
    cluster.execute("head", "DELETE FROM item WHERE id = 20");
    try (Connection inserter = cluster.connect("head")) {
      // The table lock delays the resolution's DELETE until the insert has committed.
      Sql.execute(
          inserter, "BEGIN; LOCK item IN SHARE MODE; INSERT INTO item VALUES (20, 'inserted')");
      CompletableFuture<Void> resolution =
          CompletableFuture.runAsync(
              () ->
                  assertRefused(
                      cluster,
                      "head",
                      resolveConflict("item", 20, "loser"),
                      "40001",
                      "has changed"));
      cluster.waitUntilValue(
          "head",
          "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted)",
          "t");
      Sql.execute(inserter, "COMMIT");
      resolution.get();
    }
    assertThat(cluster.queryString("head", "SELECT note FROM item WHERE id = 20"))
        .isEqualTo("inserted");
  }

  @Test
  void mergeKeepsTheJsonNullOfTheWinner() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO parcel VALUES (3, NULL, '1')",
        "INSERT INTO parcel VALUES (3, NULL, 'null')");

    cluster.execute(
        "head",
        selectConflict(
            "parcel",
            3,
            "rowship.merge_conflict(conflict_id, winning_change, winning_row - 'id')"));

    assertThat(cluster.queryString("head", "SELECT layout FROM parcel WHERE id = 3"))
        .isEqualTo("null");
  }

  @Test
  void keepingTheLoserLogsALaterEdit() throws Exception {
    createItemConflicts("id = 1");
    String staleChange = cluster.queryString("head", selectConflict("item", 1, "winning_change"));
    cluster.execute("head", "UPDATE item SET note = 'later' WHERE id = 1");
    assertRefused(
        cluster,
        "head",
        selectConflict(
            "item", 1, "rowship.resolve_conflict(conflict_id, 'loser', '" + staleChange + "')"),
        "40001",
        "has changed");
    cluster.execute("head", resolveConflict("item", 1, "loser"));
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        selectConflict(
            "item", 1, "concat_ws(' ', kept, winning_row ->> 'note', replaced_row ->> 'note')"),
        "loser loser later");
  }

  @Test
  void theRecordOfOppositeResolutionsMatchesTheRow() throws Exception {
    createItemConflicts("id IN (2, 3)");
    editConcurrently(
        cluster,
        resolveConflict("item", 2, "loser") + resolveConflict("item", 3, "winner"),
        resolveConflict("item", 2, "winner") + resolveConflict("item", 3, "loser"));
    for (int id : List.of(2, 3)) {
      assertEverywhere(
          cluster,
          selectConflict("item", id, "kept || ' ' || (winning_row ->> 'note')"),
          "loser loser");
    }
  }

  @Test
  void aResolvedConflictShowsItsWinnerAsItWas() throws Exception {
    createItemConflicts("id = 4");
    cluster.execute(
        "head",
        resolveConflict("item", 4, "winner") + "UPDATE item SET note = 'today' WHERE id = 4");
    String conflictId = cluster.queryString("head", selectConflict("item", 4, "conflict_id"));
    assertThat(cluster.runCommand("conflict", "show", conflictId).assertSuccess().stdout())
        .contains("was then", "(*): note")
        .doesNotContain("today");
    assertThat(cluster.queryString("head", selectConflict("item", 4, "replaced_row IS NULL")))
        .isEqualTo("t");
  }

  @Test
  void aUniqueResolutionLogsEachRowThatItDeletes() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO account VALUES (1, 'a', 'a')",
        "INSERT INTO account VALUES (2, 'a', 'b'), (3, 'c', 'a'); INSERT INTO invoice VALUES (1, 2, 2), (2, NULL, 1), (3, NULL, NULL)");
    cluster.execute("depot", resolveConflict("account", 1, "loser"));
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster, "SELECT id FROM account WHERE id <= 3 UNION ALL SELECT id FROM invoice", "1", "3");
    assertEverywhere(cluster, selectConflict("account", 1, "replaced_row ->> 'id'"), "3");
    assertEverywhere(
        cluster,
        "SELECT concat(r ->> 'table', r #> '{row,id}') FROM ("
            + selectConflict("account", 1, "jsonb_array_elements(other_replaced_rows) AS r")
            + ") rows",
        "account2",
        "invoice1",
        "invoice2");
  }

  private static String selectOtherRows(int accountId) {
    return selectConflict(
            "account", accountId, "jsonb_array_elements(other_replaced_rows) ->> 'row'")
        + " ORDER BY 1";
  }

  @Test
  void logsTheRowsThatAnUpdateCascadeChanges() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (21, NULL, 'p21'), (22, NULL, 'p22')");
    editConcurrently(
        cluster,
        "UPDATE account SET phone = phone || 'x' WHERE id IN (21, 22)",
        "UPDATE account SET email = id WHERE id IN (21, 22); INSERT INTO label VALUES (21, 'p21'), (22, 'p22')");
    cluster.execute(
        "head",
        resolveConflict("account", 21, "loser")
            + selectConflict(
                "account",
                22,
                "rowship.merge_conflict(conflict_id, winning_change, losing_row - 'id')")
            + "; UPDATE label SET id = -id");
    cluster.waitUntilConverged();
    for (int id : List.of(21, 22)) {
      assertEverywhere(
          cluster, selectOtherRows(id), "{\"id\": %1$s, \"phone\": \"p%1$s\"}".formatted(id));
    }
  }

  @Test
  void logsTheCascadedRowsThatRowSecurityHidesFromTheCaller() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (31, NULL, 'p31')");
    editConcurrently(
        cluster,
        "DELETE FROM account WHERE id = 31",
        "UPDATE account SET email = id WHERE id = 31; INSERT INTO label VALUES (31, 'p31')");
    cluster.executeAsAdmin(
        "head",
        """
        CREATE ROLE clerk; GRANT SELECT, UPDATE, DELETE ON public.account, public.label TO clerk;
        ALTER TABLE public.label ENABLE ROW LEVEL SECURITY; SET ROLE clerk; SET search_path = public;
        %s RESET ROLE; ALTER TABLE public.label DISABLE ROW LEVEL SECURITY
        """
            .formatted(resolveConflict("account", 31, "loser")));
    cluster.waitUntilConverged();
    assertEverywhere(cluster, selectOtherRows(31), "{\"id\": 31, \"phone\": \"p31\"}");
  }

  @Test
  void keepingAnEvictedRowPreservesForceEdit() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (90, 'seed')");
    editConcurrently(
        cluster,
        "INSERT INTO account VALUES (91, 'e91')",
        "INSERT INTO account VALUES (92, 'e91')");
    cluster.execute(
        "head",
        "SET LOCAL rowship.force_edit = on;"
            + resolveConflict("account", 91, "loser")
            + "UPDATE item SET note = note WHERE id = 90");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM account WHERE email = 'e91'", "91");
    assertEverywhere(cluster, "SELECT _version FROM item WHERE id = 90", "2");
  }

  @Test
  void keepingALoserReplacesAndLogsAnEvictedWinner() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (41), (42), (43), (44)");
    editConcurrently(
        cluster,
        """
        DELETE FROM account WHERE id = 41; UPDATE account SET phone = 'loser' WHERE id = 42;
        UPDATE account SET email = id WHERE id IN (43, 44); UPDATE account SET email = 'e' || id - 2 WHERE id IN (43, 44)
        """,
        "UPDATE account SET email = 'e' || id WHERE id IN (41, 42)");
    String isEdit = " AND kind = 'concurrent_edit'";
    for (int id : List.of(41, 42)) {
      assertEverywhere(
          cluster, selectConflict("account", id, "winning_row ->> 'email'") + isEdit, "e" + id);
      cluster.execute(
          "head",
          selectConflict("account", id, "rowship.resolve_conflict(conflict_id, 'loser')") + isEdit);
      cluster.waitUntilConverged();
      assertEverywhere(
          cluster, selectConflict("account", id, "replaced_row ->> 'email'") + isEdit, "e" + id);
    }
    cluster.execute("head", "DELETE FROM account WHERE id IN (43, 44)");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id || phone FROM account WHERE id IN (41, 42)", "42loser");
  }

  /** A first copy has no closed evictions, like an office that applied an edit with its cause. */
  @Test
  void anOfficeThatNeverSawACollisionListsTheRowsThatItCost() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO account VALUES (51, 'e51'), (53, 'e53')",
        "INSERT INTO account VALUES (52, 'e51'), (54, 'e53')");
    cluster.execute(
        "depot", resolveConflict("account", 51, "loser") + "INSERT INTO account VALUES (53)");
    cluster.waitUntilConverged();
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    cluster.execute("head", "INSERT INTO account VALUES (52, 'again')");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, selectConflict("account", 51, "winning_row ->> 'email'"), "again");
    String columns = "concat_ws(' ', kind, state, losing_row ->> 'email', replaced_row -> 'id')";
    assertEverywhere(
        cluster, selectConflict("account", 51, columns), "unique_violation resolved e51 52");
    assertEverywhere(
        cluster, selectConflict("account", 53, columns), "unique_violation superseded e53");
  }

  @Test
  void aResolutionThatWaitsForAnotherSeesItsResult() throws Exception {
    createItemConflicts("id = 9");
    try (Connection first = cluster.connect("head")) {
      Sql.execute(first, "BEGIN; " + resolveConflict("item", 9, "winner"));
      FutureTask<?> same =
          new FutureTask<>(
              () -> {
                cluster.execute("head", resolveConflict("item", 9, "winner"));
                return true;
              });
      FutureTask<?> opposite =
          new FutureTask<>(
              () ->
                  assertRefused(
                      cluster,
                      "head",
                      resolveConflict("item", 9, "loser"),
                      "55000",
                      "already resolved"),
              true);
      new Thread(same).start();
      new Thread(opposite).start();
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted",
          2);
      Sql.execute(first, "COMMIT");
      same.get();
      opposite.get();
    }
  }

  @Test
  void oppositeUniqueResolutionsLeaveOneRow() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO account VALUES (11, 'same')",
        "INSERT INTO account VALUES (12, 'same')");
    editConcurrently(
        cluster, resolveConflict("account", 11, "loser"), resolveConflict("account", 11, "winner"));
    assertEverywhere(cluster, "SELECT id FROM account WHERE email = 'same'", "11");
    assertEverywhere(
        cluster,
        selectConflict("account", 11, "kept || (replaced_row -> 'id')")
            + " AND kind = 'unique_violation'",
        "loser12");
  }

  @Test
  void keepsALosingDeleteAndALoserOfADelete() throws Exception {
    editConcurrently(
        cluster,
        "DELETE FROM item WHERE id = 5; UPDATE item SET note = 'loser' WHERE id = 6",
        "UPDATE item SET note = 'winner' WHERE id = 5; DELETE FROM item WHERE id = 6");
    cluster.execute(
        "depot", resolveConflict("item", 5, "loser") + resolveConflict("item", 6, "loser"));
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id || note FROM item WHERE id IN (5, 6)", "6loser");
    assertEverywhere(cluster, selectConflict("item", 5, "replaced_row ->> 'note'"), "winner");
  }

  @Test
  void logsAReplacedRowWhoseJsonExceedsTheRowSizeLimit() throws Exception {
    editConcurrently(
        cluster,
        "UPDATE item SET note = 'loser' WHERE id = 10",
        "UPDATE item SET note = repeat('\"', 17000000) || 'end' WHERE id = 10");
    cluster.execute("head", resolveConflict("item", 10, "loser"));
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        selectConflict("item", 10, "replaced_row ->> 'note' = repeat('\"', 17000000) || 'end'"),
        "t");
  }

  @Test
  void logsAValueWhoseCastToJsonFails() throws Exception {
    editConcurrently(
        cluster, "INSERT INTO drawing VALUES (1, 'arc')", "INSERT INTO drawing VALUES (1, 'line')");
    cluster.execute("head", resolveConflict("drawing", 1, "loser"));
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        selectConflict(
            "drawing",
            1,
            "concat_ws(' ', losing_row ->> 'figure', winning_row ->> 'figure', replaced_row ->> 'figure')"),
        "arc arc line");
  }

  @Test
  void aReaderCannotRecordAResolution() throws Exception {
    createItemConflicts("id = 7");
    cluster.executeAsAdmin("head", "CREATE ROLE reader; GRANT SELECT ON public.item TO reader");
    String conflictId = cluster.queryString("head", selectConflict("item", 7, "conflict_id"));
    for (String sql :
        List.of(
            "SELECT rowship.resolve_conflict(ID, 'winner')",
            "INSERT INTO rowship.new_resolution VALUES (ID, 'winner')",
            "SELECT rowship.log_replaced_rows('public.item', 'loser', '{ID}', '{0}', ARRAY['{}'::jsonb], '{t}')")) {
      assertThatThrownBy(
              () ->
                  cluster.executeAsAdmin(
                      "head", "SET ROLE reader; " + sql.replace("ID", conflictId)))
          .hasMessageFindingMatch("needs UPDATE|violates check option");
    }
  }

  @Test
  void aNewConflictDoesNotReadTheEarlierOnesOfItsRow() throws Exception {
    createItemConflicts("id = 8");
    try (Connection connection = cluster.connectAsAdmin("depot")) {
      connection.setAutoCommit(false);
      Change loser =
          Sql.queryOne(
              connection,
              "SELECT "
                  + StoredChanges.LOSER_RECORD
                  + " FROM rowship.conflict_entry t WHERE row_key = '{\"id\": 8}'",
              StoredChanges::readChange);
      Sql.execute(
          connection,
          """
          INSERT INTO rowship.conflict_entry (origin, counter, version, edited_at, token_epoch, token_holder, conflict_id, table_id, shape_id, is_head, is_reported, key, row_key)
          SELECT 1, n, 1, now(), 0, 0, n, table_id, shape_id, true, true, key, row_key
          FROM rowship.conflict_entry, generate_series(1, 100000) n WHERE row_key = '{"id": 8}'
          """);
      String countReads =
          "SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relname LIKE 'conflict_entry%'";
      long initialReadCount = Sql.queryOne(connection, countReads, row -> row.getLong(1));
      Change successor =
          ConflictStore.createMissingBase(
                  loser.key(), loser.schemaVersionId(), new ChangeId(2, 1), 3)
              .withBase(loser.id());
      assertThat(
              new ConflictStore(connection)
                  .readAffectedStamps(List.of(successor), List.of(successor)))
          .extracting(entry -> entry.change().id())
          .containsExactly(loser.id());
      assertThat(Sql.queryOne(connection, countReads, row -> row.getLong(1)) - initialReadCount)
          .isLessThan(100);
      connection.rollback();
    }
  }
}
