package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.storage.catalog.Table;

/**
 * Locks out the writers of the tables in which an in-place merge meets a collision. The merge can
 * evict an outdated row and insert its new version later, and a writer that waited for that row's
 * lock would find it deleted. Such a writer holds a lock on the table, so the merge then fails, and
 * its next attempt locks the table before it writes any row.
 */
final class CollisionLocks {
  private final Set<Integer> collidedTableIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> lockedTableIds = ConcurrentHashMap.newKeySet();

  /** Takes the locks that earlier attempts have needed. */
  void startAttempt(ApplyTransaction transaction) throws SQLException {
    lockedTableIds.clear();
    lockTables(transaction);
  }

  void recordCollisions(Collection<Integer> tableIds) {
    collidedTableIds.addAll(tableIds);
  }

  /** Must run outside a savepoint that can be rolled back. */
  void lockTables(ApplyTransaction transaction) throws SQLException {
    for (Table table : transaction.getCatalog().getUserTables()) {
      if (collidedTableIds.contains(table.id()) && lockedTableIds.add(table.id())) {
        Sql.execute(
            transaction.getConnection(), "LOCK TABLE " + table.name() + " IN EXCLUSIVE MODE");
      }
    }
  }
}
