package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.constraint.Constraints;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.SegmentLog;

/**
 * Moves committed outbox rows to the log, in commit order. The slot advances only at a marker, once
 * everything before it is durable; what the slot repeats after a crash is skipped by version
 * vector.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
public final class SegmentWriter {
  private static final byte INSERT = 'I';
  private static final byte COMMIT = 'C';
  private static final byte STREAM_START = 'S';
  private static final byte STREAM_STOP = 'E';
  private static final byte STREAM_COMMIT = 'c';
  private static final byte STREAM_ABORT = 'A';

  /** PostgreSQL's invalid transaction ID. */
  private static final int NOT_STREAMED = 0;

  private final SegmentLog log;
  private final LogFlusher flusher;
  private final BacklogGaps backlogGaps = new BacklogGaps();
  private final SegmentAssembler assembler;
  private final Map<Long, CompletableFuture<Void>> markers = new ConcurrentHashMap<>();

  public SegmentWriter(
      int officeId, SegmentLog log, LogWriter writer, LogFlusher flusher, Constraints constraints) {
    this.flusher = flusher;
    this.log = log;
    assembler = new SegmentAssembler(officeId, writer, log.getStore(), constraints, backlogGaps);
    writer.setBeforeCommit(assembler::flush);
  }

  /** Replaces the slot if it was lost, and starts capturing in a new thread. */
  public void start(Database database, Connection connection, TaskGroup tasks) throws Exception {
    Connection replication = database.connectForReplication(tasks);
    boolean isFragmented = backlogGaps.readUnusedCounters(connection, log.getLogged());
    if (!ReplicationSlot.isIntact(connection)) {
      new OutboxRecovery(log.getLogged(), assembler).replaceSlot(connection, replication);
    }
    OutboxStream stream = new OutboxStream(replication, ReplicationSlot.getName(connection));
    StreamedTransactions streamed =
        new StreamedTransactions(database, tasks, log.getStore(), assembler);
    VersionVector capturedBefore = log.getLogged();
    tasks.start("sealer", () -> captureStream(stream, streamed, capturedBefore));
    if (isFragmented) {
      // Until then, each reader of the visible version vector would hold all of the backlog's gaps.
      writeMarker(connection).get();
      backlogGaps.clear();
    }
  }

  /**
   * Commits a marker on {@code connection}. The result completes once each transaction that
   * committed before it is in the log.
   */
  public CompletableFuture<Void> writeMarker(Connection connection) throws SQLException {
    long number = ThreadLocalRandom.current().nextLong();
    CompletableFuture<Void> captured = new CompletableFuture<>();
    markers.put(number, captured);
    Sql.update(
        connection,
        "INSERT INTO rowship.outbox_0 VALUES (0, ?, 0, now(), 0, 0, "
            + OutboxRow.MARKER_TABLE_ID
            + ", 0, 0, 0, '', NULL)",
        number);
    return captured;
  }

  private void captureStream(
      OutboxStream stream, StreamedTransactions streamed, VersionVector capturedBefore)
      throws SQLException, InterruptedException {
    // A marker's transaction has no subtransactions, but it can be streamed like any other.
    Map<Integer, CompletableFuture<Void>> decodedMarkers = new HashMap<>();
    int streamedId = NOT_STREAMED;
    while (true) {
      ByteBuffer message = stream.read();
      switch (message.get()) {
        case INSERT -> {
          int writerId = streamedId == NOT_STREAMED ? NOT_STREAMED : message.getInt();
          Change change = OutboxRow.decodeInsert(message);
          if (change.key().tableId() == OutboxRow.MARKER_TABLE_ID) {
            decodedMarkers.put(streamedId, markers.remove(change.id().counter()));
          } else if (capturedBefore.contains(change.id())) {
            continue;
          } else if (streamedId == NOT_STREAMED) {
            assembler.addChange(change);
          } else {
            streamed.addChange(streamedId, writerId, change);
          }
        }
        case COMMIT -> {
          assembler.commitTransaction();
          confirmMarker(stream, decodedMarkers.remove(NOT_STREAMED), message);
        }
        case STREAM_START -> streamedId = message.getInt();
        case STREAM_STOP -> {
          streamed.suspendTransaction(streamedId);
          streamedId = NOT_STREAMED;
        }
        case STREAM_COMMIT -> {
          int transactionId = message.getInt();
          streamed.commitTransaction(transactionId);
          confirmMarker(stream, decodedMarkers.remove(transactionId), message);
        }
        // The transaction's ID is followed by the aborted one, which is equal or a subtransaction.
        case STREAM_ABORT ->
            streamed.abortTransaction(message.getInt(message.position() + Integer.BYTES));
        default -> {}
      }
    }
  }

  /** {@code commit} is positioned at its flags, which the commit's LSN and then its end follow. */
  private void confirmMarker(
      OutboxStream stream, @Nullable CompletableFuture<Void> marker, ByteBuffer commit) {
    if (marker == null) {
      return;
    }
    LogSequenceNumber end =
        LogSequenceNumber.valueOf(commit.getLong(commit.position() + 1 + Long.BYTES));
    assembler
        .appendAfterCommitted(List.of())
        .thenRun(
            () -> {
              flusher.runAfterFlush(() -> stream.confirm(end));
              marker.complete(null);
            });
  }
}
