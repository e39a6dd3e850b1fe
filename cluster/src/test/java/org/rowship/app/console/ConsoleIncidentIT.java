package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Checks in Chromium what the overview says while parts of a real cluster fail. */
class ConsoleIncidentIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY, note text)");

  @RegisterExtension final ConsoleExtension console = new ConsoleExtension();

  @Test
  void marksDataAsStaleWhileOwnAgentIsPaused() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    browser.waitForText("#summary strong", "OK");
    cluster.pause("head", ProcessKind.AGENT);
    browser.waitForText("#stale-banner", "Not current: this data is");
    browser.waitForText("#stale-banner", "The agent did not answer within 10 s");
    browser.clickElement(".office", "depot-1");
    browser.waitForText(".stale #office-detail", "depot-1");
    assertThat(browser.getVisibleText("#summary"))
        .contains("unknown")
        .doesNotContain("OK", "Up to date");
    browser.saveScreenshot("stale");
    cluster.resume("head", ProcessKind.AGENT);
    browser.waitForText("#summary strong", "OK");
  }

  @Test
  void namesOwnDatabaseThatIsPausedOrKilled() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    cluster.pause("head", ProcessKind.DATABASE);
    browser.waitForText("#problems", "head its database has not answered a query");
    browser.waitForText("#conflict-count", "?");
    cluster.kill("head", ProcessKind.DATABASE);
    browser.waitForText("#stale-banner", "The database is down");
    browser.clickElement("nav a", "Conflicts");
    browser.waitForText("#conflict-rows", "The database is down");
    browser.waitForText("#conflict-total", "unknown");
  }

  @Test
  void namesDatabasesOfParentAndChild() throws Exception {
    Browser browser = console.openConsole(cluster, "hub-1");
    cluster.pause("depot-1", ProcessKind.DATABASE);
    cluster.kill("head", ProcessKind.DATABASE);
    cluster.execute("hub-1", "INSERT INTO item VALUES (-1)");
    browser.waitForText("#problems .down", "depot-1 its database has not answered a query");
    browser.waitForText("#problems .down", "head its database is down");
    browser.saveScreenshot("databases");
    cluster.kill("depot-1", ProcessKind.DATABASE);
    browser.waitForText(".office", "depot-1database down");
    assertThat(browser.getVisibleText("body")).doesNotContain("stopping", "retire");
  }

  @Test
  void showsUnknownBacklogAndThenProgressOfLargeTransaction() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    browser.clickElement(".office", "depot-1");
    browser.clickElement("button", "Cut");
    browser.waitForText("#link-message", "Cut.");
    cluster.execute(
        "depot-1", "INSERT INTO item SELECT n, md5(n::text) FROM generate_series(1, 100000) n");
    browser.waitForText("#problems", "the link to hub-1 is down, last contact");
    browser.waitForText("#office-detail", "Backlog to parentunknown");
    browser.waitForText(".office", "backlog unknown · last contact");
    assertThat(browser.getVisibleText("#summary")).contains("Backlog, rows\nunknown");

    cluster.executeAsAdmin(
        "head",
        """
        CREATE TABLE public.delay AS SELECT;
        CREATE FUNCTION public.delay_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
          AS 'BEGIN WHILE EXISTS (TABLE public.delay) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN NULL; END';
        CREATE TRIGGER delay_row AFTER INSERT ON public.item FOR EACH ROW WHEN (NEW.id = 50000) EXECUTE FUNCTION public.delay_row();
        ALTER TABLE public.item ENABLE REPLICA TRIGGER delay_row;
        """);
    cluster.pause("depot-1", ProcessKind.AGENT);
    cluster.healLink("depot-1");
    cluster.slowLink("depot-1", 10, 0.2);
    cluster.resume("depot-1", ProcessKind.AGENT);
    browser.waitForText("#catch-up li", "leftOne transaction of depot-1: sending");
    browser.waitUntil("document.querySelector('progress').value > 0.05");
    cluster.pause("depot-1", ProcessKind.DATABASE);
    browser.waitForText(".office", "depot-1database not responding");
    cluster.resume("depot-1", ProcessKind.DATABASE);
    browser.clickElement("button", "Heal");
    browser.waitForText("#catch-up li:first-child", "One transaction of depot-1: applying");
    browser.waitUntil(
        "(value => value > 0.4 && value < 1)(document.querySelector('progress[aria-label=head]')?.value)");
    assertThat(cluster.runCommand("status").stdout())
        .contains("applying a transaction of depot-1", "of 100,000 rows");
    cluster.executeAsAdmin("head", "DELETE FROM public.delay");
    browser.waitForText("#summary strong", "Up to date");
  }

  @Test
  void fitsAndSearchesFortyOffices() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    cluster.executeAsAdmin(
        "head",
        """
        INSERT INTO rowship.office (id, name, parent_id)
        SELECT n, 'slovenska-bistrica-container-terminal-' || n, CASE WHEN n < 9 THEN 1 ELSE 4 + n % 5 END FROM generate_series(4, 40) n
        """);
    try {
      browser.waitForText("#summary", "3 of 40");
      assertThat(browser.getVisibleText("#problems"))
          .contains("rowship join")
          .doesNotContain("retire");
      browser.waitForText("#tree > ul > li > ul > li:last-child > .office", "hub-1");
      for (int width : new int[] {1440, 800, 360}) {
        browser.setWidth(width);
        browser.assertNoOverflow(".office, .office *, #summary *");
      }
      browser.setValue("#office-search", "Terminal-37");
      browser.waitUntil("document.querySelectorAll('.office').length === 3");
      browser.clickElement(".office", "terminal-37");
      browser.waitUntilOnScreen("#office-detail h2", "terminal-37");
    } finally {
      cluster.executeAsAdmin("head", "UPDATE rowship.office SET retired = true WHERE id > 3");
    }
  }
}
