package org.rowship.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.rowship.constraint.Constraints;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.database.Database;
import org.rowship.database.Sql;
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
  private final SegmentAssembler assembler;
  private final Map<Long, CompletableFuture<Void>> markers = new ConcurrentHashMap<>();

  public Sealer(int officeId, SegmentLog log, LogWriter writer, Constraints constraints) {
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
    // The log's backpressure can keep this client silent for longer than the default timeout.
    Sql.execute(replication, "SET wal_sender_timeout = 0");
    // The driver ignores a timeout in the middle of a message and loses its position in the stream.
    replication.setNetworkTimeout(Runnable::run, 0);
    PGReplicationStream stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(ReplicationSlot.getName(connection))
            .withSlotOption("proto_version", 1)
            .withSlotOption("publication_names", "rowship_outbox")
            .withSlotOption("binary", true)
            .withAutomaticFlush(false)
            .withStatusInterval(1, TimeUnit.SECONDS)
            .start();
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

  private void sealStream(PGReplicationStream stream, Knowledge sealedBefore)
      throws SQLException, InterruptedException {
    CompletableFuture<Void> marker = null;
    for (ByteBuffer message = stream.read(); message != null; message = stream.read()) {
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
          // A Commit message has flags, the commit's LSN and then the LSN of its end.
          confirmMarker(
              stream,
              LogSequenceNumber.valueOf(message.getLong(message.position() + 1 + Long.BYTES)),
              marker);
          marker = null;
        }
      }
    }
    throw new SQLException("the database ended the replication stream");
  }

  private void confirmMarker(
      PGReplicationStream stream, LogSequenceNumber end, CompletableFuture<Void> marker) {
    assembler
        .appendAfterCommitted(List.of())
        .thenRun(
            () -> {
              stream.setFlushedLSN(end);
              marker.complete(null);
            });
  }
}
