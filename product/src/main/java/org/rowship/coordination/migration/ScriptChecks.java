package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;

/** Runs a script, and refuses statements that act differently at an office that lacks rows. */
final class ScriptChecks {
  private static final Pattern CONCURRENT_REFRESH =
      Pattern.compile("(?i)\\bREFRESH\\s+MATERIALIZED\\s+VIEW\\s+CONCURRENTLY\\b");
  private static final Pattern CREATE_TABLE_AS =
      Pattern.compile(
          "(?is)CREATE(\\s+\\w+){0,2}\\s+TABLE\\b.*\\bAS[\\s(]+(SELECT|WITH|TABLE)\\b.*");
  private static final Pattern SELECT_INTO = Pattern.compile("(?is)SELECT\\b.*\\bINTO\\b.*");

  /** Other statements scan a replicated table only to index or validate it, or to fill a view. */
  private static final Pattern QUERY =
      Pattern.compile("(?is)[\\s(]*(SELECT|WITH|INSERT|UPDATE|DELETE|MERGE|DO|CALL|EXECUTE)\\b.*");

  private static final Pattern ROW_WRITE =
      Pattern.compile("(?is)\\s*(WITH|INSERT|UPDATE|DELETE|MERGE)\\b.*");

  private final Connection connection;

  /** The replicated tables, as an SQL array. */
  private final String tableOids;

  private record AccessCounts(long scanCount, long writeCount, long overwriteCount) {}

  ScriptChecks(Connection connection) throws SQLException {
    this.connection = connection;
    tableOids =
        Sql.queryString(
            connection,
            "SELECT ARRAY(SELECT relation::oid FROM rowship.replicated_table WHERE definition IS NOT NULL)::text");
  }

  void runStatements(String script) throws SQLException {
    ScriptText text = new ScriptText(script);
    if (text.containsCode(CONCURRENT_REFRESH)) {
      throw new IllegalArgumentException(
          "CONCURRENTLY fails at an office whose materialized view is not populated; refresh the view without it");
    }
    List<ScriptText.Statement> statements = text.getStatements();
    for (int index = 0; index < statements.size(); index++) {
      ScriptText.Statement statement = statements.get(index);
      boolean isInnerSelectInto =
          SELECT_INTO.matcher(statement.code()).matches()
              && statements.stream().skip(index + 1L).anyMatch(later -> !later.code().isEmpty());
      boolean createsTable =
          isInnerSelectInto || CREATE_TABLE_AS.matcher(statement.code()).matches();
      if (!createsTable && !QUERY.matcher(statement.code()).matches()) {
        ScriptRunner.executeSql(connection, statement.text());
        continue;
      }
      boolean derivesLocalRows = derivesLocalRows(statement);
      AccessCounts before = readAccessCounts();
      if (isInnerSelectInto) {
        ScriptRunner.executeInnerStatement(connection, statement.text());
      } else {
        ScriptRunner.executeSql(connection, statement.text());
      }
      AccessCounts after = readAccessCounts();
      if (derivesLocalRows
          || (after.scanCount() > before.scanCount()
              && (createsTable || after.writeCount() > before.writeCount()))) {
        throw new IllegalArgumentException(
            "a statement reads replicated rows and writes a local table, but an office can run a migration while it lacks those rows; run it as ordinary SQL where the table is needed: "
                + statement.code().replaceAll("\\s+", " "));
      }
    }
  }

  /**
   * Runs an accepted script while replicated rows are absent. The head office cannot see the
   * accesses of a function or branch that its own rows did not reach.
   */
  void replayWithoutRows(String script) throws SQLException {
    for (ScriptText.Statement statement : new ScriptText(script).getStatements()) {
      AccessCounts before = QUERY.matcher(statement.code()).matches() ? readAccessCounts() : null;
      RestrictedSearchPath.runStatement(connection, statement.text());
      if (before == null) {
        continue;
      }
      AccessCounts after = readAccessCounts();
      if (after.scanCount() > before.scanCount()
          && after.overwriteCount() > before.overwriteCount()) {
        throw new IllegalArgumentException(
            "a statement would update or delete local rows while this office lacks replicated rows that it reads; move those local rows to another table until the migration has run: "
                + statement.code().replaceAll("\\s+", " "));
      }
    }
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
        row -> new AccessCounts(row.getLong(1), row.getLong(2), row.getLong(3)),
        tableOids);
  }
}
