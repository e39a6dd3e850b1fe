package org.rowship.app.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenKeys;
import org.rowship.coordination.token.TokenQueues;
import org.rowship.coordination.token.TokenStatus;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.storage.catalog.TableInstaller;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code rowship token show} command. */
@Command(
    name = "show",
    description = {
      "Shows the holders of keys, who waits for them and why.",
      "Without arguments, it shows the token manager's queues and this office's waiting sessions."
    },
    footer = {"  rowship token show rate 7", "  rowship token show"})
final class TokenShowCommand extends ReportCommand {

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "TABLE",
      description = "The table, as in SQL.")
  private @Nullable String table;

  @Parameters(
      index = "1..*",
      paramLabel = "KEY",
      description = "A primary key: its values, separated by commas, or a JSON object.")
  private List<String> keys = new ArrayList<>();

  @Override
  public Integer call() throws IOException, SQLException {
    if (table == null) {
      TokenQueues queues = new AdminClient(office.open()).call(TokenQueues.GET, new Json.Empty());
      json.print(queues, queues::formatText);
      return 0;
    }
    checkArgument(!keys.isEmpty(), "TABLE needs at least one KEY, such as 7");
    try (Connection connection = office.connect()) {
      String name = TableInstaller.resolveName(connection, table);
      List<TokenStatus> statuses =
          readStatuses(
              office.open(), connection, name, TokenKeys.parseKeys(connection, name, keys));
      json.print(statuses, () -> TokenStatus.formatText(statuses));
    }
    return 0;
  }

  /** Without a running agent, the waiting offices are unknown. */
  private static List<TokenStatus> readStatuses(
      OfficeDirectory directory, Connection connection, String table, List<String> keys)
      throws SQLException {
    List<TokenStatus> statuses = TokenStatus.readAll(connection, table, keys);
    try {
      TokenQueues queues = new AdminClient(directory).call(TokenQueues.GET, new Json.Empty());
      return statuses.stream().map(status -> status.withQueue(queues)).toList();
    } catch (IOException e) {
      return statuses;
    }
  }
}
