package org.rowship.operations.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.assertRefused;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableReader;
import org.rowship.testing.TestCluster;

/** Merge functions, and merging by hand. */
class MergeIT {
  private static final String SCHEMA =
      """
      CREATE TYPE parcel_stage AS ENUM ('booked', 'loaded', 'delivered');
      CREATE TABLE parcel (id int PRIMARY KEY, stage parcel_stage, paid_at timestamptz, note varchar(5), edit_count int DEFAULT 0,
        is_paid boolean GENERATED ALWAYS AS (paid_at IS NOT NULL) STORED);
      CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edit_count := OLD.edit_count + 1; RETURN NEW; END';
      CREATE TRIGGER count_edit BEFORE UPDATE ON parcel FOR EACH ROW WHEN (NOT rowship.is_merging()) EXECUTE FUNCTION count_edit();
      CREATE FUNCTION rowship_merge(winner parcel, loser parcel) RETURNS TABLE (stage parcel_stage, paid_at timestamptz) STABLE LANGUAGE sql
        AS 'SELECT greatest(winner.stage, loser.stage), least(winner.paid_at, loser.paid_at) WHERE NOT (winner.is_paid AND loser.is_paid)';
      CREATE TABLE account (id int PRIMARY KEY, balance int);
      CREATE TABLE movement (id bigint PRIMARY KEY DEFAULT rowship.next_key(), account_id int, amount numeric(8, 2));
      CREATE FUNCTION rowship_merge(winner account, loser account) RETURNS TABLE (balance numeric) STABLE LANGUAGE sql
        AS 'SELECT sum(amount) FROM movement WHERE account_id = winner.id';
      CREATE TABLE "Odd? %s" ("a b" text, day date, ratio float8, document json, bounds int[], amount numeric, PRIMARY KEY ("a b", day));
      CREATE FUNCTION rowship_merge(winner "Odd? %s", loser "Odd? %s") RETURNS TABLE (ratio float8, document json, bounds int[]) STABLE LANGUAGE sql
        AS 'SELECT loser.ratio, loser.document, loser.bounds';
      CREATE TABLE job (id int PRIMARY KEY, note text);
      CREATE TABLE item (id int PRIMARY KEY, note text);
      CREATE TABLE membership (id int, group_id int, PRIMARY KEY (id, group_id));
      """;
  private static final String JOB_FUNCTION =
      "CREATE OR REPLACE FUNCTION rowship_merge(winner job, loser job) RETURNS TABLE (note text) ";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "parcel: {}\naccount: {}\nmovement: {}\n'\"Odd? %s\"': {}\njob: {}\nitem: {}\nmembership: {}",
              SCHEMA)
          .withSeed(
              "INSERT INTO parcel SELECT generate_series(1, 3000), 'booked'; INSERT INTO job SELECT generate_series(1, 6); INSERT INTO item VALUES (1), (2)")
          .withOtherPostgres("depot");

  private static void deliverAndPay(String condition, String otherAssignments) throws Exception {
    editConcurrently(
        cluster,
        "UPDATE parcel SET stage = 'delivered'" + otherAssignments + " WHERE " + condition,
        "UPDATE parcel SET paid_at = now() WHERE " + condition);
  }

  private static String selectConflicts(String table, String idCondition, String columns) {
    return "SELECT concat_ws(' ', %s) FROM rowship.conflict WHERE table_name = '%s' AND (row_key -> 'id')::int %s ORDER BY row_key"
        .formatted(columns, table, idCondition);
  }

  @Test
  void mergesEachLoserBeforeWaitReturnsAndLogsBothRows() throws Exception {
    deliverAndPay("id > 500", "");
    assertEverywhere(
        cluster,
        "SELECT count(*) FROM parcel WHERE id > 500 AND stage = 'delivered' AND is_paid AND edit_count = 1",
        "2500");
    assertEverywhere(
        cluster,
        "SELECT DISTINCT * FROM ("
            + selectConflicts(
                "parcel", "> 500", "state, kept, losing_row ->> 'stage', replaced_row ->> 'stage'")
            + ") c",
        "resolved merged delivered booked");
  }

  @Test
  void mergingRoleSkipsGuardedTriggersOnlyForTheMergedRow() throws Exception {
    deliverAndPay("id = 400", ", note = 'dock'");
    String conflictId =
        cluster.queryString("head", selectConflicts("parcel", "= 400", "conflict_id"));
    // The role takes each step of a merge that it can call, and overloads an operator that the
    // merge uses.
    cluster.execute(
        "head",
        """
        CREATE FUNCTION pg_temp.edit_parcel(jsonb, jsonb) RETURNS text LANGUAGE sql
          AS 'UPDATE public.parcel SET stage = ''loaded'' WHERE id = 402 RETURNING id::text';
        CREATE OPERATOR public.->> (LEFTARG = jsonb, RIGHTARG = jsonb, FUNCTION = pg_temp.edit_parcel);
        SELECT rowship.insert_resolutions('{%1$s}', 'merged');
        SELECT rowship.update_merged_rows('parcel', '{note}', '{%1$s}', ARRAY['{"note": "gate"}'::jsonb]);
        SELECT set_config('rowship.merged_conflict', '%1$s', true), set_config('rowship.running_merge', md5('x'), true),
          rowship.set_merge_updating('x', true);
        UPDATE parcel SET stage = 'loaded' WHERE id = 401;
        DROP OPERATOR public.->> (jsonb, jsonb);
        """
            .formatted(conflictId));

    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT concat_ws(' ', stage, note, edit_count) FROM parcel WHERE id BETWEEN 400 AND 402 ORDER BY id"))
        .containsExactly("booked gate 1", "loaded 1", "booked 0");
    assertRefused(
        cluster,
        "head",
        "SELECT rowship.prepare_merge_update(NULL, 'parcel', '{note}', '{}', '{}')",
        "42501",
        "permission denied");
  }

  @Test
  void leavesOpenWhatTheFunctionDoesNotDecide() throws Exception {
    deliverAndPay("id = 1", ", note = 'dock'");
    deliverAndPay("id = 2", ", paid_at = now()");
    editConcurrently(
        cluster,
        "UPDATE parcel SET stage = 'loaded' WHERE id = 3",
        "DELETE FROM parcel WHERE id = 3");
    assertThat(
            cluster.queryStrings(
                "head", selectConflicts("parcel", "<= 3", "state, differing_columns, merge_error")))
        .containsExactly(
            "open {stage,paid_at,note} the rows differ in columns without a merged value: note",
            "open {stage,paid_at} rowship_merge returned no row",
            "open");
    assertEverywhere(cluster, "SELECT stage FROM parcel WHERE id <= 3", "booked", "booked");
  }

  @Test
  void mergesByHandInSqlAndOnTheCommandLine() throws Exception {
    deliverAndPay("id IN (4, 5)", ", note = 'dock'");
    String merge =
        selectConflicts(
            "parcel",
            "= 4",
            "rowship.merge_conflict(conflict_id, winning_change, jsonb_build_object('paid_at', winning_row -> 'paid_at', OTHERS))");
    String validMerge = merge.replace("OTHERS", "'stage', 'delivered', 'note', 'gate'");
    assertRefused(
        cluster,
        "depot",
        merge.replace("OTHERS", "'stage', 'loaded'"),
        "22023",
        "without a merged value: note");
    assertRefused(cluster, "depot", merge.replace("OTHERS", "'id', 9"), "22023", "key column");
    assertRefused(
        cluster,
        "depot",
        merge.replace("OTHERS", "'_version', 9"),
        "22023",
        "not a writable column");
    assertRefused(cluster, "depot", validMerge.replace("gate", "too long"), "22001", "too long");
    assertRefused(
        cluster, "depot", validMerge.replace("winning_change", "'1:1'"), "40001", "has changed");
    cluster.execute("depot", validMerge);
    assertRefused(cluster, "depot", validMerge, "40001", "is resolved");
    String conflictId =
        cluster.queryString("head", selectConflicts("parcel", "= 5", "conflict_id"));
    cluster
        .runCommand("conflict", "merge", conflictId, "--loser", "stage")
        .assertFailure("paid_at, note");
    cluster
        .runCommand(
            "conflict",
            "merge",
            conflictId,
            "--loser",
            "stage",
            "--loser",
            "note",
            "--winner",
            "paid_at")
        .assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', stage, is_paid, note) FROM parcel WHERE id IN (4, 5) ORDER BY id",
        "delivered t gate",
        "delivered t dock");
    assertEverywhere(cluster, selectConflicts("parcel", "IN (4, 5)", "kept"), "merged", "merged");
  }

  @Test
  void retriesALockedRowAndMergesTheOthersMeanwhile() throws Exception {
    cluster.cutLink("depot");
    cluster.execute("depot", "UPDATE parcel SET stage = 'delivered' WHERE id IN (6, 7)");
    cluster.execute("head", "UPDATE parcel SET paid_at = now() WHERE id IN (6, 7)");
    try (Connection application = cluster.connect("head");
        Connection mergeBlocker = cluster.connectAsAdmin("head")) {
      mergeBlocker.setAutoCommit(false);
      Sql.execute(mergeBlocker, "LOCK rowship.resolution IN SHARE MODE");
      cluster.healLink("depot");
      cluster.waitUntilValue("head", selectConflicts("parcel", "= 6", "state"), "open");
      application.setAutoCommit(false);
      Sql.execute(application, "UPDATE parcel SET stage = 'loaded' WHERE id = 6");
      mergeBlocker.rollback();
      cluster.waitUntilValue("head", selectConflicts("parcel", "= 7", "state"), "resolved");
      assertThat(cluster.runCommand("wait", "--timeout", "2s").exitCode()).isNotZero();
      application.commit();
    }
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        selectConflicts("parcel", "= 6", "state, winning_row ->> 'stage', differing_columns"),
        "open loaded {stage,paid_at,edit_count}");
  }

  @Test
  void sumsATotalAlsoForEqualInsertsAndUpdates() throws Exception {
    String movement = "INSERT INTO movement (account_id, amount) VALUES (1, 5);";
    for (String change :
        List.of(
            "INSERT INTO account VALUES (1, 5)",
            "UPDATE account SET balance = balance + 5 WHERE id = 1")) {
      editConcurrently(cluster, movement + change, movement + change);
    }
    assertEverywhere(cluster, "SELECT balance FROM account WHERE id = 1", "20");
  }

  @Test
  void comparesAndWritesExactValues() throws Exception {
    String insert = "INSERT INTO \"Odd? %s\" VALUES ";
    editConcurrently(
        cluster,
        insert
            + "('it''s', '2027-01-01', 0.1::float8 + 0.2, '{\"a\":  \"\\u0000\"}', '[2:3]={7,8}', 1), ('scale', '2027-01-01', 0, 'null', NULL, 1.0)",
        insert
            + "('it''s', '2027-01-01', 0.3, '{}', '{7,8}', 1), ('scale', '2027-01-01', 0, NULL, NULL, 1.00)");
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', ratio, document, bounds) FROM \"Odd? %s\" WHERE \"a b\" <> 'scale'",
        "0.30000000000000004 {\"a\":  \"\\u0000\"} [2:3]={7,8}");
    assertEverywhere(
        cluster,
        "SELECT concat(state, differing_columns) FROM rowship.conflict WHERE row_key ->> 'a b' = 'scale'",
        "open{document,amount}");
  }

  @Test
  void resolvesOnlyRedundantLosersWithoutAFunction() throws Exception {
    String edits =
        "DELETE FROM item WHERE id = 1; UPDATE item SET note = 'x' WHERE id = 2; INSERT INTO item VALUES (3, 'x'), (4, rowship.get_office_id());"
            + "INSERT INTO membership VALUES (7, 1)";
    editConcurrently(cluster, edits, edits);
    assertEverywhere(
        cluster, selectConflicts("item", "> 0", "state"), "resolved", "open", "open", "open");
    assertEverywhere(cluster, selectConflicts("membership", "> 0", "state"), "resolved");

    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          "CREATE TABLE added (id int PRIMARY KEY, note text); INSERT INTO added VALUES (3, 'x'), (4, rowship.get_office_id())");
    }
    cluster.runCommand("table", "add", "added").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, selectConflicts("added", "> 0", "state"), "resolved", "open");
    assertOutdatedTableHasNoCandidates();
    cluster.execute("head", "UPDATE added SET note = 'later' WHERE id = 3");
    String conflictId = cluster.queryString("head", selectConflicts("added", "= 3", "conflict_id"));
    assertThat(cluster.runCommand("conflict", "show", conflictId).assertSuccess().stdout())
        .containsPattern("note +x +x");
  }

  private static void assertOutdatedTableHasNoCandidates() throws Exception {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      Database.applySettings(admin);
      Table outdated = CatalogReader.readCatalog(admin).getUserTable("public.added");
      cluster.applyMigration("ALTER TABLE added ADD weight int").assertSuccess();
      Sql.execute(admin, "BEGIN; UPDATE rowship.conflict_entry SET is_examined = false");
      MergeQueue queue = new MergeQueue(admin);
      assertThat(queue.readPage(outdated, null, 0)).isEmpty();
      assertThat(queue.readPage(TableReader.readTable(admin, outdated.id()), null, 0))
          .filteredOn(candidate -> candidate.rule().isRedundant())
          .hasSize(1);
    }
  }

  @Test
  void recordsFailuresUntilAMigrationCorrectsTheFunction() throws Exception {
    cluster
        .applyMigration(
            JOB_FUNCTION
                + "VOLATILE LANGUAGE sql AS 'SELECT loser.note'; CREATE TRIGGER skip_unchanged BEFORE UPDATE ON job FOR EACH ROW WHEN (false) EXECUTE FUNCTION count_edit()")
        .assertSuccess();
    editConcurrently(cluster, "UPDATE job SET note = 'loser'", "UPDATE job SET note = 'winner'");
    String outcomes = selectConflicts("job", "> 0", "kept, merge_error");
    assertThat(cluster.queryStrings("head", outcomes))
        .hasSize(6)
        .allMatch(error -> error.contains("VOLATILE"));
    assertThat(cluster.runCommand("doctor").stdout())
        .contains("VOLATILE", "skip_unchanged")
        .doesNotContain("count_edit");
    cluster
        .applyMigration(
            JOB_FUNCTION
                + """
        STABLE LANGUAGE plpgsql AS $$ BEGIN
          IF winner.id = 1 THEN RAISE 'called as %', (current_user = (SELECT tableowner FROM pg_tables WHERE tablename = 'job')); END IF;
          IF winner.id = 2 THEN PERFORM pg_sleep(100); END IF;
          WHILE winner.id = 3 LOOP BEGIN PERFORM pg_sleep(100); EXCEPTION WHEN query_canceled THEN END; END LOOP;
          RETURN QUERY SELECT loser.note FROM generate_series(1, CASE winner.id WHEN 4 THEN 2 ELSE 1 END);
        END $$
        """)
        .assertSuccess();
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", outcomes))
        .containsExactly(
            "called as t",
            "canceling statement due to statement timeout",
            "the merge ignored its statement timeout, so its backend was terminated",
            "rowship_merge returned more than one row",
            "merged",
            "merged");
    try (Connection admin = cluster.connectAsAdmin("head")) {
      waitUntilAsserted(
          () ->
              assertThat(
                      Sql.queryBoolean(
                          admin,
                          "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')"))
                  .isFalse());
    }
    cluster
        .applyMigration(JOB_FUNCTION + "STABLE LANGUAGE sql AS 'SELECT loser.note'")
        .assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT DISTINCT note FROM job", "loser");
  }
}
