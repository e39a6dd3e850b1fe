package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTokens;

/**
 * Makes a rollback undo {@code setval} and {@code nextval} on the sequences without an office's
 * range. Restarting a sequence gives it a new file, and blocks its users until the commit.
 */
final class LocalSequences {
  /** An identity column's sequence counts as an internal object. */
  private static final String SEQUENCES =
      """
      SELECT c.oid::regclass::text FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid
      WHERE NOT rowship.has_office_range(s) AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
        AND has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'UPDATE')
        AND rowship.is_application_object('pg_class', 0, relnamespace)
        AND (?::name[] IS NULL OR relname = ANY (?::name[]) OR c.oid IN (
          SELECT unnest(ARRAY[objid, refobjid]) FROM pg_class t, LATERAL (
            SELECT objid, refobjid FROM pg_depend WHERE (refclassid, refobjid, classid) = (t.tableoid, t.oid, t.tableoid)
            UNION ALL SELECT refobjid, refobjid FROM pg_attrdef d JOIN pg_depend ON (classid, objid) = (d.tableoid, d.oid) WHERE adrelid = t.oid) dependency
          WHERE t.relname = ANY (?::name[]) AND t.oid NOT IN (SELECT relation FROM rowship.replicated_table)))
      ORDER BY c.oid
      """;

  private record State(long lastValue, boolean isCalled) {}

  private LocalSequences() {}

  static void restartAllSequences(Connection connection) throws SQLException {
    restartSequences(connection, null);
  }

  /**
   * Restarts those that a query of {@code script} names, also by their local table. An attempt that
   * is rolled back would otherwise give this office's new rows other keys than the other offices'.
   */
  static void restartNamedSequences(Connection connection, String script) throws SQLException {
    String[] names =
        SqlTokens.splitScript(script).stream()
            .map(SqlTokens::new)
            .filter(statement -> StatementKind.of(statement) == StatementKind.ROWS)
            .flatMap(
                statement ->
                    Stream.concat(
                        statement.listValues().stream(),
                        Stream.of(ScriptText.listNames(statement.getText()))))
            .distinct()
            .toArray(String[]::new);
    if (names.length > 0) {
      restartSequences(connection, names);
    }
  }

  /** Each sequence keeps its next value. */
  private static void restartSequences(Connection connection, String @Nullable [] names)
      throws SQLException {
    for (String name : Sql.queryStrings(connection, SEQUENCES, names, names, names)) {
      // This only locks the sequence, so that its value is final.
      Sql.executeGenerated(
          connection,
          "SELECT format('ALTER SEQUENCE %s START %s', seqrelid::regclass, seqstart) FROM pg_sequence WHERE seqrelid = ?::regclass",
          name);
      State state =
          Sql.queryOne(
              connection,
              "SELECT last_value, is_called FROM " + name,
              row -> new State(row.getLong(1), row.getBoolean(2)));
      Sql.execute(connection, "ALTER SEQUENCE " + name + " RESTART");
      Sql.call(
          connection,
          "SELECT setval(?::regclass, ?, ?)",
          name,
          state.lastValue(),
          state.isCalled());
    }
  }
}
