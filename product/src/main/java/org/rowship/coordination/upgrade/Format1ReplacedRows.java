package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * Publishes the replaced rows that an earlier release withheld while an office had format 1, and
 * those that the upgrade has found. Nothing else adds such rows, so one pass is sufficient.
 */
public final class Format1ReplacedRows {
  private boolean isPublished;

  /** Format 2 accepted rows that are too large to replicate. They stay at this office. */
  public void publishRows(Connection connection) throws SQLException {
    if (!isPublished
        && Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.format1_replaced_row)")) {
      Sql.execute(
          connection,
          """
          WITH moved AS (DELETE FROM rowship.format1_replaced_row WHERE rowship.is_publishable(row_values) RETURNING *)
          INSERT INTO rowship.replaced_row TABLE moved ON CONFLICT DO NOTHING
          """);
    }
    isPublished = true;
  }
}
