package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;

/** Runs a script at the head office, and refuses statements that act differently at another one. */
final class ScriptChecks {
  private static final Pattern CONCURRENT_REFRESH =
      Pattern.compile("(?i)\\bREFRESH\\s+MATERIALIZED\\s+VIEW\\s+CONCURRENTLY\\b");
  private static final Pattern CREATE_TABLE_AS =
      Pattern.compile(
          "(?is)CREATE(\\s+\\w+){0,2}\\s+TABLE\\b.*\\bAS[\\s(]+(SELECT|WITH|TABLE)\\b.*");

  /** Other statements scan a replicated table only to index or validate it, or to fill a view. */
  private static final Pattern QUERY =
      Pattern.compile("(?is)[\\s(]*(SELECT|WITH|INSERT|UPDATE|MERGE|DO|CALL|EXECUTE)\\b.*");

  private final Connection connection;

  /** The replicated tables and their partitions, as an SQL array. */
  private final String memberOids;

  private record AccessCounts(long scanCount, long writeCount) {}

  ScriptChecks(Connection connection) throws SQLException {
    this.connection = connection;
    memberOids =
        Sql.queryString(
            connection,
            """
            WITH RECURSIVE member (oid) AS (
              SELECT relation::oid FROM rowship.replicated_table WHERE definition IS NOT NULL
              UNION SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = oid)
            SELECT ARRAY(TABLE member)::text""");
  }

  void runStatements(String script) throws SQLException {
    ScriptText text = new ScriptText(script);
    if (text.containsCode(CONCURRENT_REFRESH)) {
      throw new IllegalArgumentException(
          "CONCURRENTLY fails at an office whose materialized view is not populated; refresh the view without it");
    }
    for (ScriptText.Statement statement : text.getStatements()) {
      boolean createsTable = CREATE_TABLE_AS.matcher(statement.code()).matches();
      if (!createsTable && !QUERY.matcher(statement.code()).matches()) {
        ScriptRunner.executeSql(connection, statement.text());
        continue;
      }
      AccessCounts before = readAccessCounts();
      ScriptRunner.executeSql(connection, statement.text());
      AccessCounts after = readAccessCounts();
      if (after.scanCount() > before.scanCount()
          && (createsTable || after.writeCount() > before.writeCount())) {
        throw new IllegalArgumentException(
            "a statement reads replicated rows and writes a local table, but an office can run a migration while it lacks those rows; run it as ordinary SQL where the table is needed: "
                + statement.code().replaceAll("\\s+", " "));
      }
    }
  }

  private AccessCounts readAccessCounts() throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT * FROM rowship.count_row_accesses(?::pg_catalog.oid[])",
        row -> new AccessCounts(row.getLong(1), row.getLong(2)),
        memberOids);
  }
}
