package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** Publishes the rows that resolutions replaced while an office still had format 1. */
public final class Format1ReplacedRows {
  private Format1ReplacedRows() {}

  public static void publishRows(Connection connection) throws SQLException {
    if (Sql.queryBoolean(
        connection,
        "SELECT EXISTS (TABLE rowship.format1_replaced_row) AND rowship.get_outdated_offices(2) = '{}'")) {
      Sql.update(
          connection,
          "WITH moved AS (DELETE FROM rowship.format1_replaced_row RETURNING *) INSERT INTO rowship.replaced_row TABLE moved ON CONFLICT DO NOTHING");
    }
  }
}
