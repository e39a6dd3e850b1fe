package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * An INSERT without {@code ON CONFLICT}, which saves an index probe and a WAL record for each row.
 */
final class OptimisticInsert {
  private OptimisticInsert() {}

  /**
   * Runs {@code insert} in a savepoint. It has no effect and returns false if a key is not free.
   */
  static boolean tryInsert(Connection connection, String insert, ChangeRelation relation)
      throws SQLException {
    try {
      Sql.update(
          connection, "SAVEPOINT append; " + insert + "; RELEASE append", relation.getParameters());
      return true;
    } catch (SQLException e) {
      if (!SqlStates.isUniqueViolation(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO append; RELEASE append");
      return false;
    }
  }
}
