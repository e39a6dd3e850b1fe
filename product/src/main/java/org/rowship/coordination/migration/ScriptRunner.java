package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.util.PSQLException;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/** Runs a migration's script as the tables' owner, inside the caller's transaction. */
final class ScriptRunner {
  private static final String WRITES_ROWS =
      "a migration runs at every office, so it must not write rows of a replicated table; run INSERT, UPDATE and DELETE afterwards as ordinary SQL at one office";

  /**
   * Creating a partition copies the row triggers, which needs this privilege on their functions.
   */
  private static final String PARTITION_TRIGGER_FUNCTIONS =
      """
      SELECT DISTINCT tgfoid::regprocedure::text FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
      WHERE c.relkind = 'p' AND tgtype & 1 = 1 AND p.pronamespace = 'rowship'::regnamespace
      """;

  /** Only a statement that writes rows takes this lock, and it does even if no row matches. */
  private static final String WRITTEN_TABLES =
      """
      SELECT t.relation::text FROM rowship.replicated_table t, rowship.get_table_tree(t.relation) member, pg_locks l
      WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND l.relation = member AND t.definition IS NOT NULL
      """;

  private ScriptRunner() {}

  static void runScript(Connection connection, SchemaChange change) throws SQLException {
    List<String> functions =
        Sql.query(connection, PARTITION_TRIGGER_FUNCTIONS, row -> row.getString(1));
    for (String function : functions) {
      Sql.execute(connection, "GRANT EXECUTE ON FUNCTION " + function + " TO PUBLIC");
    }
    String role = change.role() != null ? change.role() : findOwner(connection);
    Sql.execute(
        connection,
        "SET ROLE "
            + Sql.quoteIdentifier(role)
            + "; SET search_path = public; SET row_security = on; SET check_function_bodies = off");
    try {
      Sql.query(connection, "SELECT rowship.run_script(?)", row -> true, change.script());
    } catch (SQLException e) {
      throw describeFailure(e);
    }
    Sql.execute(connection, "SET CONSTRAINTS ALL IMMEDIATE; RESET ROLE");
    Database.applySettings(connection);
    List<String> writtenTables = Sql.query(connection, WRITTEN_TABLES, row -> row.getString(1));
    if (!writtenTables.isEmpty()) {
      throw new IllegalArgumentException(writtenTables.get(0) + ": " + WRITES_ROWS);
    }
    for (String function : functions) {
      Sql.execute(connection, "REVOKE EXECUTE ON FUNCTION " + function + " FROM PUBLIC");
    }
  }

  /** The context of the server's message would repeat the whole script. */
  private static SQLException describeFailure(SQLException failure) {
    var error = failure instanceof PSQLException server ? server.getServerErrorMessage() : null;
    if (error == null) {
      return failure;
    }
    boolean isInTrigger =
        String.valueOf(error.getWhere()).matches("(?s).*rowship\\.(stamp|capture)_\\d+.*");
    String detail = error.getDetail() == null ? "" : " (" + error.getDetail() + ")";
    return new SQLException(
        isInTrigger ? WRITES_ROWS : error.getMessage() + detail, failure.getSQLState(), failure);
  }

  private static String findOwner(Connection connection) throws SQLException {
    List<String> owners =
        Sql.query(
            connection,
            "SELECT DISTINCT pg_get_userbyid(relowner) FROM rowship.replicated_table JOIN pg_class ON oid = relation WHERE definition IS NOT NULL",
            row -> row.getString(1));
    if (owners.size() != 1) {
      throw new IllegalArgumentException(
          "the replicated tables have the owners "
              + owners
              + "; name the role for the script with --role");
    }
    return owners.get(0);
  }
}
