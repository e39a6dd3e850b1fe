package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.constraint.Constraints;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.SegmentLog;

/**
 * Moves committed outbox rows to the log, in commit order. The slot advances only at a marker, once
 * everything before it is durable; what the slot repeats after a crash is skipped by version
 * vector.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
public final class SegmentWriter {
  private static final Duration SLOT_RELEASE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration SLOT_RELEASE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SLOT_INTERVAL = Duration.ofSeconds(1);

  private static final byte BEGIN = 'B';
  private static final byte RELATION = 'R';
  private static final byte INSERT = 'I';
  private static final byte COMMIT = 'C';
  private static final byte STREAM_START = 'S';
  private static final byte STREAM_STOP = 'E';
  private static final byte STREAM_COMMIT = 'c';
  private static final byte STREAM_ABORT = 'A';

  /** PostgreSQL's invalid transaction ID. */
  private static final int NOT_STREAMED = 0;

  private final SegmentLog log;
  private final LogWriter writer;
  private final ConnectionPool pool;
  private final UnloggedChanges unlogged;
  private final BacklogGaps backlogGaps = new BacklogGaps();
  private final SegmentAssembler assembler;
  private final Map<Long, CompletableFuture<Void>> markers = new ConcurrentHashMap<>();

  public SegmentWriter(
      int officeId,
      SegmentLog log,
      LogWriter writer,
      ConnectionPool pool,
      UnloggedChanges unlogged,
      Constraints constraints) {
    this.writer = writer;
    this.unlogged = unlogged;
    this.log = log;
    this.pool = pool;
    assembler =
        new SegmentAssembler(officeId, writer, log.getStore(), pool, constraints, backlogGaps);
    writer.setBeforeCommit(assembler::flush);
  }

  /** Replaces the slot unless it is intact, and starts capturing in another thread. */
  public void start(Database database, TaskGroup tasks) throws Exception {
    Connection replication = database.connectForReplication(tasks);
    boolean isIntact = pool.call(ReplicationSlot::isIntact) && waitUntilSlotReleased();
    if (!isIntact) {
      pool.run(unlogged::scanStamps);
    }
    boolean isFragmented =
        pool.call(
            connection ->
                backlogGaps.readUnusedCounters(
                    connection, log.getLogged().union(unlogged.getPending())));
    tasks.start(
        "segment-writer",
        () -> {
          if (!isIntact) {
            new OutboxRecovery(log, assembler, markers).replaceSlot(pool, replication, tasks);
          }
          captureSlot(replication, tasks);
        });
    if (isFragmented || !isIntact) {
      // Until then, each reader of the visible version vector would hold all of the backlog's gaps.
      pool.call(this::writeMarker).get();
      backlogGaps.finishBacklog();
    }
  }

  /** Returns false if the previous session's WAL sender is stalled, as the next one would be. */
  private boolean waitUntilSlotReleased() throws SQLException, InterruptedException {
    Deadline deadline = Deadline.after(SLOT_RELEASE_TIMEOUT);
    while (pool.call(ReplicationSlot::isInUse)) {
      if (deadline.isExpired()) {
        return false;
      }
      Thread.sleep(SLOT_RELEASE_POLL_INTERVAL.toMillis());
    }
    return true;
  }

  private void captureSlot(Connection replication, TaskGroup tasks)
      throws SQLException, InterruptedException {
    try {
      OutboxStream stream = new OutboxStream(replication, pool.call(ReplicationSlot::getName));
      SlotAdvancer advancer = new SlotAdvancer(stream);
      tasks.startPeriodic("slot-heartbeat", SLOT_INTERVAL, stream::sendHeartbeat);
      tasks.startPeriodic("slot-advancer", SLOT_INTERVAL, () -> pool.run(advancer::run));
      DecodingWatchdog watchdog = new DecodingWatchdog(stream);
      tasks.startPeriodic(
          "slot-watchdog", DecodingWatchdog.INTERVAL, () -> pool.run(watchdog::checkProgress));
      captureStream(stream, advancer, new StreamedTransactions(pool, log.getStore(), assembler));
    } catch (PSQLException e) {
      if (isSlotFailure(e)) {
        pool.run(ReplicationSlot::invalidate);
      }
      throw e;
    }
  }

  /** Excludes a lost connection, a lack of resources, a shutdown and a slot that is in use. */
  private static boolean isSlotFailure(PSQLException failure) {
    return failure.getServerErrorMessage() != null
        && !SqlStates.hasState(failure, "(08|53|57).*|55006");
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
      OutboxStream stream, SlotAdvancer advancer, StreamedTransactions streamed)
      throws SQLException, InterruptedException {
    VersionVector capturedBefore = log.getLogged();
    // A marker's transaction has no subtransactions, but it can be streamed like any other.
    Map<Integer, CompletableFuture<Void>> decodedMarkers = new HashMap<>();
    int streamedId = NOT_STREAMED;
    while (true) {
      ByteBuffer message = stream.read();
      switch (message.get()) {
        // The commit's LSN and time precede the transaction's ID.
        case BEGIN -> writer.requireVisible(message.getInt(message.position() + 2 * Long.BYTES));
        // It precedes the first row after any change of the publication.
        case RELATION -> pool.run(ReplicationSlot::checkFingerprint);
        case INSERT -> {
          int writerId = streamedId == NOT_STREAMED ? NOT_STREAMED : message.getInt();
          for (Change change : OutboxRow.decodeInsert(message)) {
            if (change.key().tableId() == OutboxRow.MARKER_TABLE_ID) {
              decodedMarkers.put(streamedId, markers.remove(change.id().counter()));
            } else if (!capturedBefore.contains(change.id())) {
              if (streamedId == NOT_STREAMED) {
                assembler.addChange(change);
              } else {
                streamed.addChange(streamedId, writerId, change);
              }
            }
          }
        }
        case COMMIT -> {
          assembler.commitTransaction();
          confirmMarker(advancer, decodedMarkers.remove(NOT_STREAMED), message);
        }
        case STREAM_START -> streamedId = message.getInt();
        case STREAM_STOP -> {
          streamed.suspendTransaction(streamedId);
          streamedId = NOT_STREAMED;
        }
        case STREAM_COMMIT -> {
          int transactionId = message.getInt();
          writer.requireVisible(transactionId);
          streamed.commitTransaction(transactionId);
          confirmMarker(advancer, decodedMarkers.remove(transactionId), message);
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
      SlotAdvancer advancer, @Nullable CompletableFuture<Void> marker, ByteBuffer commit) {
    if (marker == null) {
      return;
    }
    long endLsn = commit.getLong(commit.position() + 1 + Long.BYTES);
    assembler
        .appendAfterCommitted(List.of())
        .thenRun(
            () -> {
              advancer.recordLogged(endLsn);
              marker.complete(null);
            });
  }
}
