package org.rowship.coordination.migration;

import com.google.common.collect.Range;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What SQL or PL/pgSQL code reads, writes and calls in any of its branches, by its tokens. */
final class CodeAccesses {
  /** The bits of {@code pg_trigger.tgtype}. */
  static final int INSERT = 4;

  static final int DELETE = 8;
  static final int UPDATE = 16;
  static final int TRUNCATE = 32;

  private static final String DDL_KEYWORD =
      "create|alter|drop|grant|revoke|lock|reindex|cluster|refresh";
  private static final String FROM_LIST_END =
      "where|group|order|window|having|returning|into|for|union|intersect|except|conflict|set|loop";

  private final Set<Relation> reads = new HashSet<>();
  private final Set<Write> writes = new HashSet<>();
  private final Set<String> calledNames = new HashSet<>();
  private final Set<Relation> ddlTargets = new HashSet<>();
  private boolean hasComputedSql;

  /** {@code name} is empty if the code does not state it. */
  record Relation(@Nullable String schema, String name) {}

  record Write(Relation target, int eventMask) {}

  /** The state of the parser inside one pair of parentheses. */
  private enum Clause {
    EXPRESSION,
    QUERY,
    FROM_LIST
  }

  CodeAccesses(String code) {
    addCode(new SqlTokens(code));
  }

  Set<Relation> getReads() {
    return reads;
  }

  Set<Write> getWrites() {
    return writes;
  }

  /** Also has the keywords and table names that precede a parenthesis. */
  Set<String> getCalledNames() {
    return calledNames;
  }

  /** Returns the tables that a statement may scan to index, validate or rewrite them. */
  Set<Relation> getDdlTargets() {
    return ddlTargets;
  }

  /** Returns whether dynamic SQL may have accesses that its literals do not show. */
  boolean hasComputedSql() {
    return hasComputedSql;
  }

  private void addCode(SqlTokens code) {
    boolean executesVariable = false;
    for (SqlTokens statement : code.splitStatements()) {
      executesVariable |= addStatement(statement);
    }
    for (int index = 0; executesVariable && index < code.size(); index++) {
      if (code.isLiteral(index) && code.matches(skipBackFormat(code, index), "=|default")) {
        addCode(new SqlTokens(code.getValue(index)));
      }
    }
  }

  private static int skipBackFormat(SqlTokens code, int literalIndex) {
    return literalIndex - (code.matches(literalIndex - 2, "format", "(") ? 3 : 1);
  }

  /** Returns whether the statement executes a string that does not start with a literal. */
  private boolean addStatement(SqlTokens statement) {
    for (int index = 0; index < statement.size(); index++) {
      boolean isStart = index == 0 || statement.matches(index - 1, "begin|then|else|loop");
      if (isStart && statement.matches(index, DDL_KEYWORD) && statement.isName(index + 1)) {
        addDdl(statement, index);
        return false;
      } else if (isStart && statement.matches(index, "comment", "on")) {
        addQuery(statement.slice(0, index));
        return false;
      } else if (isStart && statement.matches(index, "do")) {
        statement.skip(index).listLiterals().forEach(this::addLiteral);
      } else if (statement.matches(index, "execute")) {
        addQuery(statement);
        return addDynamicSql(statement.skip(index + 1));
      }
    }
    addQuery(statement);
    return false;
  }

  private void addLiteral(String literal) {
    addCode(new SqlTokens(literal));
  }

  private void addDdl(SqlTokens statement, int start) {
    int kindIndex = start + 1;
    while (statement.matches(kindIndex, "global|local|temp|temporary|unlogged|unique")) {
      kindIndex++;
    }
    if (statement.matches(start, "create")
        && statement.matches(kindIndex, "table")
        && statement.findUnnested(kindIndex, "as") < statement.size()) {
      writes.add(new Write(readRelation(statement, kindIndex + 1), INSERT));
      addQuery(statement.skip(statement.findUnnested(kindIndex, "as")));
    } else if (statement.matches(start, "reindex|cluster")
        || (statement.matches(start, "create|alter|refresh")
            && statement.matches(kindIndex, "index|table|domain|materialized"))) {
      addDdlTargets(statement, kindIndex);
    }
    addQuery(statement.slice(0, start));
  }

  private void addDdlTargets(SqlTokens statement, int kindIndex) {
    if (!statement.matches(kindIndex, "table|index")
        || statement.matches(kindIndex - 1, "reindex")) {
      ddlTargets.add(new Relation(null, ""));
    }
    for (int index = kindIndex; index < statement.size(); index++) {
      if (statement.matches(index, "table|exists|only|on|of|references")
          && !statement.matches(index + 1, "if|only|delete|update|commit")) {
        ddlTargets.add(readRelation(statement, index + 1));
      }
    }
  }

  private boolean addDynamicSql(SqlTokens arguments) {
    SqlTokens expression = arguments.slice(0, arguments.findUnnested(0, "into|using|loop"));
    int literalIndex = expression.matches(0, "format", "(") ? 2 : 0;
    if (!expression.isLiteral(literalIndex)) {
      hasComputedSql = true;
      return true;
    }
    // The percent sign stands for what lies between the literals, as it does in a format string.
    SqlTokens code = new SqlTokens(String.join(" % ", expression.listLiterals()));
    boolean hasQuery = code.findUnnested(code.findUnnested(0, "table"), "as") < code.size();
    hasComputedSql |=
        expression.size() > 1 && (hasQuery || !code.matches(0, DDL_KEYWORD + "|comment"));
    addCode(code);
    return false;
  }

  private void addQuery(SqlTokens query) {
    Map<Relation, Range<Integer>> commonTableScopes = new HashMap<>();
    Deque<Clause> outerClauses = new ArrayDeque<>();
    Clause clause = Clause.QUERY;
    boolean expectsRelation = false;
    boolean isRecursive = false;
    for (int index = 0; index < query.size(); index++) {
      boolean isAtRelation = expectsRelation;
      expectsRelation = false;
      isRecursive |= query.matches(index, "with", "recursive");
      addWrite(query, index);
      if (query.isName(index) && query.matches(index + 1, "(")) {
        calledNames.add(query.getValue(index));
      }
      if (query.matches(index, "(")) {
        outerClauses.push(clause);
        clause = isAtRelation ? Clause.FROM_LIST : Clause.EXPRESSION;
        expectsRelation = isAtRelation;
      } else if (query.matches(index, ")")) {
        clause = outerClauses.isEmpty() ? Clause.QUERY : outerClauses.pop();
      } else if ((query.matches(index, "select|perform|values|with|update|delete")
              && !query.matches(index, "with", "ordinality|time"))
          || (clause == Clause.FROM_LIST && query.matches(index, FROM_LIST_END))) {
        clause = Clause.QUERY;
      } else if (clause != Clause.EXPRESSION && startsFromList(query, index)) {
        clause = Clause.FROM_LIST;
        expectsRelation = true;
      } else if (query.matches(index, "join|table")
          || (clause == Clause.FROM_LIST && query.matches(index, ",|only|lateral"))) {
        expectsRelation = true;
      } else if (isAtRelation && !query.matches(skipSchema(query, index) + 1, "(")) {
        Relation source = readRelation(query, index);
        Range<Integer> scope = commonTableScopes.get(source);
        if (scope == null || !scope.contains(index)) {
          reads.add(source);
        }
      } else if (query.matches(index - 1, "with|recursive|,")
          && query.matches(query.skipParentheses(index + 1), "as", "(|materialized|not")) {
        commonTableScopes.put(readRelation(query, index), findScope(query, index, isRecursive));
      }
    }
  }

  /** Returns the tokens in which the common table at {@code nameIndex} hides a relation. */
  private static Range<Integer> findScope(SqlTokens query, int nameIndex, boolean isRecursive) {
    int bodyIndex = query.findUnnested(query.findUnnested(nameIndex, "as"), "(");
    int start = isRecursive ? nameIndex : Math.min(query.skipParentheses(bodyIndex), query.size());
    return Range.closed(start, query.findUnnested(start, ")"));
  }

  private static boolean startsFromList(SqlTokens query, int index) {
    return query.matches(index, "from")
        ? !query.matches(index - 2, "is|not", "distinct")
        : query.matches(index, "using")
            && !query.matches(index + 1, "(")
            && query.findUnnested(0, "execute|raise") > index;
  }

  private void addWrite(SqlTokens query, int index) {
    if (query.matches(index, "insert", "into")) {
      addWrite(query, index + 2, INSERT);
    } else if (query.matches(index, "merge", "into")) {
      addWrite(query, index + 2, INSERT | UPDATE | DELETE);
    } else if (query.matches(index, "delete", "from")) {
      addWrite(query, index + 2, DELETE);
    } else if (query.matches(index, "truncate") && !query.matches(index + 1, "(")) {
      addWrite(query, index + 1, TRUNCATE);
    } else if (query.matches(index, "update")
        && !query.matches(index - 1, "for|key|as")
        && !query.matches(index + 1, "set")) {
      addWrite(query, index + 1, UPDATE);
    }
  }

  private void addWrite(SqlTokens query, int index, int eventMask) {
    if (query.matches(index, "table|only")) {
      addWrite(query, index + 1, eventMask);
    } else {
      writes.add(new Write(readRelation(query, index), eventMask));
    }
  }

  private static int skipSchema(SqlTokens query, int index) {
    return query.matches(index + 1, ".") ? skipSchema(query, index + 2) : index;
  }

  private static Relation readRelation(SqlTokens query, int index) {
    int nameIndex = skipSchema(query, index);
    return new Relation(
        nameIndex == index ? null : query.getValue(nameIndex - 2),
        query.isName(nameIndex) ? query.getValue(nameIndex) : "");
  }
}
