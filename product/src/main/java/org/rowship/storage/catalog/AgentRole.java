package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import org.rowship.platform.config.Secrets;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/**
 * The role as which the agent logs in. Writing a row runs code that the table's owner controls, and
 * such code can undo SET ROLE, so the session's user itself must not be a superuser.
 */
public final class AgentRole {
  private static final int MAX_NAME_SUFFIX_LENGTH = 40;

  private AgentRole() {}

  /** Returns whether the tables' owners are no superusers. Refuses a mixture. */
  static boolean isNeeded(Connection connection, List<TableConfig> tables) throws SQLException {
    String superuserTable = null;
    boolean hasOrdinaryOwner = false;
    for (TableConfig table : tables) {
      String name = TableInstaller.resolveName(connection, table.name());
      if (Sql.queryBoolean(
          connection,
          "SELECT rolsuper FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE c.oid = ?::regclass",
          name)) {
        superuserTable = name;
      } else {
        hasOrdinaryOwner = true;
      }
    }
    if (superuserTable != null && hasOrdinaryOwner) {
      throw new IllegalArgumentException(
          "a superuser owns %1$s but not the other tables; run ALTER TABLE %1$s OWNER TO an ordinary role"
              .formatted(superuserTable));
    }
    return hasOrdinaryOwner;
  }

  /** Creates the roles if they are missing, sets a new password, and returns the agent's login. */
  static Database createLogin(Database database, Connection connection) throws SQLException {
    for (String role : List.of(getName(connection, "guard"), getName(connection, "agent"))) {
      if (Sql.query(connection, "SELECT FROM pg_roles WHERE rolname = ?", row -> true, role)
          .isEmpty()) {
        Sql.execute(connection, "CREATE ROLE " + Sql.quoteIdentifier(role));
      }
    }
    String agent = getName(connection, "agent");
    Sql.execute(
        connection,
        "ALTER ROLE %1$s LOGIN REPLICATION BYPASSRLS; GRANT CONNECT, TEMPORARY ON DATABASE %2$s TO %1$s"
            .formatted(Sql.quoteIdentifier(agent), Sql.quoteIdentifier(connection.getCatalog())));
    String password = Secrets.generateSecret();
    connection.unwrap(PGConnection.class).alterUserPassword(agent, password.toCharArray(), null);
    Database login = database.withLogin(agent, password);
    try {
      login.connect().close();
    } catch (SQLException e) {
      throw new SQLException(
          "the agent's role %s cannot log in; allow it in pg_hba.conf: %s"
              .formatted(agent, e.getMessage()),
          e.getSQLState(),
          e);
    }
    return login;
  }

  /** Returns the login for an installed office whose files, with the password, were lost. */
  public static Database renewLogin(Database database) throws SQLException {
    try (Connection connection = database.connect()) {
      boolean isOwnedByAgent =
          Sql.queryBoolean(
              connection,
              "SELECT pg_get_userbyid(relowner) = ? FROM pg_class WHERE oid = 'rowship.local_state'::regclass",
              getName(connection, "agent"));
      return isOwnedByAgent && isSuperuser(connection)
          ? createLogin(database, connection)
          : database;
    }
  }

  static void transferOwnership(Connection connection) throws SQLException {
    Map<String, String> variables =
        getRoleVariables(getName(connection, "agent"), getName(connection, "guard"));
    Sql.execute(connection, SqlTemplate.render("agent_role.sql", variables));
  }

  /** Names the roles of an installed office. Without an agent role, both are its superuser. */
  static Map<String, String> getScriptVariables(Connection connection) throws SQLException {
    String owner =
        Sql.queryOne(
            connection,
            "SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = 'rowship.local_state'::regclass",
            row -> row.getString(1));
    return getRoleVariables(owner, owner.replaceFirst("^rowship_agent_", "rowship_guard_"));
  }

  private static Map<String, String> getRoleVariables(String agent, String guard) {
    return Map.of(
        "agent", Sql.quoteIdentifier(agent),
        "guard", Sql.quoteIdentifier(guard),
        "agent_name", Sql.quoteLiteral(agent),
        "guard_name", Sql.quoteLiteral(guard));
  }

  static boolean isSuperuser(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT current_setting('is_superuser')::bool");
  }

  /** Roles belong to the server, which may hold several offices. */
  private static String getName(Connection connection, String purpose) throws SQLException {
    String database = connection.getCatalog();
    boolean isPlain = database.matches("\\w{1," + MAX_NAME_SUFFIX_LENGTH + "}");
    return "rowship_" + purpose + "_" + (isPlain ? database : SchemaVersion.computeId(database));
  }
}
