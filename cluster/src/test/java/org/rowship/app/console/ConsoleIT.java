package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Resolves real conflicts in Chromium and on the command line. Screenshots go to target/. */
class ConsoleIT {
  private static final String MARKUP = "<img src=x onerror=\"document.title='changed'\">";
  private static final long LARGE_KEY = (1L << 53) + 1;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "shipment: {}\ncustomer: {}\ntruck: {}\ntrip: {}\nrate: {token: true}",
              """
              CREATE TABLE shipment (id bigint PRIMARY KEY, note text, weight numeric DEFAULT 1.50);
              CREATE TABLE customer (id bigint PRIMARY KEY, note text);
              CREATE TABLE rate (id int PRIMARY KEY);
              CREATE TABLE truck (id int PRIMARY KEY, plate text UNIQUE);
              CREATE TABLE trip (id int PRIMARY KEY, truck_id int REFERENCES truck ON DELETE CASCADE);
              CREATE TABLE audit (role_name text);
              CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO audit VALUES (current_user); RETURN NULL; END';
              CREATE TRIGGER write_audit AFTER UPDATE ON customer FOR EACH ROW EXECUTE FUNCTION write_audit();
              """)
          .withSeed(
              """
              INSERT INTO shipment (id) SELECT generate_series(%d, %d);
              INSERT INTO customer SELECT generate_series(1, 1200);
              INSERT INTO rate VALUES (7), (8);
              INSERT INTO truck VALUES (9, 'MB-9');
              """
                  .formatted(LARGE_KEY, LARGE_KEY + 59));

  @RegisterExtension final ConsoleExtension console = new ConsoleExtension();

  @Test
  void resolvesConcurrentEdits() throws Exception {
    cluster.cutLink("depot-1");
    editOnBothSides("shipment", MARKUP);
    cluster.healLink("depot-1");
    Browser browser = openConflicts("public.shipment");
    browser.waitForText("#conflict-total", "1–50 of 60");
    browser.waitForText("#conflict-detail .different", MARKUP);
    browser.waitForText("#conflict-detail", "1.50");
    assertThat(browser.evaluate("document.querySelectorAll('main img').length").asInt()).isZero();
    browser.saveScreenshot("conflicts");

    filterAndSort(browser);
    keepLoserOfEditedRow(browser);
    mergeSides(browser);
    resolveInBulk(browser);
    cluster.runCommand("wait").assertSuccess();
    assertThat(
            cluster.queryStrings("depot-1", "SELECT note || count(*) FROM shipment GROUP BY note"))
        .containsExactlyInAnyOrder(MARKUP + 51, "winner8", "later1");
  }

  private static void filterAndSort(Browser browser) throws Exception {
    browser.setValue("#conflict-office", "hub-1");
    browser.waitForText("#conflict-total", "Total: 0");
    browser.setValue("#conflict-office", "depot-1");
    browser.setValue("#conflict-order", "KEY_DESCENDING");
    browser.waitForText("#conflict-rows tr:first-child", String.valueOf(LARGE_KEY + 59));
    for (String key : List.of("1017", "{\"id\": 9007199254741017}")) {
      browser.setValue("#conflict-key", "' OR {?}%\\");
      browser.waitForText("#conflict-total", "Total: 0");
      browser.setValue("#conflict-key", key);
      browser.waitForText("#conflict-rows tr:only-child", "9007199254741017");
    }
    browser.setValue("#conflict-key", "");
    browser.setValue("#conflict-order", "KEY");
    browser.waitForText("#conflict-detail h2", String.valueOf(LARGE_KEY));
  }

  private static void keepLoserOfEditedRow(Browser browser) throws Exception {
    browser.doubleClickElement("#keep-loser", "");
    browser.waitForText("#dialog tr", "notewinner" + MARKUP);
    cluster.execute("head", "UPDATE shipment SET weight = 7.25 WHERE id = " + LARGE_KEY);
    browser.clickElement("#dialog-confirm", "");
    browser.waitUntilOnScreen("#dialog-confirm + .failed", "has changed");
    browser.clickElement("#dialog-cancel", "Close");
    browser.waitForText("#conflict-detail", "edited again");

    browser.clickElement("#keep-loser", "");
    browser.waitForText("#dialog tr", "weight7.251.50");
    browser.waitForText("#dialog", "overwrites that later edit");
    browser.doubleClickElement("#dialog-confirm", "");
    browser.waitForText("#conflict-detail", "kept the loser");
    browser.waitForText("#conflict-detail tr", "weight7.251.50");
    browser.waitForText("#conflict-total", "of 59");
  }

  private static void mergeSides(Browser browser) throws Exception {
    long key = LARGE_KEY + 1;
    cluster.execute("head", "UPDATE shipment SET weight = 3 WHERE id = " + key);
    browser.clickElement("#conflict-rows button", String.valueOf(key));
    browser.waitForText("#conflict-detail h2", String.valueOf(key));
    browser.clickElement("#conflict-detail label", MARKUP);
    browser.clickElement("#conflict-detail label", "3");
    browser.clickElement("#merge", "");
    browser.clickElement("#dialog-confirm", "Merge");
    browser.waitForText("#conflict-detail", "merged both sides");
    assertThat(cluster.queryString("head", "SELECT note || weight FROM shipment WHERE id = ?", key))
        .isEqualTo(MARKUP + 3);
  }

  private static void resolveInBulk(Browser browser) throws Exception {
    browser.clickElement("button", "Next");
    browser.waitForText("#conflict-total", "51–58 of 58");
    browser.clickElement("#conflict-select-page", "");
    browser.clickElement("button", "Keep winners");
    browser.clickElement("#dialog-confirm", "");
    browser.waitForText("#conflict-message", "Resolved 8, keeping the winner");
    browser.waitForText("#conflict-total", "1–50 of 50");
    cluster.execute("head", "UPDATE shipment SET note = 'later' WHERE id = " + (LARGE_KEY + 2));
    browser.setValue("#bulk-scope", "all");
    browser.clickElement("button", "Keep losers");
    browser.waitForText("#dialog", "overwrites up to 50 rows");
    browser.clickElement("#dialog-confirm", "");
    browser.waitForText("#conflict-message", "Resolved 49, keeping the loser. Left 1");
  }

  @Test
  void explainsOrphanAndPreviewsCollisionOnPhone() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1", "INSERT INTO truck VALUES (1, 'LJ-1'); INSERT INTO trip VALUES (90, 9)");
    cluster.execute(
        "head",
        "INSERT INTO truck VALUES (2, 'LJ-2'); UPDATE truck SET plate = 'LJ-1' WHERE id = 2;"
            + " INSERT INTO trip VALUES (20, 2); DELETE FROM truck WHERE id = 9");
    cluster.healLink("depot-1");
    Browser browser = openConflicts("");
    browser.setWidth(360);
    browser.setValue("#conflict-kind", "foreign_key_violation");
    browser.waitForText(
        "#conflict-detail", "Missing parent: public.truck {\"id\": 9} (trip_truck_id_fkey)");
    browser.assertNoOverflow("#conflict-detail");
    browser.saveScreenshot("phone-orphan");

    browser.setValue("#conflict-kind", "unique_violation");
    browser.waitForText("#conflict-detail", "Constraint: truck_plate_key (plate)");
    browser.clickElement("#keep-loser", "");
    browser.waitForText("#dialog", "deleted public.truck {\"id\": 2}");
    browser.waitForText("#dialog", "deleted public.trip {\"id\": 20}");
    browser.waitForText("#dialog", "restored public.truck {\"id\": 1}");
    cluster.execute("head", "INSERT INTO trip VALUES (21, 2)");
    browser.clickElement("#dialog-confirm", "");
    browser.waitUntilOnScreen("#dialog-confirm + .failed", "changed since the preview");
    browser.saveScreenshot("phone-preview");
    assertThat(cluster.queryStrings("head", "SELECT id FROM truck")).containsExactly("2");

    browser.clickElement("#dialog-cancel", "Close");
    browser.clickElement("#conflict-reload", "");
    browser.clickElement("#keep-loser", "");
    browser.waitForText("#dialog", "deleted public.trip {\"id\": 21}");
    browser.clickElement("#dialog-confirm", "");
    browser.waitForText("#conflict-detail tr", "public.trip{\"id\": 21");
    assertThat(cluster.queryStrings("head", "SELECT id FROM truck")).containsExactly("1");
  }

  @Test
  void explainsStuckTokenRequests() throws Exception {
    Browser browser = console.openConsole(cluster, "depot-1");
    browser.clickElement("nav a", "Tokens");
    browser.waitForText("#token-holders tr", "{\"id\": 8}head");
    List<FutureTask<Boolean>> requests;
    try (Connection holder = cluster.connect("head")) {
      Sql.execute(holder, "CALL rowship.acquire_table_tokens('rate', NULL, '1 min')");
      requests = List.of(startTokenRequest(8), startTokenRequest(99));
      browser.waitForText("#token-queues tr", "{\"id\": 8}headdepot-1a session at head holds it");
      browser.waitForText("#token-calls tr", "{\"id\": 8}head");
      browser.waitForText("#token-calls tr", "{\"id\": 99}head");
      browser.saveScreenshot("tokens");
      browser.setWidth(360);
      browser.assertNoOverflow("#tokens .panel");
      browser.saveScreenshot("phone-tokens");
    }
    for (FutureTask<Boolean> request : requests) {
      assertThat(request.get()).isTrue();
    }
    browser.waitForText("#token-holders tr", "{\"id\": 8}depot-1");
    lookUpKey(browser, "7", "tr:last-child", "{\"id\": 7}head");
    lookUpKey(browser, "99", "tr:last-child", "{\"id\": 99}depot-1");
    lookUpKey(browser, "seven", ".failed", "'seven' is not a key of public.rate");

    browser.clickElement("button", "Log out");
    browser.waitForText("#login", "rowship console");
    browser.openUrl(console.getLoginUrl());
    browser.waitForText("#login-message", "used or expired");
  }

  private static void lookUpKey(Browser browser, String key, String selector, String expectedText)
      throws Exception {
    browser.setValue("#token-key", key);
    browser.clickElement("button", "Look up");
    browser.waitForText("#token-holders " + selector, expectedText);
  }

  private static FutureTask<Boolean> startTokenRequest(int key) {
    FutureTask<Boolean> request =
        new FutureTask<>(
            () -> {
              cluster.execute(
                  "depot-1",
                  "CALL rowship.acquire_token('rate', '{\"id\": " + key + "}', '2 min')");
              return true;
            });
    new Thread(request).start();
    return request;
  }

  private Browser openConflicts(String table) throws Exception {
    return console.openConflicts(cluster, table);
  }

  @Test
  void resolvesConflictsOnCommandLine() throws Exception {
    cluster.cutLink("depot-1");
    editOnBothSides("customer", "\033[2J");
    cluster.healLink("depot-1");
    cluster.runCommand("wait").assertSuccess();
    JsonNode page =
        cluster
            .runCommand("conflict", "list", "--table", "customer", "--limit", "2", "--json")
            .assertSuccess()
            .parseJson();
    String conflictId = page.at("/conflicts/1/conflict_id").asText();
    assertThat(page.get("next_cursor").asText()).isEqualTo(conflictId);
    assertThat(cluster.runCommand("conflict", "show", conflictId).assertSuccess().stdout())
        .contains("depot-1", "\\u001b[2J")
        .doesNotContain("\033");
    cluster
        .runCommand("conflict", "resolve", conflictId, "5", "--keep", "winner")
        .assertFailure("1 not resolved; conflict 5");

    cluster.execute("head", "TRUNCATE audit");
    assertThat(
            cluster
                .runCommand(
                    "conflict", "resolve", "--all", "--table", "customer", "--keep", "loser")
                .assertSuccess()
                .stdout())
        .contains("Resolved: 1199");
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT DISTINCT role_name = tableowner FROM audit, pg_tables WHERE tablename = 'customer'"))
        .containsExactly("t");
    cluster.runCommand("wait").assertSuccess();
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM customer WHERE note <> 'winner'"))
        .isEqualTo(1199);
    assertThat(
            cluster
                .runCommand("conflict", "list", "--table", "customer", "--office", "depot-1")
                .stdout())
        .contains("No conflicts");
  }

  /** The head office edits twice, so its higher version wins. */
  private static void editOnBothSides(String table, String losingNote) throws Exception {
    cluster.execute("depot-1", "UPDATE " + table + " SET note = " + Sql.quoteLiteral(losingNote));
    cluster.execute(
        "head",
        "UPDATE " + table + " SET note = 'first'; UPDATE " + table + " SET note = 'winner'");
    // A bulk resolution replaces such a winner only if it is below the xmin at the detection.
    String nextId = cluster.queryString("head", "SELECT pg_snapshot_xmax(pg_current_snapshot())");
    cluster.waitUntilValue(
        "head", "SELECT pg_snapshot_xmin(pg_current_snapshot()) >= '" + nextId + "'", "t");
  }
}
