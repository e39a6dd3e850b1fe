package org.rowship.coordination.migration;

import org.rowship.platform.database.SqlTokens;

/** The list of the statements that a migration can have. */
enum StatementKind {
  /** DDL or a setting, whose effect on the schema is the same with any rows. */
  SCHEMA,
  /** Reads rows, or writes rows or a sequence, which must be local. */
  ROWS,
  /** Runs code, which can take another branch at each office. See {@link BlockFlattener}. */
  CODE,
  UNSUPPORTED;

  static StatementKind of(SqlTokens statement) {
    if (statement.matches(0, "insert|update|delete|merge|with") || fillsNewTable(statement)) {
      return ROWS;
    } else if (statement.matches(0, "select")) {
      return statement.findUnnested(0, "into") < statement.size() ? UNSUPPORTED : ROWS;
    } else if (statement.matches(0, "do|call")) {
      return CODE;
    }
    return statement.size() == 0
            || firesEventTrigger(statement)
            || statement.matches(0, ";|set|reset|lock|analyze|cluster|truncate|reassign")
        ? SCHEMA
        : UNSUPPORTED;
  }

  /** Returns whether {@code script} has more than DDL and settings. */
  static boolean hasQueries(String script) {
    return SqlTokens.splitScript(script).stream()
        .anyMatch(statement -> of(new SqlTokens(statement)) != SCHEMA);
  }

  static boolean firesEventTrigger(SqlTokens statement) {
    return statement.matches(
        0, "create|alter|drop|comment|grant|revoke|security|import|refresh|reindex");
  }

  /** Returns whether it is a {@code CREATE TABLE AS} without {@code WITH NO DATA}. */
  static boolean fillsNewTable(SqlTokens statement) {
    int index = 1;
    while (statement.matches(index, "global|local|temp|temporary|unlogged")) {
      index++;
    }
    return statement.matches(0, "create")
        && statement.matches(index, "table")
        && statement.findUnnested(index, "as") < statement.size()
        && !statement.matches(statement.findUnnested(index, ";") - 3, "with", "no", "data");
  }
}
