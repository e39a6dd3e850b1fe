package org.rowship.coordination.migration;

import org.rowship.platform.database.SqlTokens;

/** Reads the {@code USING} clauses of {@code ALTER COLUMN TYPE}, which leave no catalog entry. */
final class TypeConversions {
  private TypeConversions() {}

  /** Returns whether a clause does more than cast its column to the column's new type. */
  static boolean hasComputedConversion(String script) {
    SqlTokens tokens = new SqlTokens(script);
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.matches(index, "alter") && !tokens.matches(index + 1, "table")) {
        int columnIndex = index + (tokens.matches(index + 1, "column") ? 2 : 1);
        if (isComputed(tokens.slice(columnIndex, tokens.findUnnested(columnIndex, ",|;")))) {
          return true;
        }
      }
    }
    return false;
  }

  /** {@code clause} starts with the column's name. */
  private static boolean isComputed(SqlTokens clause) {
    int keywordIndex = clause.matches(1, "set", "data") ? 3 : 1;
    int usingIndex = clause.findUnnested(keywordIndex, "using");
    if (!clause.matches(keywordIndex, "type") || usingIndex == clause.size()) {
      return false;
    }
    SqlTokens type =
        clause.slice(keywordIndex + 1, clause.findUnnested(keywordIndex, "collate|using"));
    SqlTokens expression = clause.skip(usingIndex + 1);
    while (expression.matches(0, "(") && expression.skipParentheses(0) == expression.size()) {
      expression = expression.slice(1, expression.size() - 1);
    }
    int typeIndex = expression.matches(1, ":", ":") ? 3 : 0;
    if (expression.matches(0, "cast", "(") && expression.matches(3, "as")) {
      expression = expression.slice(2, expression.size() - 1);
      typeIndex = 2;
    }
    return !expression.slice(0, 1).hasSameValues(clause.slice(0, 1))
        || !(expression.size() == 1 || expression.skip(typeIndex).hasSameValues(type));
  }
}
