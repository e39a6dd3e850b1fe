package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** The overload of {@code setval} in {@code superuser/35_sequence_reset.sql}. */
public final class SetvalOverload {
  private SetvalOverload() {}

  /** Creates it again after the restore of a dump or {@code pg_upgrade}. */
  public static void restoreOverload(Connection connection) throws SQLException {
    if (Sql.queryBoolean(
        connection,
        """
        SELECT to_regprocedure('pg_catalog.setval(text, bigint, boolean)') IS NULL
          AND has_function_privilege(to_regprocedure('rowship.create_setval_overload()'), 'EXECUTE') IS TRUE
        """)) {
      Sql.call(connection, "SELECT rowship.create_setval_overload()");
    }
  }
}
