package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/**
 * Opens an office's console in Chromium, and fails a test after a script error or a foreign
 * request.
 */
final class ConsoleExtension implements AfterEachCallback {
  private static final AtomicInteger PROFILE_COUNT = new AtomicInteger();

  private Browser browser;
  private String loginUrl;

  Browser openConsole(TestCluster cluster, String office) throws Exception {
    assumeTrue(Browser.findExecutable().isPresent(), "Chromium is not installed");
    cluster.runCommand("wait").assertSuccess();
    loginUrl =
        ConsoleSite.createLoginUrl(OfficeDirectory.open(cluster.getOffice(office).getDirectory()));
    browser =
        new Browser(
            Files.createDirectory(
                cluster.getDirectory().resolve("_browser" + PROFILE_COUNT.incrementAndGet())));
    browser.openUrl(loginUrl);
    browser.waitForText("#own-office", office);
    return browser;
  }

  Browser openConflicts(TestCluster cluster, String table) throws Exception {
    openConsole(cluster, "head");
    browser.clickElement("nav a", "Conflicts");
    browser.waitForText("#conflict-total", " of ");
    browser.setValue("#conflict-table", table);
    return browser;
  }

  String getLoginUrl() {
    return loginUrl;
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    if (browser != null) {
      browser.close();
      assertThat(
              browser.getEventValues(
                  "Runtime.exceptionThrown", "/params/exceptionDetails/exception/description"))
          .isEmpty();
      assertThat(browser.getEventValues("Network.requestWillBeSent", "/params/request/url"))
          .isNotEmpty()
          .allMatch(url -> url.startsWith(loginUrl.substring(0, loginUrl.indexOf('#'))));
    }
  }
}
