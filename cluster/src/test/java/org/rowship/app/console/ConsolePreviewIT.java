package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/** The console's values, previews and confirmations say what the database has and does. */
class ConsolePreviewIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "sample: {}\nsample_copy: {}\nshared: {}\nrenamed: {}\nlabel: {}\ntruck: {}\ntrip: {}\nrate: {token: true}",
              """
              CREATE TABLE sample (id int PRIMARY KEY, nothing jsonb, number jsonb, spaced json, padded text, bounded int[], zero float8);
              CREATE TABLE sample_copy (id int PRIMARY KEY, layout jsonb, slots int[]);
              CREATE FUNCTION copy_sample() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN UPDATE public.sample_copy SET (layout, slots) = (OLD.nothing, OLD.bounded); RETURN NULL; END';
              CREATE TRIGGER copy_sample AFTER UPDATE ON sample FOR EACH ROW WHEN (OLD.padded = 'a') EXECUTE FUNCTION copy_sample();
              CREATE TABLE shared (id int PRIMARY KEY, note text);
              CREATE TABLE renamed (id int PRIMARY KEY, note text);
              CREATE TABLE label (id int PRIMARY KEY, note text);
              CREATE FUNCTION convert_note() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN NEW.note := NEW.note || ''!''; RETURN NEW; END';
              CREATE TRIGGER convert_note BEFORE UPDATE ON label FOR EACH ROW EXECUTE FUNCTION convert_note();
              CREATE TABLE truck (id int PRIMARY KEY, plate text UNIQUE);
              CREATE TABLE trip (id int PRIMARY KEY, truck_id int REFERENCES truck);
              CREATE TABLE rate (id int PRIMARY KEY);
              """)
          .withSeed(
              """
              INSERT INTO sample VALUES (1); INSERT INTO shared VALUES (1); INSERT INTO renamed VALUES (1);
              INSERT INTO sample_copy VALUES (1, 'null', '[5:6]={1,2}');
              INSERT INTO label VALUES (1); INSERT INTO truck VALUES (9, 'MB-9');
              """);

  @RegisterExtension final ConsoleExtension console = new ConsoleExtension();

  @Test
  void distinguishesValuesThatAreEqualInJson() throws Exception {
    String update = "UPDATE sample SET (nothing, number, spaced, padded, bounded, zero) = (%s)";
    editOnBothSides(
        update.formatted("'null', '\"1\"', '[1,  2]', 'a ', '[0:1]={1,2}', '-0'"),
        update.formatted("NULL, '1', '[1,2]', 'a', '{1,2}', '0'"));
    Browser browser = openConflict("public.sample");
    assertExactValues(browser, "#conflict-detail tr");
    browser.clickElement("#keep-loser", "");
    assertExactValues(browser, "#dialog tr");
    browser.waitForText("#dialog tr", "layoutnullNULL");
    browser.waitForText("#dialog tr", "slots[5:6]={1,2}{1,2}");
    browser.clickElement("#dialog-cancel", "");

    cluster.execute(
        "head", "UPDATE sample SET (number, bounded, zero) = ('null', '[2:3]={1,2}', '-0')");
    keepLoser("public.sample");
    browser.setValue("#conflict-state", "resolved");
    browser.waitForText("#conflict-detail", "as they were then");
    browser.waitForText("#conflict-detail tr.different", "nothingNULLnull");
    browser.waitForText("#conflict-detail tr.different", "numbernull\"1\"");
    browser.waitForText("#conflict-detail tr.different", "spaced[1,2][1,  2]");
    browser.waitForText("#conflict-detail tr.different", "bounded[2:3]={1,2}[0:1]={1,2}");
    browser.waitForText("#conflict-detail tr:not(.different)", "zero-0-0");
  }

  private static void assertExactValues(Browser browser, String rows) throws Exception {
    browser.waitForText(rows, "nothingNULLnull");
    browser.waitForText(rows, "number1\"1\"");
    browser.waitForText(rows, "spaced[1,2][1,  2]");
    browser.waitForText(rows, "paddeda“a ”");
    browser.waitForText(rows, "bounded{1,2}[0:1]={1,2}");
    browser.waitForText(rows, "zero0-0");
  }

  @Test
  void refusesAConflictThatAnotherAdministratorHasResolvedAlike() throws Exception {
    editOnBothSides("UPDATE shared SET note = 'loser'", "UPDATE shared SET note = 'winner'");
    Browser browser = openConflict("public.shared");
    keepLoser("public.shared");
    browser.clickElement("#keep-loser", "");
    browser.waitForText(
        "#dialog-message", "the conflict of public.shared {\"id\": 1} was already resolved");
    browser.clickElement("#dialog-cancel", "");
    browser.waitForText("#conflict-detail .pill", "resolved");
    browser.waitUntil("document.activeElement !== document.body");

    browser.setValue("#conflict-state", "resolved");
    browser.setValue("#conflict-key", "other: 1");
    browser.waitUntil("sessionStorage.getItem('conflict-key') === 'other: 1'");
    browser.waitForText("#conflict-list:enabled", "No conflicts match");
    browser.setValue("#conflict-key", "id: 1");
    browser.waitForText("#conflict-rows", "public.shared");
    browser.openUrl(console.getLoginUrl().replaceFirst("#.*", "?reload#conflicts"));
    browser.waitForText("#conflict-rows", "public.shared");
    assertThat(
            browser
                .evaluate(
                    "[...document.querySelectorAll('#conflict-key, #conflict-table')].map(e => e.value).join()")
                .asText())
        .isEqualTo("id: 1,public.shared");
  }

  @Test
  void showsNoNullForAColumnThatWasRenamedAfterTheResolution() throws Exception {
    editOnBothSides("UPDATE renamed SET note = 'loser'", "UPDATE renamed SET note = 'winner'");
    keepLoser("public.renamed");
    cluster.applyMigration("ALTER TABLE renamed RENAME note TO remark").assertSuccess();
    Browser browser = console.openConsole(cluster, "head");
    browser.clickElement("nav a", "Conflicts");
    browser.setValue("#conflict-state", "resolved");
    browser.waitForText("#conflict-rows", "public.renamed");
    browser.setValue("#conflict-table", "public.renamed");
    browser.waitForText("#conflict-detail tr", "notewinner");
    assertThat(browser.getVisibleText("#conflict-detail")).contains("loser").doesNotContain("NULL");
  }

  @Test
  void previewsTheTriggersOfAMerge() throws Exception {
    editOnBothSides("UPDATE label SET note = 'loser'", "UPDATE label SET note = 'winner'");
    Browser browser = openConflict("public.label");
    browser.clickElement("#conflict-detail label", "loser!");
    browser.clickElement("#merge", "");
    browser.waitForText("#dialog tr", "notewinner!loser!!");
    browser.clickElement("#dialog-confirm", "");
    browser.waitForText("#conflict-message", "Merged 1");
    assertThat(cluster.queryString("head", "SELECT note FROM label")).isEqualTo("loser!!");
  }

  @Test
  void saysWhatHappensToAnOrphanAndToAnEvictedRow() throws Exception {
    editOnBothSides(
        "INSERT INTO truck VALUES (1, 'LJ-1'); INSERT INTO trip VALUES (90, 9)",
        "INSERT INTO truck VALUES (2, 'LJ-1'); DELETE FROM truck WHERE id = 9");
    Browser browser = openConflict("public.trip");
    browser.clickElement("#keep-winner", "Accept the orphan");
    browser.waitForText("#dialog", "stays in the table");
    browser.clickElement("#dialog-cancel", "");
    browser.setValue("#conflict-table", "public.truck");
    browser.clickElement("#keep-winner", "Keep winner");
    browser.waitForText("#dialog", "is deleted permanently");
  }

  @Test
  void saysThatAKeyHasNoRow() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    browser.clickElement("nav a", "Tokens");
    browser.waitForText("#token-holders", "no rows");
    // The lists above the form load separately, and can move its button.
    browser.waitForText("#token-calls", "No session");
    browser.setValue("#token-key", "5");
    browser.clickElement("button", "Look up");
    browser.waitForText("#token-holders", "no row with this key");
  }

  @Test
  void revokesAReplacedTokenAndReportsAFailedLogout() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    browser.evaluate("window.firstToken = localStorage.getItem('rowship-token')");
    browser.openUrl(
        ConsoleSite.createLoginUrl(OfficeDirectory.open(cluster.getOffice("head").getDirectory())));
    browser.waitUntil(
        """
        (fetch('api/v1/console/token-holders', {method: 'POST', body: '{}', headers: {Authorization: `Bearer ${firstToken}`}})
          .then((response) => (window.firstStatus = response.status)), window.firstStatus === 401)
        """);
    browser.evaluate("window.fetch = () => Promise.reject(new TypeError()); true");
    browser.clickElement("button", "Log out");
    browser.waitForText("#dialog", "still logged in");
  }

  private static void keepLoser(String table) throws Exception {
    cluster
        .runCommand(
            "conflict",
            "resolve",
            "--all",
            "--table",
            table,
            "--keep",
            "loser",
            "--overwrite-later-edits")
        .assertSuccess();
  }

  private Browser openConflict(String table) throws Exception {
    Browser browser = console.openConflicts(cluster, table);
    browser.waitForText("#conflict-total", "1–1 of 1");
    browser.waitForText("#conflict-detail:enabled h2", table);
    return browser;
  }

  private static void editOnBothSides(String losingSql, String winningSql) throws Exception {
    cluster.cutLink("depot");
    cluster.execute("depot", losingSql);
    cluster.execute("head", winningSql);
    cluster.healLink("depot");
    cluster.runCommand("wait").assertSuccess();
  }
}
