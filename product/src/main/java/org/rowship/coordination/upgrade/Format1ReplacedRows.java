package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** Publishes the rows that resolutions replaced while an office still had format 1. */
public final class Format1ReplacedRows {
  /** Format 2 accepted rows that are too large to replicate. They stay at this office. */
  private long oversizedCount;

  public void publishRows(Connection connection) throws SQLException {
    if (Sql.queryBoolean(
        connection,
        "SELECT (SELECT count(*) FROM rowship.format1_replaced_row) NOT IN (0, ?) AND rowship.get_outdated_offices(2) = '{}'",
        oversizedCount)) {
      oversizedCount =
          Sql.queryLong(
              connection,
              """
              WITH moved AS (DELETE FROM rowship.format1_replaced_row WHERE rowship.is_publishable(row_values) RETURNING *),
                published AS (INSERT INTO rowship.replaced_row TABLE moved ON CONFLICT DO NOTHING)
              SELECT count(*) - (SELECT count(*) FROM moved) FROM rowship.format1_replaced_row
              """);
    }
  }
}
