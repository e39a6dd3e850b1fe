package org.rowship.cluster.bench;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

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

  /** Runs each script in a transaction of its own, on one new connection. */
  void executeAsAdmin(String... scripts) throws SQLException {
    try (Connection connection = connectAsAdmin()) {
      for (String script : scripts) {
        Sql.execute(connection, script);
      }
    }
  }
}
