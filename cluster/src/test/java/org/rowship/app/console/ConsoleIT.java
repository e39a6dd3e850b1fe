package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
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
              "shipment: {}\ncustomer: {}\nrate: {token: true}",
              """
              CREATE TABLE shipment (id bigint PRIMARY KEY, note text, weight numeric DEFAULT 1.50);
              CREATE TABLE customer (id bigint PRIMARY KEY, note text);
              CREATE TABLE rate (id int PRIMARY KEY);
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
              """
                  .formatted(LARGE_KEY, LARGE_KEY + 59));

  @Test
  void resolvesConflictsInBrowser() throws Exception {
    assumeTrue(Browser.findExecutable().isPresent(), "Chromium is not installed");
    String url =
        cluster.runCommand("console", "--json").assertSuccess().parseJson().get("url").asText();
    String baseUrl = url.substring(0, url.indexOf('#'));
    try (Browser browser =
        new Browser(Files.createDirectory(cluster.getDirectory().resolve("_browser")))) {
      browser.openUrl(baseUrl);
      browser.waitForText("#login", "rowship console");
      browser.openUrl(url);
      browser.clickElement(".office", "depot-1");
      browser.clickElement("button", "Cut");
      browser.waitForText("#problems", "the link to hub-1 is down");
      editOnBothSides("shipment", MARKUP);
      browser.saveScreenshot(Path.of("target/console-overview.png"));
      browser.clickElement("button", "Heal");
      browser.waitForText("#conflict-count", "60");

      resolveShipmentConflicts(browser);

      followTokenRequest(browser);
      assertThat(
              browser.getEventValues(
                  "Runtime.exceptionThrown", "/params/exceptionDetails/exception/description"))
          .isEmpty();
      assertThat(browser.getEventValues("Network.requestWillBeSent", "/params/request/url"))
          .isNotEmpty()
          .allMatch(requestUrl -> requestUrl.startsWith(baseUrl));

      browser.clickElement("button", "Log out");
      browser.waitForText("#login", "rowship console");
      browser.openUrl(url);
      browser.waitForText("#login-message", "used or expired");
    }
  }

  private static void followTokenRequest(Browser browser) throws Exception {
    browser.clickElement("nav a", "Tokens");
    browser.waitForText("#token-holders tr", "{\"id\": 8}head");
    FutureTask<Boolean> request =
        new FutureTask<>(
            () -> {
              cluster.execute(
                  "depot-1", "CALL rowship.acquire_token('rate', '{\"id\": 8}', '2 min')");
              return true;
            });
    try (Connection holder = cluster.connect("head")) {
      holder.setAutoCommit(false);
      Sql.execute(holder, "SELECT FROM rate WHERE id = 8 FOR UPDATE");
      new Thread(request).start();
      browser.waitForText("#token-queues tr", "{\"id\": 8}headdepot-1");
      browser.saveScreenshot(Path.of("target/console-tokens.png"));
    }
    assertThat(request.get()).isTrue();
    browser.waitForText("#token-holders tr", "{\"id\": 8}depot-1");
  }

  private static void resolveShipmentConflicts(Browser browser) throws Exception {
    browser.clickElement("nav a", "Conflicts");
    browser.waitForText("#conflict-detail .different", MARKUP);
    browser.waitForText("#conflict-detail", "1.50");
    assertThat(browser.evaluate("document.querySelectorAll('main img').length").asInt()).isZero();
    browser.saveScreenshot(Path.of("target/console-conflicts.png"));
    String key =
        browser
            .evaluate("document.querySelector('#conflict-detail h2 .value').textContent")
            .asText();
    browser.clickElement("#keep-loser", "");
    browser.waitForText("#conflict-message", "Resolved 1, keeping the loser");
    browser.waitForText("#conflict-count", "59");
    browser.clickElement("button", "Next");
    browser.waitForText("#conflict-rows tr:nth-child(9):last-child", "shipment");
    browser.clickElement("#conflict-select-page", "");
    browser.clickElement("button", "Keep winners");
    browser.waitForText("#conflict-message", "Resolved 9, keeping the winner");
    browser.setValue("#bulk-scope", "all");
    browser.evaluate("void (window.confirm = () => true)");
    browser.clickElement("button", "Keep winners");
    browser.waitForText("#conflict-message", "Resolved 50, keeping the winner");
    cluster.runCommand("wait").assertSuccess();
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT jsonb_build_object('id', id) FROM shipment WHERE note = ?",
                MARKUP))
        .containsExactly(key);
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
        "UPDATE " + table + " SET note = 'winner'; UPDATE " + table + " SET note = 'winner'");
  }
}
