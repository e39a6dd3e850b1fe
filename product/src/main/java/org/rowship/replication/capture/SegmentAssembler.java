package org.rowship.replication.capture;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.Constraints;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.SegmentStore;

/**
 * Packs committed transactions into segments, in bounded memory. Small transactions wait for the
 * log's next commit and share a segment. A transaction of more than one block becomes a chunked
 * payload.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
final class SegmentAssembler {
  private static final int MAX_QUEUED_SEGMENT_COUNT = 32;

  /** A larger block might never cross a slow link that keeps dropping, so it is sent in chunks. */
  private static final int MAX_MESSAGE_BYTES = ChunkedPayload.CHUNK_BYTES * 4 / 3;

  private final int officeId;
  private final LogWriter writer;
  private final SegmentStore store;
  private final ConnectionPool pool;
  private final Constraints constraints;
  private final BacklogGaps backlogGaps;
  private final Semaphore queueSlots = new Semaphore(MAX_QUEUED_SEGMENT_COUNT);

  /** The unencoded part of the transaction that is being read. */
  private final List<Change> transaction = new ArrayList<>();

  private long transactionBytes;
  private @Nullable LargeTransaction largeTransaction;

  /** Committed transactions of one origin. The log writer's thread also flushes them. */
  private final List<Change> committed = new ArrayList<>();

  private long committedBytes;

  /** Transactions that will be one segment: its full blocks, and then the unencoded rest. */
  private @Nullable LargeTransaction joinedBlocks;

  private final List<Change> joined = new ArrayList<>();
  private long joinedBytes;

  SegmentAssembler(
      int officeId,
      LogWriter writer,
      SegmentStore store,
      ConnectionPool pool,
      Constraints constraints,
      BacklogGaps backlogGaps) {
    this.store = store;
    this.pool = pool;
    this.backlogGaps = backlogGaps;
    this.constraints = constraints;
    this.officeId = officeId;
    this.writer = writer;
  }

  void addChange(Change change) throws InterruptedException {
    transaction.add(change);
    transactionBytes += change.getByteCount();
    if (transactionBytes > BlockCodec.TARGET_BYTES) {
      writeLargeBlock();
    }
  }

  void commitTransaction() throws SQLException, InterruptedException {
    LargeTransaction large = largeTransaction;
    if (large != null) {
      if (!transaction.isEmpty()) {
        writeLargeBlock();
      }
      largeTransaction = null;
      commitLargeTransaction(large);
    } else if (!transaction.isEmpty()) {
      sortSmallTransaction();
      commitChanges(transaction, transactionBytes, Change.containsMigration(transaction));
      transaction.clear();
      transactionBytes = 0;
    }
  }

  private void commitChanges(List<Change> changes, long byteCount, boolean startsSegment)
      throws InterruptedException {
    if (!canShareSegment(changes, byteCount, startsSegment)) {
      queueSlots.acquire();
      appendAfterCommitted(List.of()).thenRun(queueSlots::release);
    }
    addCommitted(changes, byteCount);
  }

  /**
   * Commits a transaction whose order among the other joined ones is unknown. They become visible
   * together, except for one that must {@linkplain Change#startsSegment start a segment}. They must
   * have one origin.
   */
  void joinTransaction() throws SQLException, InterruptedException {
    LargeTransaction large = largeTransaction;
    if (large != null) {
      if (!transaction.isEmpty()) {
        writeLargeBlock();
      }
      largeTransaction = null;
      Segment segment = finishSorted(large);
      if (startsSegment(requireNonNull(segment.chunkedPayload()))) {
        appendJoined();
      }
      ChunkReader.forEachBlock(store, segment, this::addJoined);
      deletePayload(requireNonNull(segment.chunkedPayload()));
    } else if (!transaction.isEmpty()) {
      sortSmallTransaction();
      if (Change.startsSegment(transaction)) {
        appendJoined();
      }
      addJoined(transaction);
      transaction.clear();
      transactionBytes = 0;
    }
  }

  private boolean startsSegment(ChunkedPayload payload) throws SQLException {
    for (ChunkReader reader = new ChunkReader(store, payload); reader.hasNextBlock(); ) {
      if (Change.startsSegment(reader.readBlock())) {
        return true;
      }
    }
    return false;
  }

  boolean hasJoined() {
    return joinedBlocks != null || !joined.isEmpty();
  }

  /** Commits the joined transactions as one, if there are any. */
  void appendJoined() throws SQLException, InterruptedException {
    LargeTransaction blocks = joinedBlocks;
    if (blocks != null) {
      blocks.writeBlock(joined);
      appendLargeSegment(blocks, blocks.finish());
    } else if (!joined.isEmpty()) {
      commitChanges(joined, joinedBytes, Change.startsSegment(joined));
    }
    joinedBlocks = null;
    joined.clear();
    joinedBytes = 0;
  }

  private void addJoined(List<Change> changes) throws InterruptedException {
    long byteCount = Change.sumByteCounts(changes);
    if (!joined.isEmpty() && byteCount > 0 && joinedBytes + byteCount > BlockCodec.TARGET_BYTES) {
      if (joinedBlocks == null) {
        joinedBlocks = createLargeTransaction();
      }
      joinedBlocks.writeBlock(joined);
      joined.clear();
      joinedBytes = 0;
    }
    joined.addAll(changes);
    joinedBytes += byteCount;
  }

  void commitLargeTransaction(LargeTransaction large) throws SQLException, InterruptedException {
    appendLargeSegment(large, finishSorted(large));
  }

  private Segment finishSorted(LargeTransaction large) throws SQLException, InterruptedException {
    return large.isUnsorted() ? sortLargeTransaction(large.finish()) : large.finish();
  }

  private void appendLargeSegment(LargeTransaction large, Segment segment) {
    boolean isConstrained = large.getTableIds().stream().anyMatch(constraints::isConstrained);
    appendAfterCommitted(List.of(segment.withDependencyVector(getDependencyVector(isConstrained))));
  }

  void deletePayload(ChunkedPayload payload) throws SQLException {
    pool.run(
        connection ->
            Sql.update(connection, "DELETE FROM rowship.part WHERE parcel_id = ?", payload.id()));
  }

  LargeTransaction createLargeTransaction() {
    return new LargeTransaction(new ChunkWriter(writer, officeId), backlogGaps);
  }

  /** Completes once each committed transaction, and then {@code segments}, are in the log. */
  synchronized CompletableFuture<Void> appendAfterCommitted(List<Segment> segments) {
    flush();
    return writer.append(officeId, List.of(), segments);
  }

  synchronized void flush() {
    if (!committed.isEmpty()) {
      Segment segment =
          Segment.ofChanges(
                  committed.get(0).id().origin(), backlogGaps.collectCounters(committed), committed)
              .withDependencyVector(getDependencyVector(isConstrained(committed)));
      if (segment.block().length > MAX_MESSAGE_BYTES) {
        segment =
            segment.withChunkedPayload(ChunkWriter.queuePayload(writer, officeId, segment.block()));
      }
      writer.append(officeId, List.of(), List.of(segment));
      committed.clear();
      committedBytes = 0;
    }
  }

  private void sortSmallTransaction() throws InterruptedException {
    OrderCheck check = new OrderCheck();
    check.addRows(transaction);
    if (check.isUnsorted()) {
      try (TransactionOrder order =
          new TransactionOrder(
              VersionVector.of(
                  transaction.get(0).id().origin(), Segment.collectCounters(transaction)))) {
        order.addRows(transaction);
        transaction.clear();
        order.emitBlocks(transaction::addAll);
      }
    }
  }

  private Segment sortLargeTransaction(Segment unsorted) throws SQLException, InterruptedException {
    try (TransactionOrder order = new TransactionOrder(unsorted.getVersionVector())) {
      ChunkReader reader = new ChunkReader(store, requireNonNull(unsorted.chunkedPayload()));
      while (reader.hasNextBlock()) {
        order.addRows(reader.readBlock());
      }
      deletePayload(requireNonNull(unsorted.chunkedPayload()));
      LargeTransaction sorted = createLargeTransaction();
      order.emitBlocks(sorted::writeBlock);
      return sorted.finish();
    }
  }

  private boolean isConstrained(List<Change> changes) {
    return changes.stream().anyMatch(change -> constraints.isConstrained(change.key().tableId()));
  }

  private DependencyVector getDependencyVector(boolean isConstrained) {
    return isConstrained ? constraints.getDependencyVector() : DependencyVector.EMPTY;
  }

  private synchronized boolean canShareSegment(
      List<Change> changes, long byteCount, boolean startsSegment) {
    return committed.isEmpty()
        || (committed.get(0).id().origin() == changes.get(0).id().origin()
            && committedBytes + byteCount <= BlockCodec.TARGET_BYTES
            && !startsSegment);
  }

  private synchronized void addCommitted(List<Change> changes, long byteCount) {
    if (committed.isEmpty()) {
      // An empty request starts a commit, before which the writer calls flush().
      writer.append(officeId, List.of(), List.of());
    }
    committed.addAll(changes);
    committedBytes += byteCount;
  }

  private void writeLargeBlock() throws InterruptedException {
    if (largeTransaction == null) {
      largeTransaction = createLargeTransaction();
    }
    largeTransaction.writeBlock(transaction);
    transaction.clear();
    transactionBytes = 0;
  }
}
