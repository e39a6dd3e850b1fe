package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/** The columns that Rowship adds to a replicated table. */
public final class StampColumns {
  public static final List<String> NAMES =
      List.of(
          "_counter",
          "_origin",
          "_origin_counter",
          "_version",
          "_edited_at",
          "_token_epoch",
          "_token_holder",
          "_source");

  /** The default of {@code _counter} in an insert, before the trigger stamps the row. */
  public static final long UNSET_COUNTER = -Long.MAX_VALUE;

  private static final int MAX_UNCHECKED_ROW_BYTES = 7800;

  private StampColumns() {}

  /**
   * Adds the columns without rewriting the table. The existing rows get the change ID {@code seed}.
   * The columns allow nulls, because a staging table that is made with LIKE copies no defaults.
   *
   * @param tokenHolder the first holder of the existing rows, or 0 if they are not protected
   */
  static void addColumns(Connection connection, String tableName, ChangeId seed, int tokenHolder)
      throws SQLException {
    Sql.execute(
        connection,
        """
        ALTER TABLE %1$s
          ADD IF NOT EXISTS _counter bigint DEFAULT %3$s, ADD IF NOT EXISTS _origin bigint DEFAULT %2$s,
          ADD IF NOT EXISTS _origin_counter bigint DEFAULT %3$s, ADD IF NOT EXISTS _version bigint DEFAULT 1,
          ADD IF NOT EXISTS _edited_at timestamptz DEFAULT now(), ADD IF NOT EXISTS _token_epoch int DEFAULT 0,
          ADD IF NOT EXISTS _token_holder smallint DEFAULT %4$s, ADD IF NOT EXISTS _source smallint DEFAULT %5$s;
        ALTER TABLE %1$s ALTER _counter SET DEFAULT %6$s
        """
            .formatted(
                tableName,
                seed.origin(),
                seed.counter(),
                tokenHolder,
                seed.getOfficeId(),
                UNSET_COUNTER));
    InternalWrite.setTriggerConditions(connection, tableName, true);
  }

  /** Returns whether a row's values can fill a heap page after TOAST has moved them. */
  static boolean canFillPage(Connection connection, String tableName) throws SQLException {
    return Sql.queryBoolean(
        connection,
        """
        SELECT sum(CASE WHEN attlen > 0 THEN attlen + 8 WHEN attstorage = 'p' THEN 8192 ELSE 32 END) > ?
        FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0
        """,
        MAX_UNCHECKED_ROW_BYTES,
        tableName);
  }

  /** Refuses a table with a row that no longer fits a heap page once its stamp is stored. */
  static void checkRoom(Connection connection, String tableName) throws SQLException {
    if (!canFillPage(connection, tableName)) {
      return;
    }
    try {
      ApplicationSettings.executeScript(
          connection,
          """
          SAVEPOINT stamp_room; SET LOCAL session_replication_role = replica; SET LOCAL rowship.internal_write = stamp;
          UPDATE %s t SET _version = _version WHERE pg_column_size(t.*) > %s;
          ROLLBACK TO stamp_room; RELEASE stamp_room
          """
              .formatted(tableName, MAX_UNCHECKED_ROW_BYTES));
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, SqlStates.PROGRAM_LIMIT_EXCEEDED)) {
        throw e;
      }
      throw new IllegalArgumentException(
          "a row of %s has no room for the 48 bytes of the stamp columns in its page; move some columns to another table"
              .formatted(tableName),
          e);
    }
  }
}
