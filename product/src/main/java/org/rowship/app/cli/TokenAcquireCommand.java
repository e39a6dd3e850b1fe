package org.rowship.app.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenKeys;
import org.rowship.coordination.token.TokenStatus;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.TableInstaller;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rowship token acquire} command. */
@Command(
    name = "acquire",
    description = {
      "Waits until this office may write the rows.",
      "Without a KEY, it acquires the whole table or the rows that match --condition."
    },
    footer = {
      "  rowship token acquire rate 7 8 --timeout 10s",
      "  rowship token acquire rate --hold 10m",
      "  rowship token acquire rate --condition \"zone = 'north'\" --hold 10m"
    })
final class TokenAcquireCommand extends ReportCommand {
  private static final int SESSION_CHECK_MILLIS = 200;

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table, as in SQL.")
  private String table;

  @Parameters(
      index = "1..*",
      paramLabel = "KEY",
      description = "A primary key: its values, separated by commas, or a JSON object.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = {"--condition", "--where"},
      paramLabel = "SQL",
      description = "Acquire the rows that match this condition.")
  private @Nullable String condition;

  @Option(
      names = "--hold",
      paramLabel = "DURATION",
      description =
          "Keep running for this long, and let no other office have the tokens meanwhile.")
  private Duration hold = Duration.ZERO;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Seconds, or a number with ms, s, m, h or d. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  record TableResult(String table, @Nullable String condition, double holdSeconds) {
    String formatText() {
      return "This office has the tokens of %s%s.%s"
          .formatted(
              table,
              condition == null ? "" : " where " + condition,
              holdSeconds == 0
                  ? ""
                  : " They stay for " + holdSeconds + " s, or until this command is interrupted.");
    }
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(keys.isEmpty() || condition == null, "pass either KEY or --condition, not both");
    try (Connection connection = office.connect()) {
      String name = TableInstaller.resolveName(connection, table);
      if (keys.isEmpty()) {
        // The condition names functions and tables as an application would.
        Sql.execute(connection, "SET search_path = \"$user\", public");
        acquireTable(connection, name);
        TableResult result = new TableResult(name, condition, hold.toMillis() / 1000.0);
        json.print(result, result::formatText);
      } else {
        acquireKeys(connection, name, TokenKeys.parseKeys(connection, name, keys));
      }
      keepSession(connection);
    }
    return 0;
  }

  private void acquireKeys(Connection connection, String name, List<String> jsonKeys)
      throws IOException, SQLException {
    Sql.update(
        connection,
        "CALL rowship.%s(?::regclass, to_jsonb(?::text[]::jsonb[]), ?::interval)"
            .formatted(hold.isZero() ? "acquire_token" : "hold_key_tokens"),
        name,
        jsonKeys.toArray(String[]::new),
        timeout.toMillis() + " ms");
    List<TokenStatus> statuses = TokenStatus.readAll(connection, name, jsonKeys);
    json.print(statuses, () -> TokenStatus.formatHolders(statuses));
  }

  private void acquireTable(Connection connection, String name) throws SQLException {
    Sql.update(
        connection,
        "CALL rowship.acquire_table_tokens(?::regclass, ?::text, ?::interval)",
        name,
        condition,
        timeout.toMillis() + " ms");
  }

  /** Fails if the session, and with it the hold, ends early. */
  private void keepSession(Connection connection) throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(hold) < 0) {
      Thread.sleep(SESSION_CHECK_MILLIS);
      Sql.execute(connection, "SELECT");
    }
  }
}
