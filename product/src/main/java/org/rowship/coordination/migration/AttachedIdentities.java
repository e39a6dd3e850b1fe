package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;

/**
 * From version 17, a partition shares its parent's identity, so {@code ATTACH PARTITION} refuses a
 * table that has its own. An older head office accepts that statement.
 */
final class AttachedIdentities {
  /** Finds the statements of a block that can attach a partition. */
  static final Pattern BLOCK_STATEMENT =
      Pattern.compile("(?i)^(EXECUTE|PERFORM|CALL)|\\bATTACH\\b");

  private static final Pattern ATTACH_PARTITION = Pattern.compile("(?i)\\bATTACH\\s+PARTITION\\b");
  private static final String REMOVALS =
      """
      SELECT pg_catalog.format('ALTER TABLE %s ALTER %I DROP IDENTITY'::pg_catalog.text, attrelid::pg_catalog.regclass, attname)
      FROM pg_catalog.pg_attribute
      WHERE attrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(?) AND attidentity OPERATOR(pg_catalog.<>) '' AND NOT attisdropped
        AND attislocal
      """;

  private AttachedIdentities() {}

  static boolean isRefusal(SQLException failure) {
    ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(failure));
    return error != null
        && SqlStates.hasState(failure, "55000")
        && "ATExecAttachPartition".equals(error.getRoutine());
  }

  /**
   * Returns a query for the statements that drop the identities of the table that {@code statement}
   * attaches. If that is a block or a call, the error's {@code context} has the inner statement.
   */
  static String buildRemovalQuery(String statement, String context) {
    String name = findTableName(statement);
    Matcher matcher = ATTACH_PARTITION.matcher(context);
    if (name.isEmpty() && matcher.find()) {
      name = findTableName(context.substring(matcher.start()));
    }
    return REMOVALS.replace("?", name.isEmpty() ? "NULL" : Sql.quoteLiteral(name));
  }

  private static String findTableName(String statement) {
    SqlTokens tokens = new SqlTokens(statement);
    int start = tokens.findUnnested(0, "attach") + 2;
    return tokens.slice(start, tokens.findUnnested(start, "for|default")).getText();
  }
}
