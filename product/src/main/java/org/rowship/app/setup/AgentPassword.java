package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.postgresql.PGConnection;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.LocalState;

/** Repairs the agent's login in a backup from before a rebuild, which chose a new password. */
public final class AgentPassword {
  private AgentPassword() {}

  public static boolean isRefused(OfficeDirectory directory) throws SQLException {
    try {
      directory.getDatabase().connect().close();
      return false;
    } catch (SQLException e) {
      if (SqlStates.hasState(e, SqlStates.INVALID_PASSWORD)) {
        return true;
      }
      throw e;
    }
  }

  /** Gives the agent's role the password in {@code office.yaml}, so a running agent logs in. */
  public static void restorePassword(
      OfficeDirectory directory, Database superuser, boolean isDryRun) throws SQLException {
    Database agent = directory.getDatabase();
    if (superuser.getUrl().equals(agent.getUrl())) {
      throw new IllegalArgumentException(
          "the database refuses the password in office.yaml; pass a superuser's URL with --database to set it");
    }
    try (Connection connection = superuser.connect()) {
      Installer.requireSuperuser(connection);
      String role = new OfficeRoles(connection).getName("agent");
      if (LocalState.readOfficeId(connection) != directory.getOfficeId()) {
        throw new IllegalArgumentException(
            "--database is not the database of '" + directory.getSettings().name() + "'");
      } else if (!role.equals(agent.getLoginPart("user"))) {
        throw new IllegalArgumentException(
            "office.yaml does not log in as " + role + "; correct its password there");
      } else if (!isDryRun) {
        String password = Objects.requireNonNull(agent.getLoginPart("password"));
        connection.unwrap(PGConnection.class).alterUserPassword(role, password.toCharArray(), null);
      }
    }
  }
}
