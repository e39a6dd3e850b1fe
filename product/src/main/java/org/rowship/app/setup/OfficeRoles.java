package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.rowship.platform.config.Secrets;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TableEntry;

/**
 * The roles of one office. Writing a row runs code that the table's owner controls, and such code
 * can undo SET ROLE, so the agent's login itself must not be a superuser.
 */
final class OfficeRoles {
  /** Matches the roles of any office. Group 1 is the purpose. */
  static final Pattern NAME = Pattern.compile("\\browship_(agent|guard|owner)_\\w+");

  private static final int MAX_SUFFIX_LENGTH = 40;

  private final Connection connection;

  /** Roles belong to the server, which may hold several offices. */
  private final String suffix;

  OfficeRoles(Connection connection) throws SQLException {
    this.connection = connection;
    String database = connection.getCatalog();
    boolean isPlain = database.matches("\\w{1," + MAX_SUFFIX_LENGTH + "}");
    suffix = isPlain ? database : String.valueOf(SchemaVersion.computeId(database));
  }

  String getName(String purpose) {
    return "rowship_" + purpose + "_" + suffix;
  }

  /** Returns this office's counterpart of another office's role, and any other name unchanged. */
  String toLocalName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches() ? getName(matcher.group(1)) : name;
  }

  /** Returns whether the role was missing. */
  boolean createRole(String name, String options) throws SQLException {
    boolean isMissing =
        Sql.queryBoolean(
            connection, "SELECT NOT EXISTS (SELECT FROM pg_roles WHERE rolname = ?)", name);
    if (isMissing) {
      Sql.execute(connection, "CREATE ROLE " + Sql.quoteIdentifier(name) + " " + options);
    }
    return isMissing;
  }

  /** Sets a new password, and returns the agent's login. It needs auto-commit. */
  Database createLogin(Database database) throws SQLException {
    String agent = getName("agent");
    createRole(agent, "");
    createRole(getName("guard"), "");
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

  boolean isOwnedByAgent() throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT pg_get_userbyid(relowner) = ? FROM pg_class WHERE oid = 'rowship.local_state'::regclass",
        getName("agent"));
  }

  /** Gives the agent the schema {@code rowship}, and the privileges of the tables' owners. */
  void transferOwnership(Consumer<String> notices) throws SQLException {
    Map<String, String> variables = new HashMap<>();
    for (String purpose : List.of("agent", "guard", "owner")) {
      variables.put(purpose, Sql.quoteIdentifier(getName(purpose)));
      variables.put(purpose + "_name", Sql.quoteLiteral(getName(purpose)));
    }
    if (Sql.queryBoolean(
        connection,
        """
        SELECT EXISTS (SELECT FROM rowship.replicated_table, rowship.get_table_tree(relation) part JOIN pg_class c ON c.oid = part
          JOIN pg_roles r ON r.oid = relowner WHERE rolsuper AND relnamespace <> 'rowship'::regnamespace)
        """)) {
      createRole(getName("owner"), "");
      Sql.execute(connection, SqlTemplate.render("owner_role.sql", variables));
      notices.accept(
          "The role %s now owns what a superuser owned in the replicated tables' schemas, so that the agent needs no superuser."
              .formatted(getName("owner")));
    }
    Sql.execute(connection, SqlTemplate.render("agent_role.sql", variables));
    for (TableEntry table : TableEntry.readAll(connection)) {
      AgentRole.grantAccess(connection, table.config().name());
    }
  }
}
