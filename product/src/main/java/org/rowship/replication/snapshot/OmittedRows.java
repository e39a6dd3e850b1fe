package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.SlowPath;
import org.rowship.storage.store.ConflictStore;

/** Removes the missing bases for which no change will arrive. */
public final class OmittedRows {
  private static final int PAGE_SIZE = 1000;

  private OmittedRows() {}

  /**
   * Merges the rows that a snapshot did not contain. Only these still have a missing base in {@code
   * covered} after its rows are merged.
   *
   * @param subscription the sender's
   */
  public static void mergeRows(
      ApplyTransaction transaction, VersionVector covered, Subscription subscription)
      throws SQLException {
    Map<RowKey, Change> page = new HashMap<>();
    SlowPath.Merger merger = (key, heads, isKnown) -> heads.mergeOmittedSnapshot(covered::contains);
    Sql.forEachRow(
        transaction.getConnection(),
        "SELECT table_id, key, origin, counter FROM rowship.missing_base",
        row -> {
          ChangeId id = new ChangeId(row.getLong(3), row.getLong(4));
          RowKey key = new RowKey(row.getInt(1), row.getBytes(2));
          // A partial sender knows nothing of the keys that it does not hold.
          if (covered.contains(id)
              && subscription.holdsKey(
                  key, transaction.getCatalog().getTable(key.tableId()).scope())) {
            page.put(
                key,
                ConflictStore.createMissingBase(
                    key,
                    transaction.getCatalog().getTable(key.tableId()).schemaVersion().id(),
                    id,
                    0));
          }
          if (page.size() == PAGE_SIZE) {
            SlowPath.mergeRows(transaction, List.copyOf(page.values()), merger);
            page.clear();
          }
        });
    SlowPath.mergeRows(transaction, List.copyOf(page.values()), merger);
  }
}
