package org.rowship.core.expiry;

import java.util.List;
import org.rowship.core.change.RowKey;

/**
 * All keys of one table that have expired. No office keeps a row, a tombstone or a token for them,
 * or applies a change of them. A key never leaves this set, so that needs no agreement on the order
 * of an expiry and a change.
 *
 * @param migrationVersion the last expiry that it includes
 * @param partitions for each expired partition, its bound and those of its ancestors
 */
public record ExpiredKeys(int migrationVersion, List<List<PartitionBound>> partitions) {

  /** {@code key} must be one of that table. */
  public boolean containsKey(RowKey key) {
    if (key.isComplete()) {
      for (List<PartitionBound> bounds : partitions) {
        if (isWithinBounds(key, bounds)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the later set of one table, which includes the other. */
  public ExpiredKeys union(ExpiredKeys other) {
    return migrationVersion > other.migrationVersion ? this : other;
  }

  private static boolean isWithinBounds(RowKey key, List<PartitionBound> bounds) {
    for (PartitionBound bound : bounds) {
      if (!bound.containsKey(key.image())) {
        return false;
      }
    }
    return true;
  }
}
