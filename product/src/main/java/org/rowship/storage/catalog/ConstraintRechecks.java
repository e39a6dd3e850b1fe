package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTemplate;

/**
 * Makes PostgreSQL run constraint checks that the replica role suppresses. Only its own check of a
 * deferrable index sees the duplicate of a transaction that is still open.
 */
public final class ConstraintRechecks {
  private static final String SETTING = "rowship.checks_deferrable_indexes";

  private ConstraintRechecks() {}

  /**
   * Has the deferrable unique and exclusion constraints checked for the transaction's later writes.
   * A check waits for a transaction that has written a duplicate, and fails if that commits.
   */
  public static void enableForTransaction(Connection connection) throws SQLException {
    Sql.execute(connection, "SET LOCAL " + SETTING + " = on");
  }

  /** Returns the statements that create the triggers around PostgreSQL's own. */
  static String formatTriggers(Connection connection, Table table) throws SQLException {
    // Row triggers on inserts cost time, so only the tables that need them get them.
    boolean hasDeferrableIndex =
        Sql.queryBoolean(
            connection,
            "SELECT EXISTS (SELECT FROM rowship.get_table_tree(?::regclass) member JOIN pg_index ON indrelid = member WHERE NOT indimmediate)",
            table.name());
    return formatPair(table, "RI_ConstraintTrigger_c", false)
        + formatPair(table, "Unique_ConstraintTrigger", hasDeferrableIndex);
  }

  private static String formatPair(Table table, String prefix, boolean includesApply) {
    return SqlTemplate.render(
        "capture/restamp_triggers.sql",
        Map.of(
            "table",
            table.name(),
            "table_id",
            table.id(),
            "prefix",
            prefix,
            "events",
            includesApply ? "INSERT OR UPDATE" : "UPDATE OF _token_epoch",
            "apply_condition",
            includesApply ? " OR current_setting('" + SETTING + "', true) = 'on'" : ""));
  }
}
