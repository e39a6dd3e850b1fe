package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What the console says about fallbacks. */
final class RouteDisplayIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nhub-1: {id: 2, parent: head}\nhub-2: {id: 3, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @RegisterExtension final ConsoleExtension console = new ConsoleExtension();

  @Test
  void treeAndDetailsShowABlockedFallbackAndADetour() throws Exception {
    Browser browser = console.openConsole(cluster, "head");
    browser.clickElement("#tree button", "hub-1");
    browser.waitForText("#office-detail", "Fallback hub-2ready");
    // hub-2 can have dialed hub-1 before that agent had started.
    Waits.waitUntilAsserted(
        () -> assertThat(browser.getVisibleText("#tree")).doesNotContain("via", "fallback"));

    cluster.getCluster().cutLink("hub-1", "hub-2", Direction.BOTH);
    browser.waitForText("#tree", "fallback hub-2 unreachable");
    browser.waitForText("#office-detail", "Fallback hub-2unreachable");

    cluster.getCluster().healLink("hub-1", "hub-2");
    cluster.getCluster().cutLink("hub-1", "head", Direction.BOTH);
    browser.waitForText("#tree .detour", "via hub-2");
    browser.waitForText("#office-detail", "Uplinkfallback hub-2");
    browser.saveScreenshot("detour");
    assertThat(cluster.sendGet("head", "/metrics").body())
        .containsPattern("rowship_office_uplink_changes_total\\{office=\"hub-1\"} [1-9]");
    cluster.getCluster().healLink("hub-1", "head");
  }
}
