package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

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
        AND rowship.is_application_object('pg_class', 0, relnamespace) ORDER BY c.oid
      """;

  private record State(long lastValue, boolean isCalled) {}

  private LocalSequences() {}

  /** Each sequence keeps its next value. */
  static void restartSequences(Connection connection) throws SQLException {
    for (String name : Sql.queryStrings(connection, SEQUENCES)) {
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
