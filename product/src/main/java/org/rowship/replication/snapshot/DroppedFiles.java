package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.rowship.replication.exchange.DiskSpace;
import org.rowship.replication.exchange.TableExchange;

/**
 * Keeps the attempts of one merge from using the space of dropped files that a crash recovery would
 * create again; see {@link DiskSpace#reclaimDroppedFiles}.
 */
final class DroppedFiles {
  private final LongSupplier mergeBytes;

  /** An earlier merge, agent or migration may have dropped some. */
  private boolean needsCheckpoint = true;

  DroppedFiles(LongSupplier mergeBytes) {
    this.mergeBytes = mergeBytes;
  }

  /** Must follow the drop of earlier shadows, and precede the attempt's writes. */
  void reclaimSpace(Connection connection) throws SQLException {
    if (needsCheckpoint) {
      DiskSpace.reclaimDroppedFiles(connection, mergeBytes.getAsLong());
      needsCheckpoint = false;
    }
  }

  /**
   * Wraps the batches of an attempt that writes shadows. One that fails in its first batch has
   * written nearly nothing, and can be repeated each second.
   */
  TableExchange.BatchSource trackWrites(TableExchange.BatchSource batches) {
    AtomicBoolean hasReadBatch = new AtomicBoolean();
    return () -> {
      needsCheckpoint |= hasReadBatch.getAndSet(true);
      return batches.readBatch();
    };
  }
}
