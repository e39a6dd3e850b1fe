package org.rowship.replication.capture;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.storage.log.SegmentStore;

/**
 * The open transactions that have streamed outbox rows, by transaction ID. After a restart, the WAL
 * sender streams them again from their start, and their old chunks are deleted as abandoned.
 */
final class StreamedTransactions {
  private final ConnectionPool pool;
  private final SegmentStore store;
  private final SegmentAssembler assembler;
  private final Map<Integer, StreamedTransaction> transactions = new HashMap<>();

  StreamedTransactions(ConnectionPool pool, SegmentStore store, SegmentAssembler assembler) {
    this.pool = pool;
    this.store = store;
    this.assembler = assembler;
  }

  /** Adds a row that {@code writerId}, which is the transaction or a subtransaction, wrote. */
  void addChange(int transactionId, int writerId, Change change) throws InterruptedException {
    transactions
        .computeIfAbsent(
            transactionId, id -> new StreamedTransaction(id, assembler.createLargeTransaction()))
        .addChange(writerId, change);
  }

  /** Ends a series of {@link #addChange} calls, and must precede a commit or an abort. */
  void suspendTransaction(int transactionId) throws InterruptedException {
    StreamedTransaction transaction = transactions.get(transactionId);
    if (transaction != null) {
      transaction.suspend();
    }
  }

  void commitTransaction(int transactionId) throws SQLException, InterruptedException {
    StreamedTransaction transaction = transactions.remove(transactionId);
    if (transaction == null) {
      return;
    }
    if (transaction.hasSubtransactions()) {
      try (ConnectionPool.Lease lease = pool.borrow()) {
        transaction.recaptureCommittedRows(lease.getConnection(), store, assembler);
      }
      assembler.deletePayload(transaction.finishPayload());
    } else {
      assembler.commitLargeTransaction(transaction.getLargeTransaction());
    }
  }

  /** Has no effect for the ID of a subtransaction. */
  void abortTransaction(int transactionId) throws SQLException, InterruptedException {
    StreamedTransaction transaction = transactions.remove(transactionId);
    if (transaction != null) {
      assembler.deletePayload(transaction.finishPayload());
    }
  }
}
