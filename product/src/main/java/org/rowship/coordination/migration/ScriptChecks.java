package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;

/** Runs a script, and refuses statements that act differently at an office that lacks rows. */
final class ScriptChecks {
  private static final Pattern CREATE_TABLE_AS =
      Pattern.compile(
          "(?is)CREATE(\\s+\\w+){0,2}\\s+TABLE\\b.*\\bAS[\\s(]+(SELECT|WITH|TABLE)\\b.*");
  private static final Pattern WITH_NO_DATA =
      Pattern.compile("(?is)CREATE\\b.*\\bWITH\\s+NO\\s+DATA");
  private static final Pattern SELECT_INTO = Pattern.compile("(?is)SELECT\\b.*\\bINTO\\b.*");

  /** Other statements scan a replicated table only to index or validate it, or to fill a view. */
  private static final Pattern QUERY =
      Pattern.compile("(?is)[\\s(]*(SELECT|WITH|INSERT|UPDATE|DELETE|MERGE|DO|CALL|EXECUTE)\\b.*");

  private static final Pattern ROW_WRITE =
      Pattern.compile("(?is)\\s*(WITH|INSERT|UPDATE|DELETE|MERGE)\\b.*");

  private final Connection connection;

  /** The replicated tables, as an SQL array. */
  private final String tableOids;

  private record AccessCounts(long scanCount, long writeCount) {}

  /** {@code derivesLocalRows} also covers the branches that did not run. */
  private record Execution(boolean hasScanned, boolean derivesLocalRows) {}

  ScriptChecks(Connection connection) throws SQLException {
    this.connection = connection;
    tableOids =
        Sql.queryString(
            connection,
            "SELECT ARRAY(SELECT relation::oid FROM rowship.replicated_table WHERE definition IS NOT NULL)::text");
  }

  void runStatements(String script) throws SQLException {
    List<ScriptText.Statement> statements = new ScriptText(script).getStatements();
    for (int index = 0; index < statements.size(); index++) {
      ScriptText.Statement statement = statements.get(index);
      boolean isInnerSelectInto =
          SELECT_INTO.matcher(statement.code()).matches()
              && statements.stream().skip(index + 1L).anyMatch(later -> !later.code().isEmpty());
      String sql =
          isInnerSelectInto ? ScriptRunner.toInnerStatement(statement.text()) : statement.text();
      boolean derivesLocalRows = derivesLocalRows(statement);
      if (runStatement(statement, sql, false).derivesLocalRows() || derivesLocalRows) {
        throw new IllegalArgumentException(
            "a statement reads replicated rows and writes a local table, but an office can run a migration while it lacks those rows; run it as ordinary SQL where the table is needed: "
                + statement.code().replaceAll("\\s+", " "));
      }
    }
    if (MaterializedViews.hasRefreshedConcurrently(connection)) {
      throw new IllegalArgumentException(
          "CONCURRENTLY fails at an office whose materialized view is not populated; refresh the view without it, or after the migration");
    }
  }

  /**
   * Runs an accepted script while replicated rows are absent. The head office cannot see the
   * accesses of dynamic SQL that its own rows did not reach.
   */
  void replayWithoutRows(String script, List<TableCopy> copies) throws SQLException {
    for (ScriptText.Statement statement : new ScriptText(script).getStatements()) {
      LocalForeignKeys.runStatement(connection, copies, () -> replayStatement(statement));
    }
  }

  private void replayStatement(ScriptText.Statement statement) throws SQLException {
    Execution execution =
        runStatement(statement, ScriptRunner.toInnerStatement(statement.text()), true);
    if (execution.hasScanned() && execution.derivesLocalRows()) {
      throw new IllegalArgumentException(
          "a statement would write a local table while this office lacks replicated rows that it reads; if local rows cause that read, move those local rows to another table until the migration has run, or else rebuild this office: "
              + statement.code().replaceAll("\\s+", " "));
    }
  }

  /** {@code sql} is the text with which {@code statement} runs. */
  private Execution runStatement(ScriptText.Statement statement, String sql, boolean isReplay)
      throws SQLException {
    boolean createsTable =
        SELECT_INTO.matcher(statement.code()).matches()
            || CREATE_TABLE_AS.matcher(statement.code()).matches();
    if ((!createsTable && !QUERY.matcher(statement.code()).matches())
        || WITH_NO_DATA.matcher(statement.code()).matches()) {
      RestrictedSearchPath.runStatement(connection, sql);
      return new Execution(false, false);
    }
    AccessCounts before = readAccessCounts();
    RestrictedSearchPath.runStatement(connection, sql);
    AccessCounts after = readAccessCounts();
    StatementAccesses accesses =
        new StatementAccesses(connection, tableOids, statement.text(), isReplay);
    boolean hasScanned = after.scanCount() > before.scanCount();
    boolean hasWritten = createsTable || after.writeCount() > before.writeCount();
    return new Execution(
        hasScanned,
        accesses.readsReplicatedRows(hasScanned) && (hasWritten || accesses.writesLocalTable()));
  }

  /** Unlike the counts, the plan also shows the accesses that no row causes at this office. */
  private boolean derivesLocalRows(ScriptText.Statement statement) throws SQLException {
    if (!ROW_WRITE.matcher(statement.code()).matches()) {
      return false;
    }
    try {
      return Sql.queryBoolean(
          connection,
          "SELECT rowship.derives_local_rows(rowship.explain_statement(?), ?::pg_catalog.oid[])",
          statement.text(),
          tableOids);
    } catch (SQLException e) {
      throw ScriptRunner.describeFailure(e);
    }
  }

  private AccessCounts readAccessCounts() throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT * FROM rowship.count_row_accesses(?::pg_catalog.oid[])",
        row -> new AccessCounts(row.getLong(1), row.getLong(2)),
        tableOids);
  }
}
