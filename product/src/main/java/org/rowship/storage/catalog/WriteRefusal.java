package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/** Makes a table that is being removed read-only for applications, or all replicated tables. */
public final class WriteRefusal {
  private WriteRefusal() {}

  /** Waits for the open writers of the table, and blocks others until the transaction ends. */
  public static void setEnabled(Connection connection, String tableName, boolean isEnabled)
      throws SQLException {
    String statement =
        isEnabled
            ? "CREATE OR REPLACE TRIGGER \"!rowship_removal\" BEFORE INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION rowship.refuse_write_before_removal()"
            : "DROP TRIGGER IF EXISTS \"!rowship_removal\" ON %s";
    Sql.execute(connection, statement.formatted(tableName));
  }

  /** Makes the capture triggers refuse each write. Does nothing in a database of format 4. */
  public static void setEnabledForDatabase(Connection connection, boolean isEnabled)
      throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT to_regproc('rowship.is_former_database') IS NOT NULL")
        && Sql.queryBoolean(connection, "SELECT rowship.is_former_database()") != isEnabled) {
      Sql.execute(
          connection,
          "CREATE OR REPLACE FUNCTION rowship.is_former_database() RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT %s'"
              .formatted(isEnabled));
    }
  }

  /** Returns the qualified names of the tables that are being removed. */
  public static List<String> readTableNames(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT relation::text FROM rowship.replicated_table JOIN pg_trigger ON tgrelid = relation AND tgname = '!rowship_removal' ORDER BY 1");
  }
}
