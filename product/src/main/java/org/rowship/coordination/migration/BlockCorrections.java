package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTokens;

/**
 * Inserts corrections into a {@code DO} block, for objects that the block itself creates. A block
 * runs at the head office, and at each office if a release before 0.4.0 has issued it.
 */
final class BlockCorrections {
  /** Ends the retries of a block that generates other names in each attempt. */
  private static final int MAX_CORRECTION_COUNT = 200;

  private final Map<String, Pattern> targetsByCorrection = new LinkedHashMap<>();

  /**
   * Schedules the statements that {@code query} selects before each statement of the block in which
   * {@code target} is found. Returns false if they were already scheduled, or exceed the limit.
   */
  boolean addCorrection(String query, Pattern target) {
    String body = "BEGIN EXECUTE pg_catalog.array_to_string(ARRAY(%s), ';'); END".formatted(query);
    // A dynamic block cannot see the variables. One line keeps the line numbers of error contexts.
    String correction = "EXECUTE " + Sql.quoteLiteral("DO " + Sql.quoteLiteral(body)) + ";";
    return targetsByCorrection.size() < MAX_CORRECTION_COUNT
        && targetsByCorrection.put(correction.replace('\n', ' '), target) == null;
  }

  /** Returns {@code statement} unchanged unless it is a {@code DO} block. */
  String rewriteStatement(Connection connection, String statement) throws SQLException {
    if (targetsByCorrection.isEmpty()) {
      return statement;
    }
    SqlTokens tokens = new SqlTokens(statement);
    int bodyIndex = tokens.matches(1, "language") ? 3 : 1;
    if (!tokens.matches(0, "do") || !tokens.isLiteral(bodyIndex)) {
      return statement;
    }
    String literal = tokens.slice(bodyIndex, bodyIndex + 1).getText();
    return String.join(
        " ",
        tokens.slice(0, bodyIndex).getText(),
        Sql.quoteLiteral(rewriteBody(Sql.queryString(connection, "SELECT " + literal))),
        tokens.skip(bodyIndex + 1).getText());
  }

  private String rewriteBody(String body) {
    SqlTokens tokens = new SqlTokens(body);
    StringBuilder rewritten = new StringBuilder(body);
    for (int index = tokens.size() - 1; index > 0; index--) {
      if (tokens.matches(
          index - 1, ";|begin|then|else|loop", "alter|call|create|execute|perform|refresh")) {
        String text = tokens.slice(index, tokens.findUnnested(index, ";")).getText();
        for (Map.Entry<String, Pattern> entry : targetsByCorrection.entrySet()) {
          if (entry.getValue().matcher(text).find()) {
            rewritten.insert(tokens.getOffset(index), entry.getKey());
          }
        }
      }
    }
    return rewritten.toString();
  }
}
