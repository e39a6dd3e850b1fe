package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.OfficeReleases;

/** Runs a migration's script as the tables' owner, inside the caller's transaction. */
final class ScriptRunner {
  /** The SQLSTATEs of an undefined function, table, column, object or schema. */
  static final String UNDEFINED_NAME = "42883|42P01|42703|42704|3F000";

  private static final String WRITES_ROWS =
      "a migration runs at every office, so it must not write rows of a replicated table; run INSERT, UPDATE and DELETE afterwards as ordinary SQL at one office";

  /**
   * Creating a partition copies the row triggers, which needs this privilege on their functions.
   */
  private static final String PARTITION_TRIGGER_FUNCTIONS =
      """
      SELECT DISTINCT tgfoid::regprocedure::text FROM pg_trigger
      WHERE tgrelid = ANY (ARRAY(SELECT partrelid FROM pg_partitioned_table)) AND tgtype & 1 = 1
        AND NOT has_function_privilege(?, tgfoid, 'EXECUTE') AND starts_with(tgfoid::regproc::text, 'rowship.')
      """;

  /** Only a statement that writes rows takes this lock, and it does even if no row matches. */
  private static final String WRITTEN_TABLES =
      """
      SELECT DISTINCT t.table_id, t.relation::text FROM pg_locks l
        JOIN rowship.replicated_table t ON t.relation = coalesce(pg_partition_root(l.relation), l.relation)
      WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND t.definition IS NOT NULL
      """;

  private static final String LOST_OWNER_REMEDY =
      "; if this database has lost its owner in the restore of a dump, run ALTER DATABASE name OWNER TO role as a superuser";

  @FunctionalInterface
  private interface Execution {
    void runStatements(ScriptSession session) throws SQLException;
  }

  private ScriptRunner() {}

  /** Runs a script that the head office has accepted, while {@code copies} hold rows. */
  static void runScript(Connection connection, SchemaChange change, List<TableCopy> copies)
      throws SQLException {
    RangedSequences sequences = new RangedSequences(connection, change.script());
    MaterializedViews.runWithPopulatedViews(
        connection, change.script(), () -> replayStatements(connection, change, copies));
    sequences.restoreRanges();
  }

  private static void replayStatements(
      Connection connection, SchemaChange change, List<TableCopy> copies) throws SQLException {
    if (LocalState.hasRows(connection) && readWrittenTables(connection).isEmpty()) {
      runAsOwner(
          connection,
          change,
          session -> {
            for (String statement : SqlTokens.splitScript(change.script())) {
              session.runStatement(statement);
            }
          });
    } else {
      AbsentRows absentRows = new AbsentRows(connection, copies);
      runAsOwner(connection, change, session -> absentRows.runScript(session, change.script()));
    }
  }

  /** Runs a script at the head office, and refuses what another office could not repeat. */
  static ScriptChecks.Result runCheckedScript(Connection connection, SchemaChange change)
      throws SQLException {
    RangedSequences sequences = new RangedSequences(connection, change.script());
    ScriptChecks checks = new ScriptChecks(connection);
    runAsOwner(connection, change, session -> checks.runStatements(session, change.script()));
    if (checks.needsFormat5()) {
      OfficeReleases.requireFormat5(
          connection,
          "a script that resets a setting or its role, or sets an encoding or a date format,");
    }
    List<String> changedNames = sequences.restoreRanges();
    if (!changedNames.isEmpty()) {
      throw new IllegalArgumentException(
          "the migration sets the sequence %s, which has another range at each office; remove that statement, since the ranges already keep new keys above the earlier ones"
              .formatted(String.join(", ", changedNames)));
    }
    return checks.getResult();
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try {
      Sql.call(connection, "SELECT rowship.run_script(?)", sql);
    } catch (SQLException e) {
      throw describeFailure(e);
    }
  }

  static String readSetting(Connection connection, String name) throws SQLException {
    return Sql.queryString(
        connection, "SELECT pg_catalog.current_setting(?::pg_catalog.text)", name);
  }

  static void setLocal(Connection connection, String name, String value) throws SQLException {
    Sql.call(
        connection,
        "SELECT pg_catalog.set_config(?::pg_catalog.text, ?::pg_catalog.text, true)",
        name,
        value);
  }

  /** PL/pgSQL refuses {@code SELECT INTO} only as the last statement of a script. */
  static String toInnerStatement(String statement) {
    return statement + "\n;SELECT";
  }

  /** A rollback keeps the statements that an earlier attempt at the script has prepared. */
  private static void deallocateStatements(Connection connection) throws SQLException {
    Sql.executeGenerated(
        connection,
        "SELECT pg_catalog.format('DEALLOCATE %I'::pg_catalog.text, name) FROM pg_catalog.pg_prepared_statements WHERE from_sql");
  }

  private static void runAsOwner(Connection connection, SchemaChange change, Execution execution)
      throws SQLException {
    deallocateStatements(connection);
    String role = change.role() != null ? change.role() : findOwner(connection);
    Set<Integer> emptiedTableIds = readWrittenTables(connection).keySet();
    List<String> functions = Sql.queryStrings(connection, PARTITION_TRIGGER_FUNCTIONS, role);
    for (String function : functions) {
      Sql.execute(connection, "GRANT EXECUTE ON FUNCTION " + function + " TO PUBLIC");
    }
    ScriptSession session = new ScriptSession(connection, role);
    execution.runStatements(session);
    session.finishScript();
    SeededTables.recordTables(connection, change.script());
    Map<Integer, String> writtenTables = readWrittenTables(connection);
    writtenTables.keySet().removeAll(emptiedTableIds);
    if (!writtenTables.isEmpty()) {
      throw new IllegalArgumentException(
          String.join(", ", writtenTables.values()) + ": " + WRITES_ROWS);
    }
    for (String function : functions) {
      Sql.execute(connection, "REVOKE EXECUTE ON FUNCTION " + function + " FROM PUBLIC");
    }
  }

  private static Map<Integer, String> readWrittenTables(Connection connection) throws SQLException {
    Map<Integer, String> namesById = new HashMap<>();
    Sql.forEachRow(
        connection, WRITTEN_TABLES, row -> namesById.put(row.getInt(1), row.getString(2)));
    return namesById;
  }

  /** The context of the server's message would repeat the whole script. */
  static SQLException describeFailure(SQLException failure) {
    var error = SqlStates.getServerError(failure);
    if (error == null) {
      return failure;
    }
    boolean isInTrigger =
        String.valueOf(error.getWhere()).matches("(?s).*rowship\\.(stamp|capture_[a-z]+)_\\d+.*");
    String detail = error.getDetail() == null ? "" : " (" + error.getDetail() + ")";
    if (String.valueOf(error.getMessage()).matches("permission denied for (schema|database) .*")) {
      detail += LOST_OWNER_REMEDY;
    }
    return new SQLException(
        isInTrigger ? WRITES_ROWS : error.getMessage() + detail, failure.getSQLState(), failure);
  }

  static String findOwner(Connection connection) throws SQLException {
    List<String> owners =
        Sql.queryStrings(
            connection,
            "SELECT DISTINCT pg_get_userbyid(relowner) FROM rowship.replicated_table JOIN pg_class ON oid = relation WHERE definition IS NOT NULL");
    if (owners.size() != 1) {
      throw new IllegalArgumentException(
          "the replicated tables have the owners "
              + owners
              + "; name the role for the script with --role");
    }
    return owners.get(0);
  }
}
