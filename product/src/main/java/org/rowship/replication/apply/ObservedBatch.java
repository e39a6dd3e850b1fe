package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.CommitLock;
import org.rowship.storage.store.QueuedUpdates;

/**
 * Applies a batch in which a replica trigger observes some changes. A backlog's batch writes ahead
 * with {@link QueuedUpdates}, which assume that their rows have no conflict. If one has, the batch
 * returns to a savepoint, and is written again after its predecessors.
 */
final class ObservedBatch implements ApplyPipeline.EarlyWriter {
  /** A queued update takes about twice as long as one in a loop. */
  private static final double MAX_REPEATED_SHARE = 0.5;

  private final ApplyTransaction transaction;
  private final List<RowEdit> edits;
  private final List<Change> observed;

  /** A trigger can read the other tables, so it must not fire before their edits are written. */
  private final Set<RowKey> unwrittenKeys = new HashSet<>();

  private ObservedWriter writer;
  private boolean hasSavepoint;
  private @Nullable Boolean isQueueAllowed;
  private boolean isRolledBack;

  ObservedBatch(ApplyTransaction transaction, List<RowEdit> edits, List<Change> observed) {
    this.transaction = transaction;
    this.edits = edits;
    this.observed = observed;
    writer = new ObservedWriter(transaction, observed);
    for (RowEdit edit : edits) {
      if (!transaction.getCatalog().observesEachChange(edit.getKey().tableId())) {
        unwrittenKeys.add(edit.getKey());
      }
    }
  }

  void apply(ApplyPipeline.RowOrder order) throws SQLException, InterruptedException {
    int repeatedCount = observed.size() - (edits.size() - unwrittenKeys.size());
    hasSavepoint =
        order.isPipelined()
            && repeatedCount <= MAX_REPEATED_SHARE * observed.size()
            && transaction.tryReserveSavepoint();
    if (hasSavepoint) {
      // A row that is locked before a savepoint and written after it would need a multixact.
      Sql.execute(transaction.getConnection(), "SAVEPOINT write_ahead");
    }
    order.releaseEdits(edits, this::writeEdits, this);
    if (isRolledBack) {
      writer = new ObservedWriter(transaction, observed);
      ApplyPipeline.writeEdits(transaction, edits, writer);
    }
    transaction.beginSequence(observed);
    writer.writeRemaining();
  }

  @Override
  public boolean canQueue(RowEdit edit) throws SQLException {
    return hasSavepoint && writer.canQueue(edit) && checkQueueAllowed();
  }

  @Override
  public void writeAhead(CommitLock lock, List<RowEdit> sharedEdits) throws SQLException {
    if (!unwrittenKeys.isEmpty()) {
      return;
    }
    boolean hasRepeatedKey = edits.stream().anyMatch(edit -> edit.getChanges().size() > 1);
    boolean queuesUpdates =
        hasSavepoint && (hasRepeatedKey || !sharedEdits.isEmpty()) && checkQueueAllowed();
    try {
      writer.writeAhead(lock, queuesUpdates, sharedEdits);
    } catch (SQLException e) {
      if (!queuesUpdates || !QueuedUpdates.isBaseMismatch(e)) {
        throw e;
      }
      Sql.execute(transaction.getConnection(), "ROLLBACK TO write_ahead");
      isRolledBack = true;
    }
  }

  private void writeEdits(List<RowEdit> released) throws SQLException {
    if (!isRolledBack) {
      ApplyPipeline.writeEdits(transaction, released, writer);
      released.forEach(edit -> unwrittenKeys.remove(edit.getKey()));
    }
  }

  private boolean checkQueueAllowed() throws SQLException {
    if (isQueueAllowed == null) {
      isQueueAllowed = QueuedUpdates.isAllowed(transaction.getConnection());
    }
    return isQueueAllowed;
  }
}
