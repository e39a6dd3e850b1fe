package org.rowship.app.setup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.TableInstaller;

/** Locks the tables of an installation in short attempts, so that it yields in a deadlock. */
final class TableLocks {
  /** For all tables together. It is below PostgreSQL's default deadlock_timeout. */
  private static final int ATTEMPT_TIMEOUT_MILLIS = 400;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final int MAX_ATTEMPT_COUNT = 100;

  /**
   * Locks the other relations whose owner owner_role.sql changes. LOCK TABLE would refuse a
   * materialized view, and lock all that a view reads. Views go first, as in a query.
   */
  private static final String OWNER_LOCKS =
      """
      WITH t AS (SELECT relnamespace, relowner FROM pg_class WHERE oid = ANY (?::text[]::regclass[])),
        superuser AS (SELECT oid FROM pg_roles WHERE rolsuper)
      SELECT format('ALTER TABLE %s OWNER TO %s', oid::regclass, relowner::regrole) FROM pg_class
      WHERE relnamespace IN (SELECT relnamespace FROM t) AND relowner IN (TABLE superuser) AND relkind IN ('r', 'p', 'v', 'm')
        AND EXISTS (SELECT FROM t WHERE relowner IN (TABLE superuser)) ORDER BY relkind <> 'v', oid
      """;

  private TableLocks() {}

  /** Retries for about a minute. It must come first in the transaction, which it rolls back. */
  static void lockTables(Connection connection, List<TableConfig> tables) throws SQLException {
    List<String> names = TableInstaller.resolveNames(connection, tables);
    for (int attempt = 1; !names.isEmpty() && !tryLockTables(connection, names); attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new SQLException(
            "%s could not be locked in %s attempts of %s ms; repeat the command when no long transaction uses them"
                .formatted(String.join(", ", names), attempt, ATTEMPT_TIMEOUT_MILLIS));
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  private static boolean tryLockTables(Connection connection, List<String> names)
      throws SQLException {
    List<String> statements =
        new ArrayList<>(
            Sql.queryStrings(connection, OWNER_LOCKS, (Object) names.toArray(String[]::new)));
    statements.add("LOCK TABLE " + String.join(", ", names));
    try {
      // PostgreSQL cancels a blocking autovacuum only at the waiter's deadlock check.
      Sql.execute(connection, "SET LOCAL deadlock_timeout = 1");
      Sql.execute(connection, "SET LOCAL statement_timeout = " + ATTEMPT_TIMEOUT_MILLIS);
      Sql.execute(
          connection, "DO " + Sql.quoteLiteral("BEGIN " + String.join("; ", statements) + "; END"));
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
