package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.LocalState;

/**
 * An office as a benchmark's client reaches it.
 *
 * @param agentArgument text in the command line of this office's agent, and of no other on its host
 */
public record BenchOffice(String name, int id, String url, String adminUrl, String agentArgument) {
  Connection connect() throws SQLException {
    return new Database(url).connectWithDefaults();
  }

  Connection connectAsAdmin() throws SQLException {
    return new Database(adminUrl).connectWithDefaults();
  }

  /** On separate hosts, the returning depot has no link before a benchmark starts. */
  void waitUntilHasRows(Duration timeout) throws IOException, SQLException, InterruptedException {
    try (Connection connection = connectAsAdmin()) {
      for (long seconds = 0; !LocalState.hasRows(connection); seconds++) {
        if (seconds > timeout.toSeconds()) {
          throw new IOException(name + " has no first copy after " + seconds + " s");
        }
        TimeUnit.SECONDS.sleep(1);
      }
    }
  }

  /** Runs each script in a transaction of its own, on one new connection. */
  void executeAsAdmin(String... scripts) throws SQLException {
    try (Connection connection = connectAsAdmin()) {
      for (String script : scripts) {
        Sql.execute(connection, script);
      }
    }
  }
}
