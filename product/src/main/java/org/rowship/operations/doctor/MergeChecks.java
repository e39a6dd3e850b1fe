package org.rowship.operations.doctor;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.rowship.operations.merge.MergeFunction;
import org.rowship.platform.database.Sql;

/** Checks the merge functions, and the triggers that a merge would fire. */
final class MergeChecks {
  private static final String UNGUARDED_TRIGGERS =
      "SELECT DISTINCT quote_ident(name) FROM rowship.list_merge_triggers(?::regclass) name ORDER BY 1";

  private MergeChecks() {}

  static List<Check> checkFunctions(Connection connection) throws SQLException {
    List<Check> checks = new ArrayList<>();
    for (MergeFunction function : MergeFunction.readFunctions(connection).values()) {
      checks.add(
          Check.recommend(
              "merge function of " + function.tableName(),
              function.refusal() == null,
              "callable",
              Objects.requireNonNullElse(function.refusal(), "callable"),
              "correct it with 'rowship schema apply'"));
      List<String> triggerNames =
          Sql.queryStrings(connection, UNGUARDED_TRIGGERS, function.tableName());
      checks.add(
          Check.recommendNone(
              "triggers that a merge of " + function.tableName() + " fires",
              triggerNames,
              "add WHEN (NOT rowship.is_merging()) to each that sets a timestamp or has a side effect"));
    }
    return checks;
  }
}
