package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.coordination.token.TokenStatus;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.TableInstaller;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rowship token acquire} command. */
@Command(
    name = "acquire",
    description = "Waits until this office may write the rows.",
    footer = "  rowship token acquire rate '{\"id\": 7}' '{\"id\": 8}' --timeout 10s")
final class TokenAcquireCommand implements Callable<Integer> {
  @Mixin private OfficeOptions office;
  @Mixin private JsonOption json;

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table, as in SQL.")
  private String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "KEY",
      description = "A primary key as a JSON object.")
  private List<String> keys;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Seconds, or a number with ms, s, m, h or d. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.open().getDatabase().connect()) {
      String name = TableInstaller.resolveName(connection, table);
      Sql.update(
          connection,
          "CALL rowship.acquire_token(?::regclass, to_jsonb(?::text[]::jsonb[]), ?::interval)",
          name,
          keys.toArray(String[]::new),
          timeout.toMillis() + " ms");
      List<TokenStatus> statuses = TokenStatus.readAll(connection, name, keys);
      json.print(statuses, () -> TokenStatus.formatText(statuses));
    }
    return 0;
  }
}
