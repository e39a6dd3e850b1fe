package org.rowship.testing;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/** Logins other than the tables' owner and the superuser. */
public final class LoginRoles {
  private static final String PASSWORD = "secret";

  private LoginRoles() {}

  /** Creates {@code role} at each office, and runs {@code grants} there as the superuser. */
  public static void createRole(TestCluster cluster, String role, String grants)
      throws SQLException {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office, "CREATE ROLE %s LOGIN PASSWORD '%s'; %s".formatted(role, PASSWORD, grants));
    }
  }

  public static Connection connect(TestCluster cluster, String office, String role)
      throws SQLException {
    return new Database(cluster.getOffice(office).getServer().getAdminUrl())
        .withLogin(role, PASSWORD)
        .connectWithDefaults();
  }

  /** Runs one or more statements as {@code role}, on a new connection. */
  public static void execute(TestCluster cluster, String office, String role, String script)
      throws SQLException {
    try (Connection connection = connect(cluster, office, role)) {
      Sql.execute(connection, script);
    }
  }

  public static Connection connectAsAgent(TestCluster cluster, String office)
      throws SQLException, IOException {
    return OfficeDirectory.open(cluster.getOffice(office).getDirectory()).getDatabase().connect();
  }
}
