package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Keeping many losers replaces only what the dialog has announced, and no later edit. */
class BulkResolutionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "moved: {}\nstepped: {}\nrestored: {}\nskipped: {}\nlocked: {}\ncounted: {}\nselected: {}\nrelayed: {}",
              """
              CREATE TABLE restored (id int PRIMARY KEY, note text);
              CREATE TABLE moved (id int PRIMARY KEY, note text);
              CREATE TABLE stepped (id int PRIMARY KEY, note text);
              CREATE TABLE skipped (id int PRIMARY KEY, note text);
              CREATE TABLE locked (id int PRIMARY KEY, note text);
              CREATE TABLE counted (id int PRIMARY KEY, note text);
              CREATE TABLE selected (id int PRIMARY KEY, note text);
              CREATE TABLE relayed (id int PRIMARY KEY, note text);
              """)
          .withSeed(
              """
              INSERT INTO restored SELECT generate_series(1, 2);
              INSERT INTO moved SELECT generate_series(1, 2);
              INSERT INTO stepped SELECT generate_series(1, 2);
              INSERT INTO skipped SELECT generate_series(1, 4);
              INSERT INTO locked SELECT generate_series(1, 2);
              INSERT INTO counted SELECT generate_series(1, 2500);
              INSERT INTO selected SELECT generate_series(1, 2);
              INSERT INTO relayed SELECT generate_series(1, 3);
              """);

  @RegisterExtension final ConsoleExtension console = new ConsoleExtension();

  @Test
  void skipsLateEditsWinningDeletesAndRowsWithSeveralLosers() throws Exception {
    cluster.cutLink("hub-1");
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE skipped SET note = 'other loser' WHERE id = 3");
    cluster.execute("depot-1", "UPDATE skipped SET note = 'loser'");
    cluster.execute(
        "hub-1",
        "UPDATE skipped SET note = 'winner' WHERE id <> 2; DELETE FROM skipped WHERE id = 2");
    cluster.healLink("depot-1");
    cluster.waitUntilValue(
        "hub-1", "SELECT count(*) FROM rowship.conflict WHERE table_name ~ 'skipped'", "4");
    cluster.execute("hub-1", "UPDATE skipped SET note = 'later edit' WHERE id = 1");
    cluster.healLink("hub-1");

    Browser browser = openConflicts("public.skipped", 5);
    openBulkDialog(browser, "5 rows");
    browser.clickElement("#dialog-confirm", "");

    browser.waitForText("#conflict-message", "Resolved");
    assertThat(readNotes("skipped")).containsExactly("1 later edit", "3 winner", "4 loser");
    browser.waitForText("#conflict-message", "Resolved 1, keeping the loser. Left 4");
  }

  @Test
  void skipsALaterEditOnTheSelectedPageAndNamesAnUnreachableOffice() throws Exception {
    editAfterConflict("selected");
    Browser browser = openConflicts("public.selected", 2);
    browser.waitForText("#conflict-rows .pill", "edited again");
    cluster.kill("depot-1", ProcessKind.AGENT);
    browser.waitUntil("document.getElementById('summary').textContent.includes('2 of 3')");

    openBulkDialog(browser, "2 rows");
    browser.waitUntilOnScreen("#dialog .notice", "depot-1 is unreachable and may have later edits");
    browser.clickElement("#dialog-cancel", "");
    browser.setValue("#bulk-scope", "selected");
    browser.clickElement("#conflict-select-page", "");
    browser.clickElement("button", "Keep losers");
    browser.waitUntilOnScreen("#dialog .notice", "It skips 1 row that may have been edited again");
    browser.waitUntilOnScreen("#dialog .notice", "depot-1 is unreachable and may have later edits");
    browser.saveScreenshot("skipped-conflicts");
    browser.clickElement("#dialog-confirm", "");

    browser.waitForText("#conflict-message", "Resolved 1, keeping the loser. Left 1");
    browser.waitForText("#conflict-rows tr:only-child:has(:checked)", "edited again");
    assertThat(readNotes("selected")).containsExactly("1 later edit", "2 loser");
  }

  @Test
  void reportsALaterEditThatArrivesTogetherWithItsConflict() throws Exception {
    cluster.cutLink("hub-1");
    cluster.cutLink("depot-1");
    cluster.execute("hub-1", "UPDATE relayed SET note = 'loser'");
    cluster.execute("depot-1", "UPDATE relayed SET note = 'winner'");
    cluster.execute("depot-1", "UPDATE relayed SET note = 'offline edit' WHERE id = 3");
    cluster.healLink("depot-1");
    String query =
        "SELECT string_agg(coalesce(edited_again::text, 'null'), ' ' ORDER BY row_key) FROM rowship.conflict WHERE table_name ~ 'relayed'";
    cluster.waitUntilValue("depot-1", query, "false false false");
    cluster.execute("depot-1", "UPDATE relayed SET note = 'later edit' WHERE id = 1");
    assertThat(cluster.queryString("depot-1", query)).isEqualTo("true false false");
    cluster.healLink("hub-1");
    cluster.waitUntilConverged();

    // The order in which the head office applies the two channels decides between true and null.
    assertThat(cluster.queryString("head", query)).matches("(true|null) false (true|null)");
    Browser browser = openConflicts("public.relayed", 3);
    browser.setValue("#conflict-key", "1");
    browser.waitForText("#conflict-total", "of 1");
    browser.waitForText("#conflict-detail .notice", "edited again after this conflict");
    cluster
        .runCommand("conflict", "resolve", "--all", "--table", "relayed", "--keep", "loser")
        .assertFailure("2 not resolved, because their rows may have been edited again");
    assertThat(readNotes("relayed")).containsExactly("1 later edit", "2 loser", "3 offline edit");
  }

  @Test
  void skipsALaterEditAfterABackwardClockStep() throws Exception {
    editAfterConflict("stepped");
    cluster.executeAsAdmin("head", "UPDATE rowship.conflict_entry SET detected_at = now()");
    assertKeepsLaterEdit("stepped");
  }

  @Test
  void skipsALaterEditAtARebuiltOffice() throws Exception {
    editAfterConflict("restored");
    cluster.deleteDisk("head");
    cluster.start("head", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    assertKeepsLaterEdit("restored");
  }

  @Test
  void skipsALaterEditAfterADatabaseRestart() throws Exception {
    editAfterConflict("moved");
    cluster.kill("head", ProcessKind.BOTH);
    cluster.start("head", ProcessKind.BOTH);
    cluster.execute("head", "UPDATE moved SET note = 'other' WHERE id = 1");
    cluster.execute("head", "UPDATE moved SET note = 'later edit' WHERE id = 1");
    assertKeepsLaterEdit("moved");
  }

  private static void editAfterConflict(String table) throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE " + table + " SET note = 'loser'");
    cluster.execute("head", "UPDATE " + table + " SET note = 'winner'");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster.execute("head", "UPDATE " + table + " SET note = 'later edit' WHERE id = 1");
    cluster.waitUntilConverged();
  }

  private void assertKeepsLaterEdit(String table) throws Exception {
    Browser browser = openConflicts("public." + table, 2);
    openBulkDialog(browser, "2 rows");
    browser.clickElement("#dialog-confirm", "");

    browser.waitForText("#conflict-message", "Resolved");
    assertThat(readNotes(table)).containsExactly("1 later edit", "2 loser");
  }

  @Test
  void skipsAnEditThatCommitsWhileItWaitsForTheRow() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE locked SET note = 'loser'");
    cluster.execute("head", "UPDATE locked SET note = 'winner'");
    cluster.healLink("depot-1");
    Browser browser = openConflicts("public.locked", 2);
    openBulkDialog(browser, "2 rows");

    try (Connection application = cluster.connect("head")) {
      application.setAutoCommit(false);
      Sql.execute(application, "UPDATE locked SET note = 'paid' WHERE id = 1");
      browser.clickElement("#dialog-confirm", "");
      // The server commits as soon as the resolution waits, well within its lock timeout.
      Sql.execute(
          application,
          """
          SET LOCAL statement_timeout = '1min';
          DO $$ BEGIN
            WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = pg_current_xact_id()::xid) LOOP
              PERFORM pg_sleep(0.005);
            END LOOP;
          END $$;
          COMMIT
          """);
    }

    browser.waitForText("#conflict-message", "Resolved");
    assertThat(readNotes("locked")).containsExactly("1 paid", "2 loser");
    browser.waitForText("#conflict-message", "Resolved 1, keeping the loser. Left 1");
  }

  @Test
  void leavesConflictsOfATransactionThatWasRunningWhenItCounted() throws Exception {
    createCountedConflicts("id <= 1200");
    Browser browser = openConflicts("public.counted", 1200);
    openBulkDialog(browser, "1,200 rows");
    // Like the entries of a running apply transaction, these appear later, with an earlier
    // detected_at.
    createCountedConflicts("id > 1200");
    cluster.executeAsAdmin(
        "head",
        """
        UPDATE rowship.conflict_entry SET detected_at = (SELECT min(detected_at) FROM rowship.conflict_entry)
        WHERE (row_key -> 'id')::int > 1200
        """);

    browser.clickElement("#dialog-confirm", "");

    browser.waitForText("#conflict-message", "Resolved");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM counted WHERE note = 'loser'"))
        .isEqualTo(1200);
  }

  private static void createCountedConflicts(String condition) throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE counted SET note = 'loser' WHERE " + condition);
    cluster.execute("head", "UPDATE counted SET note = 'winner' WHERE " + condition);
    cluster.healLink("depot-1");
    cluster.runCommand("wait").assertSuccess();
  }

  private static List<String> readNotes(String table) throws Exception {
    return cluster.queryStrings("head", "SELECT id || ' ' || note FROM " + table + " ORDER BY id");
  }

  private Browser openConflicts(String table, int conflictCount) throws Exception {
    Browser browser = console.openConflicts(cluster, table);
    browser.waitForText("#conflict-total", String.format(Locale.ROOT, "of %,d", conflictCount));
    return browser;
  }

  private static void openBulkDialog(Browser browser, String expectedRows) throws Exception {
    browser.setValue("#bulk-scope", "all");
    browser.clickElement("button", "Keep losers");
    browser.waitForText("#dialog", "overwrites up to " + expectedRows);
  }
}
