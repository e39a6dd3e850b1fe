package org.rowship.capture;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.rowship.constraint.Constraints;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.database.Database;
import org.rowship.database.Sql;
import org.rowship.log.LogFlusher;
import org.rowship.log.LogWriter;
import org.rowship.log.SegmentLog;
import org.rowship.task.TaskGroup;

/**
 * Moves committed outbox rows to the log, in commit order. The slot advances only at a marker, once
 * everything before it is durable; what the slot repeats after a crash is skipped by knowledge.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
public final class Sealer {
  private final SegmentLog log;
  private final LogFlusher flusher;
  private final SegmentAssembler assembler;
  private final Map<Long, CompletableFuture<Void>> markers = new ConcurrentHashMap<>();

  private volatile @Nullable OutboxStream outboxStream;

  public Sealer(
      int officeId, SegmentLog log, LogWriter writer, LogFlusher flusher, Constraints constraints) {
    this.flusher = flusher;
    this.log = log;
    assembler = new SegmentAssembler(officeId, writer, constraints);
    writer.setBeforeCommit(assembler::flush);
  }

  /** Replaces the slot if it was lost, and starts sealing in a new thread. */
  public void start(Database database, Connection connection, TaskGroup tasks) throws Exception {
    Connection replication = database.connectForReplication(tasks);
    if (!ReplicationSlot.isIntact(connection)) {
      new OutboxRecovery(log.getLogged(), assembler).replaceSlot(connection, replication);
    }
    OutboxStream stream =
        new OutboxStream(database, tasks, replication, ReplicationSlot.getName(connection));
    outboxStream = stream;
    Knowledge sealedBefore = log.getLogged();
    tasks.start("sealer", () -> sealStream(stream, sealedBefore));
  }

  /**
   * Commits a marker on {@code connection}. The result completes once each transaction that
   * committed before it is in the log.
   */
  public CompletableFuture<Void> writeMarker(Connection connection) throws SQLException {
    long number = ThreadLocalRandom.current().nextLong();
    CompletableFuture<Void> sealed = new CompletableFuture<>();
    markers.put(number, sealed);
    Sql.update(
        connection,
        "INSERT INTO rowship.outbox_0 VALUES (0, ?, 0, now(), 0, 0, "
            + OutboxRow.MARKER_TABLE_ID
            + ", 0, 0, 0, '', NULL)",
        number);
    return sealed;
  }

  /** See {@link OutboxStream#requestStreaming}. */
  void requestStreaming(boolean isRequested) {
    requireNonNull(outboxStream).requestStreaming(isRequested);
  }

  private void sealStream(OutboxStream stream, Knowledge sealedBefore)
      throws SQLException, InterruptedException {
    CompletableFuture<Void> marker = null;
    while (true) {
      ByteBuffer message = stream.read();
      byte type = message.get();
      if (type == 'I') {
        Change change = OutboxRow.decodeInsert(message);
        if (change.key().tableId() == OutboxRow.MARKER_TABLE_ID) {
          marker = markers.remove(change.id().counter());
        } else if (!sealedBefore.contains(change.id())) {
          assembler.addChange(change);
        }
      } else if (type == 'C') {
        assembler.commitTransaction();
        if (marker != null) {
          confirmMarker(stream, marker);
          marker = null;
        }
      }
    }
  }

  private void confirmMarker(OutboxStream stream, CompletableFuture<Void> marker) {
    LogSequenceNumber end = stream.getLastCommitEnd();
    assembler
        .appendAfterCommitted(List.of())
        .thenRun(
            () -> {
              flusher.runAfterFlush(() -> stream.confirm(end));
              marker.complete(null);
            });
  }
}
