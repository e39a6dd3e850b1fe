package org.rowship.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rowship.database.Sql;
import org.rowship.database.SqlStates;

/** Locks the tables of an installation without making an application a deadlock victim. */
final class TableLocks {
  /** For all tables together. It is below PostgreSQL's default deadlock_timeout. */
  private static final int ATTEMPT_TIMEOUT_MILLIS = 400;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private TableLocks() {}

  /** Retries until it has all locks. It must come first in the transaction, which it rolls back. */
  static void lockTables(Connection connection, List<TableConfig> tables) throws SQLException {
    List<String> names = new ArrayList<>();
    for (TableConfig table : tables) {
      names.add(TableInstaller.resolveName(connection, table.name()));
    }
    while (!names.isEmpty() && !tryLockTables(connection, names)) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  private static boolean tryLockTables(Connection connection, List<String> names)
      throws SQLException {
    try {
      Sql.execute(connection, "SET LOCAL statement_timeout = " + ATTEMPT_TIMEOUT_MILLIS);
      Sql.execute(connection, "LOCK TABLE " + String.join(", ", names));
      Sql.execute(connection, "SET LOCAL statement_timeout = 0");
      return true;
    } catch (SQLException e) {
      if (!SqlStates.isCancellation(e) && !SqlStates.isLockFailure(e)) {
        throw e;
      }
      connection.rollback();
      return false;
    }
  }
}
