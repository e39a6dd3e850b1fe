package org.rowship.coordination.migration;

import com.google.common.base.Ascii;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTokens;

/** Runs a script at the head office, and refuses what another office could not repeat. */
final class ScriptChecks {
  private static final int MAX_QUOTED_LENGTH = 100;

  private final Connection connection;

  /** The replicated tables, as an SQL array. */
  private final String tableOids;

  private final FunctionDependents functionDependents;
  private final TypeHistory typeHistory;
  private final StringBuilder acceptedScript = new StringBuilder();
  private final List<String> notices = new ArrayList<>();
  private boolean needsFormat5;

  /** {@code script} is what the other offices run. {@code notices} say how it differs. */
  record Result(String script, List<String> notices) {}

  ScriptChecks(Connection connection) throws SQLException {
    this.connection = connection;
    tableOids = RowAccesses.readTableOids(connection);
    functionDependents = new FunctionDependents(connection, tableOids);
    typeHistory = new TypeHistory(connection, tableOids);
  }

  void runStatements(ScriptSession session, String script) throws SQLException {
    for (String statement : SqlTokens.splitScript(script)) {
      SqlTokens tokens = new SqlTokens(statement);
      if (StatementKind.of(tokens) == StatementKind.CODE || isFunctionCall(connection, tokens)) {
        List<String> statements =
            new BlockFlattener(connection, session, tableOids, statement)
                .flattenBlock(ddl -> runStatement(session, ddl));
        String replacement = "\n" + String.join("\n", statements);
        acceptedScript.append(replacement);
        notices.add(
            abbreviateStatement(tokens)
                + (statements.isEmpty()
                    ? " ran no DDL at the head office, so the other offices skip it"
                    : " ran only at the head office; the other offices run its DDL:"
                        + replacement));
      } else {
        runStatement(session, statement);
        acceptedScript.append(statement);
      }
    }
    if (acceptedScript.toString().getBytes(StandardCharsets.UTF_8).length
            > SchemaChange.MAX_SCRIPT_BYTES
        && !notices.isEmpty()) {
      throw new IllegalArgumentException(
          "with the DDL that its blocks ran, the migration exceeds %d KiB; split it"
              .formatted(SchemaChange.MAX_SCRIPT_BYTES >> 10));
    }
    if (MaterializedViews.hasRefreshedConcurrently(connection)) {
      throw new IllegalArgumentException(
          "CONCURRENTLY fails at an office whose materialized view is not populated; refresh the view without it, or after the migration");
    }
    needsFormat5 = session.needsFormat5();
    functionDependents.checkFunctions();
    typeHistory.checkTypes();
    RestrictedSearchPath.checkForeignFunctions(connection);
  }

  boolean needsFormat5() {
    return needsFormat5;
  }

  Result getResult() {
    return new Result(acceptedScript.toString(), List.copyOf(notices));
  }

  static String abbreviateStatement(SqlTokens statement) {
    String text = statement.getText().replaceAll("\\s+", " ");
    return "\"" + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...") + "\"";
  }

  /** Returns whether it is a query that names a function which PostgreSQL does not supply. */
  static boolean isFunctionCall(Connection connection, SqlTokens statement) throws SQLException {
    return statement.matches(0, "select|with")
        && Collections.disjoint(statement.listValues(), List.of("into", "update", "delete"))
        && Sql.queryBoolean(
            connection,
            "SELECT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.>=) 16384 AND proname OPERATOR(pg_catalog.=) ANY (?::pg_catalog.name[]))",
            (Object)
                IntStream.range(0, statement.size())
                    .filter(index -> statement.isName(index) && statement.matches(index + 1, "("))
                    .mapToObj(statement::getValue)
                    .toArray(String[]::new));
  }

  private void runStatement(ScriptSession session, String statement) throws SQLException {
    SqlTokens tokens = new SqlTokens(statement);
    StatementKind kind = StatementKind.of(tokens);
    Sql.Action execution = () -> session.runStatement(statement);
    if (kind == StatementKind.SCHEMA) {
      execution.run();
    } else if (kind != StatementKind.ROWS) {
      throw new IllegalArgumentException(
          abbreviateStatement(tokens)
              + " is not accepted in a migration; remove transaction commands, write SELECT INTO as CREATE TABLE AS, and use only DDL, SET, SELECT, INSERT, UPDATE, DELETE, MERGE, DO and CALL");
    } else if (plansDerivedRows(tokens)
        || RowAccesses.measureStatement(connection, tableOids, execution).derivesLocalRows()) {
      throw new IllegalArgumentException(
          "a statement reads replicated rows and writes a local table, but an office can run a migration while it lacks those rows; run it as ordinary SQL where the table is needed: "
              + abbreviateStatement(tokens));
    }
    functionDependents.recordNewDependents();
    typeHistory.recordTypes();
  }

  /** Unlike the counts, the plan also shows the accesses that no row causes at this office. */
  private boolean plansDerivedRows(SqlTokens statement) throws SQLException {
    try {
      return Sql.queryBoolean(
          connection,
          "SELECT rowship.plans_derived_rows(rowship.explain_statement(?), ?::pg_catalog.oid[], ?)",
          statement.getText(),
          tableOids,
          StatementKind.fillsNewTable(statement));
    } catch (SQLException e) {
      throw ScriptRunner.describeFailure(e);
    }
  }
}
