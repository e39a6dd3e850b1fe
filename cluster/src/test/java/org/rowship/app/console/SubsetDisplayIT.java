package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.status.MockNetwork;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.ProblemGroup;
import org.rowship.platform.config.Json;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What the commands, the metrics and the console say about subscriptions and scopes. */
final class SubsetDisplayIT {
  private static final String OFFICES =
      "head: {id: 1}\ndepot: {id: 2, parent: head, subscription: [10, 11]}\n";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          OFFICES,
          "shipment: {scope: [from_site, to_site]}",
          "CREATE TABLE shipment (id int UNIQUE, from_site int, to_site int, PRIMARY KEY (id, from_site, to_site))");

  @RegisterExtension final ConsoleExtension console = new ConsoleExtension();

  @Test
  void commandsAndMetricsShowTheSubscription() throws Exception {
    assertThat(cluster.runCommand("office", "list").assertSuccess().stdout())
        .containsPattern("head +1 +- .* active +all")
        .containsPattern("depot +2 +head .* active +subscription 10,11");
    assertThat(cluster.runCommand("doctor", "--office", "depot").assertSuccess().stdout())
        .containsPattern("ok +subscription +10,11")
        .containsPattern("ok +scopes +public.shipment .from_site,to_site.");
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.sendGet("head", "/metrics").body())
                .contains("rowship_office_subscription_values{office=\"depot\"} 2"));
  }

  @Test
  void consoleFoldsSimilarOfficesAndProblemsOfALargeNetwork() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    NetworkStatus status = MockNetwork.createIncident();
    browser.evaluate(
        "window.overview = %s; window.fetch = async () => Response.json(overview); true"
            .formatted(
                Json.encodeText(
                    new OverviewEndpoint.Response(
                        status, ProblemGroup.groupProblems(status.problems()), List.of(), false))));

    browser.waitForText("#problems", "Similar at 29 more");
    assertThat(browser.evaluate("document.querySelectorAll('#tree button').length").asInt())
        .isEqualTo(16);
    assertThat(browser.getVisibleText("#tree"))
        .containsSubsequence("hub-3", "depot-90", "39 offices", "30 offices", "hub-2", "hub-1");
    assertThat(browser.getVisibleText("#catch-up")).contains("17 more");
    browser.assertNoOverflow(".panel, .office");
    browser.saveScreenshot("large-network");

    browser.clickElement("#tree button", "30 offices");
    browser.waitForText("#tree [aria-expanded=true]:focus", "link down");
    browser.clickElement("#tree button", "depot-190");
    browser.waitForText("#office-detail h2", "depot-190");
    browser.saveScreenshot("large-network-expanded");
    browser.setValue("#office-search", "depot-17");
    browser.waitForText("#tree button", "depot-17lag");
    browser.setValue("#office-search", "");
    browser.clickElement("#show-all", "");
    browser.waitUntil("document.querySelectorAll('#tree button').length === 247");

    // The mock answers each endpoint with one object, so it gets the fields of the token page.
    browser.evaluate(
        """
        overview.status.offices.find(office => office.name === 'hub-2').database = 'unresponsive';
        Object.assign(overview, {tables: [], holders: [], local_calls: [], total_count: 1,
          queues: [{table: 'rate', row_key: '7', holder: 'depot-41', waiting: ['depot-161'], cause: 'silent'}]}); true
        """);
    browser.waitForText("#tree button", "depot-41waiting for hub-2");
    browser.clickElement("nav a", "Tokens");
    browser.waitForText(
        "#token-queues td", "silent; hub-2: database not responding; depot-161: link down");
  }

  @Test
  void consoleShowsTheSubscriptionAndItsTables() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    browser.waitForText("#tree", "partial");
    browser.clickElement("#tree button", "depot");
    browser.waitForText("#office-detail", "10, 11");
    browser.waitForText("#office-detail", "public.shipment (from_site, to_site)");
    browser.saveScreenshot("subscription");
  }

  @Test
  void valueThatNoRowCanHaveIsRefusedBeforeAnyOfficeIsAdded() throws Exception {
    Path file =
        Files.writeString(
            cluster.getDirectory().resolve("more.yaml"),
            """
            offices:
              head: {id: 1}
              good: {id: 3, parent: head, subscription: [12]}
              bad: {id: 4, parent: head, subscription: [20-29]}
            tables:
              shipment: {scope: [from_site, to_site]}
            """);

    cluster
        .runCommand("office", "invite", "--config=" + file, "--output=" + file + ".invitations")
        .assertFailure("line 4: the subscription of office 'bad' has the value '20-29'");
    cluster
        .runCommand(
            "office", "invite", "bad", "--id=4", "--parent=head", "--subscription=20, 21 22")
        .assertFailure("the value '21 22', which matches no row");

    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.office")).isEqualTo(2);
  }
}
