package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.config.UnreleasedFeature;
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
              "CREATE TABLE shipment (id int UNIQUE, from_site int, to_site int, PRIMARY KEY (id, from_site, to_site))")
          .withUnreleasedFeatures(UnreleasedFeature.SUBSETS);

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
