package org.rowship.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.rowship.database.Database;
import org.rowship.database.Sql;
import org.rowship.task.TaskGroup;

/**
 * The pgoutput messages of committed transactions, each once and in commit order.
 *
 * <p>The WAL sender writes a large transaction to disk and reads it back after its commit, although
 * a state merge has no outbox rows, and no later commit is sealed meanwhile. In streaming mode it
 * discards those changes as they are made. Streamed outbox rows are never used, because they are
 * not committed: the first one ends that mode, and its transaction is decoded again.
 */
final class OutboxStream {
  private static final long SLOT_POLL_MILLIS = 5;

  private final Database database;
  private final TaskGroup tasks;
  private final String slotName;
  private Connection connection;
  private volatile PGReplicationStream stream;
  private volatile boolean isStreamingRequested;
  private boolean isStreaming;
  private boolean hasStreamedOutboxRow;
  private boolean isAfterCommit;
  private LogSequenceNumber lastCommitEnd = LogSequenceNumber.INVALID_LSN;

  OutboxStream(Database database, TaskGroup tasks, Connection replication, String slotName)
      throws SQLException {
    this.database = database;
    this.tasks = tasks;
    this.slotName = slotName;
    connection = replication;
    stream = startStream();
  }

  /** Takes effect after the next commit, and decodes the slot's WAL again. It is thread-safe. */
  void requestStreaming(boolean isRequested) {
    isStreamingRequested = isRequested;
  }

  /** Returns the end of the last Commit message's WAL record. */
  LogSequenceNumber getLastCommitEnd() {
    return lastCommitEnd;
  }

  /** Lets the slot advance to {@code end}. It is thread-safe. */
  void confirm(LogSequenceNumber end) {
    stream.setFlushedLSN(end);
  }

  /** Returns the next message, positioned at its type. */
  ByteBuffer read() throws SQLException, InterruptedException {
    if (isAfterCommit) {
      boolean isRequested = isStreamingRequested;
      hasStreamedOutboxRow &= isRequested;
      setStreaming(isRequested && !hasStreamedOutboxRow);
    }
    boolean isInStreamBlock = false;
    while (true) {
      ByteBuffer message = stream.read();
      if (message == null) {
        throw new SQLException("the database ended the replication stream");
      }
      byte type = message.get(message.position());
      if (type == 'S' || type == 'E') {
        isInStreamBlock = type == 'S';
      } else if (isInStreamBlock && type == 'I') {
        hasStreamedOutboxRow = true;
        isInStreamBlock = false;
        setStreaming(false);
      } else if (!isInStreamBlock) {
        isAfterCommit = type == 'C';
        if (isAfterCommit) {
          // A Commit message has its type, flags, the commit's LSN and then the LSN of its end.
          lastCommitEnd =
              LogSequenceNumber.valueOf(message.getLong(message.position() + 2 + Long.BYTES));
        }
        return message;
      }
    }
  }

  /** Closing the stream instead of its connection would buffer all that the server still sends. */
  private void setStreaming(boolean isEnabled) throws SQLException, InterruptedException {
    if (isEnabled != isStreaming) {
      isStreaming = isEnabled;
      connection.abort(Runnable::run);
      connection = database.connectForReplication(tasks);
      while (Sql.queryBoolean(
          connection, "SELECT active FROM pg_replication_slots WHERE slot_name = ?", slotName)) {
        Thread.sleep(SLOT_POLL_MILLIS);
      }
      stream = startStream();
    }
  }

  private PGReplicationStream startStream() throws SQLException {
    // The log's backpressure can keep this client silent for longer than the default timeout.
    Sql.execute(connection, "SET wal_sender_timeout = 0");
    // The driver ignores a timeout in the middle of a message and loses its position in the stream.
    connection.setNetworkTimeout(Runnable::run, 0);
    return connection
        .unwrap(PGConnection.class)
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(slotName)
        .withStartPosition(lastCommitEnd)
        .withSlotOption("proto_version", 2)
        .withSlotOption("streaming", isStreaming)
        .withSlotOption("publication_names", "rowship_outbox")
        .withSlotOption("binary", true)
        .withAutomaticFlush(false)
        .withStatusInterval(1, TimeUnit.SECONDS)
        .start();
  }
}
