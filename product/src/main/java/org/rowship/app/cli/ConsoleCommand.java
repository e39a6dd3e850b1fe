package org.rowship.app.cli;

import java.io.IOException;
import java.util.Map;
import org.rowship.app.console.ConsoleSite;
import org.rowship.platform.admin.Credentials;
import org.rowship.platform.config.OfficeDirectory;
import picocli.CommandLine.Command;

/** The {@code rowship console} command. */
@Command(
    name = "console",
    description = "Prints an address that logs a browser in to the office's web console.",
    footer = "  rowship console --directory /var/lib/rowship")
final class ConsoleCommand extends ReportCommand {

  @Override
  public Integer call() throws IOException {
    OfficeDirectory directory = office.open();
    String url = ConsoleSite.createLoginUrl(directory);
    json.print(
        Map.of("url", url),
        () ->
            """
            Open this address in a browser. It logs in once, within %d minutes:

              %s

            From another machine, forward the port first: ssh -L %d:%s HOST
            """
                .formatted(
                    Credentials.LOGIN_CODE_LIFETIME.toMinutes(),
                    url,
                    directory.getSettings().adminListen().getPort(),
                    directory.getSettings().adminListen()));
    return 0;
  }
}
