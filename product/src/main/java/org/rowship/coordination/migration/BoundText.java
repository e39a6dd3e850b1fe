package org.rowship.coordination.migration;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.SqlTokens;

/**
 * The literals of a range or list partition's bound, as {@code pg_get_expr} prints them.
 *
 * @param lower empty for a list
 * @param values empty for a range
 */
record BoundText(List<String> lower, List<String> upper, List<String> values) {
  private static final int FIRST_LIST_INDEX = 3;

  /** Returns null for a default or hash partition. */
  static @Nullable BoundText parseBound(String text) {
    SqlTokens tokens = new SqlTokens(text);
    if (tokens.matches(0, "for", "values", "in")) {
      return new BoundText(List.of(), List.of(), splitList(tokens, FIRST_LIST_INDEX));
    } else if (tokens.matches(0, "for", "values", "from")) {
      return new BoundText(
          splitList(tokens, FIRST_LIST_INDEX),
          splitList(tokens, tokens.skipParentheses(FIRST_LIST_INDEX) + 1),
          List.of());
    }
    return null;
  }

  boolean isList() {
    return lower.isEmpty();
  }

  /** Returns the bound of both sibling partitions, or null if there is a gap between them. */
  @Nullable BoundText joinBound(BoundText other) {
    if (isList()) {
      List<String> joined = new ArrayList<>();
      Iterables.addAll(joined, Iterables.concat(other.values, values));
      return new BoundText(lower, upper, joined);
    } else if (other.upper.equals(lower)) {
      return new BoundText(other.lower, upper, values);
    }
    return upper.equals(other.lower) ? new BoundText(lower, other.upper, values) : null;
  }

  String toSql() {
    return isList()
        ? "FOR VALUES IN (%s)".formatted(String.join(", ", values))
        : "FOR VALUES FROM (%s) TO (%s)"
            .formatted(String.join(", ", lower), String.join(", ", upper));
  }

  private static List<String> splitList(SqlTokens tokens, int parenthesisIndex) {
    SqlTokens list =
        tokens.slice(parenthesisIndex + 1, tokens.skipParentheses(parenthesisIndex) - 1);
    List<String> literals = new ArrayList<>();
    for (int start = 0, end; start < list.size(); start = end + 1) {
      end = list.findUnnested(start, ",");
      literals.add(list.slice(start, end).getText());
    }
    return literals;
  }
}
