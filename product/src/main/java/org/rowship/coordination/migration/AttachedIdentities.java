package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * From version 17, a partition shares its parent's identity, so {@code ATTACH PARTITION} refuses a
 * table that has its own. An older head office accepts that statement.
 */
final class AttachedIdentities {
  private static final String REMOVALS =
      """
      SELECT pg_catalog.format('ALTER TABLE %s ALTER %I DROP IDENTITY'::pg_catalog.text, attrelid::pg_catalog.regclass, attname)
      FROM pg_catalog.pg_attribute
      WHERE attrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(?) AND attidentity OPERATOR(pg_catalog.<>) '' AND NOT attisdropped
      """;

  private AttachedIdentities() {}

  static boolean isRefusal(SQLException failure) {
    ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(failure));
    return error != null
        && SqlStates.hasState(failure, "55000")
        && "ATExecAttachPartition".equals(error.getRoutine());
  }

  /**
   * Returns the statements that drop the identities of the table that {@code statement} attaches.
   */
  static List<String> listRemovals(Connection connection, String statement) throws SQLException {
    Tokens tokens = new Tokens(statement);
    int start = tokens.findUnnested(0, "attach") + 2;
    String name = tokens.slice(start, tokens.findUnnested(start, "for|default")).getText();
    return name.isEmpty() ? List.of() : Sql.queryStrings(connection, REMOVALS, name);
  }
}
