package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.ScopeChecks;

/**
 * Refuses a migration that adds an obstacle to a replicated table. The tables are known only after
 * it has run, so it runs again if they have any obstacle, to compare that with the earlier ones.
 */
final class MigrationObstacles {
  /** A function or a sequence can give an obstacle to a table that the migration has not locked. */
  private static final String HAS_CHANGED_SHARED_OBJECT =
      """
      SELECT EXISTS (SELECT FROM pg_proc WHERE rowship.is_own_xmin(xmin) AND pronamespace::regnamespace::text !~ '^rowship(_shadow)?$')
        OR EXISTS (SELECT FROM pg_locks JOIN pg_sequence ON seqrelid = relation
          WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowExclusiveLock'))
      """;

  private boolean isRepeated;

  /** Null stands for all tables. */
  private @Nullable List<Integer> tableIds;

  private @Nullable List<String> earlierObstacles;

  /** Must precede a change that commits before the migration's transaction. */
  void recordAllObstacles(Connection connection) throws SQLException {
    earlierObstacles = findObstacles(connection);
  }

  /** Must precede the change in each attempt. */
  void beginAttempt(Connection connection) throws SQLException {
    if (isRepeated) {
      earlierObstacles = findObstacles(connection);
    }
  }

  /** Returns false if the caller must roll the attempt back and repeat it. */
  boolean checkChange(Connection connection, SchemaChange change) throws SQLException {
    if (earlierObstacles == null) {
      boolean concernsAllTables =
          !change.addedTables().isEmpty()
              || Sql.queryBoolean(connection, HAS_CHANGED_SHARED_OBJECT);
      tableIds = concernsAllTables ? null : AlteredTables.findAlteredIds(connection);
      isRepeated = !findObstacles(connection).isEmpty();
      return !isRepeated;
    }
    List<String> obstacles = findObstacles(connection);
    // Counts are compared, because a rename changes the message of an earlier obstacle.
    if (obstacles.size() > earlierObstacles.size()) {
      obstacles.removeAll(earlierObstacles);
      throw new IllegalArgumentException(String.join("\n", obstacles));
    }
    return true;
  }

  private List<String> findObstacles(Connection connection) throws SQLException {
    List<String> obstacles =
        new ArrayList<>(IncompatibilityFinder.findMigrationObstacles(connection, tableIds));
    obstacles.addAll(ScopeChecks.describeObstacles(connection));
    return obstacles;
  }
}
