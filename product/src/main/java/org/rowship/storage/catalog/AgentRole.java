package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.rowship.platform.database.Sql;

/** The roles of an installed office. */
public final class AgentRole {
  private AgentRole() {}

  /**
   * Lets the agent write {@code table} also without its owner's privileges. REASSIGN OWNED and
   * REVOKE can take those away, and no event trigger can refuse them.
   */
  public static void grantAccess(Connection connection, String table) throws SQLException {
    Sql.executeGenerated(
        connection,
        """
            SELECT format('GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO %s', part, relowner::regrole)
            FROM rowship.get_table_tree(?::regclass) part, pg_class c JOIN pg_roles r ON r.oid = relowner
            WHERE c.oid = 'rowship.local_state'::regclass AND NOT rolsuper
            """,
        table);
  }

  /** Names the roles of an installed office. Without an agent role, both are its superuser. */
  static Map<String, String> getScriptVariables(Connection connection) throws SQLException {
    String agent =
        Sql.queryString(
            connection,
            "SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = 'rowship.local_state'::regclass");
    String guard = agent.replaceFirst("^rowship_agent_", "rowship_guard_");
    return Map.of(
        "agent", Sql.quoteIdentifier(agent),
        "guard", Sql.quoteIdentifier(guard),
        "agent_name", Sql.quoteLiteral(agent),
        "guard_name", Sql.quoteLiteral(guard));
  }

  public static boolean isSuperuser(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT current_setting('is_superuser')::bool");
  }
}
