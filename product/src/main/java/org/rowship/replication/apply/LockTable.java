package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;

/**
 * The size of PostgreSQL's shared lock table. It has room for two holders of each lock, and apply
 * leaves one to the applications.
 */
record LockTable(int locksPerTransaction, int sessionCount) {
  static LockTable read(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        """
        SELECT current_setting('max_locks_per_transaction')::int,
          current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int
        """,
        row -> new LockTable(row.getInt(1), row.getInt(2)));
  }

  /** Returns the share that the tables of {@code changes} can take, or 0 if each session has it. */
  double computeShare(Catalog catalog, List<Change> changes) {
    Set<Integer> tableIds = new HashSet<>();
    int previousId = 0;
    long lockCount = 0;

    for (Change change : changes) {
      int tableId = change.key().tableId();
      if (tableId != previousId && tableIds.add(tableId)) {
        Table table = catalog.findTable(tableId);
        lockCount += table == null ? 0 : table.writeTraits().relationCount();
      }
      previousId = tableId;
    }
    return lockCount <= locksPerTransaction
        ? 0
        : (double) lockCount / locksPerTransaction / sessionCount;
  }
}
