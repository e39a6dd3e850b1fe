package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.rowship.platform.database.Sql;

/**
 * The pgoutput messages of the outbox. A small transaction arrives whole, after its commit. A large
 * one is streamed while it is open, between the others, and its commit or abort follows in order.
 * So the WAL sender need not write it to disk, nor a large apply transaction, which it discards.
 */
final class OutboxStream {
  /**
   * The log's backpressure can keep this client silent for longer than the default timeout. The WAL
   * sender streams when its memory is full, and other commits wait meanwhile, so it gets little.
   */
  private static final String SETTINGS =
      "SET wal_sender_timeout = 0; SET logical_decoding_work_mem = '8MB'";

  private final PGReplicationStream stream;

  OutboxStream(Connection replication, String slotName) throws SQLException {
    Sql.execute(replication, SETTINGS);
    // The driver ignores a timeout in the middle of a message and loses its position in the stream.
    replication.setNetworkTimeout(Runnable::run, 0);
    stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(slotName)
            .withSlotOption("proto_version", 2)
            .withSlotOption("streaming", true)
            .withSlotOption("publication_names", "rowship_outbox")
            .withSlotOption("binary", true)
            .withAutomaticFlush(false)
            .withStatusInterval(1, TimeUnit.SECONDS)
            .start();
  }

  /** Lets the slot advance to {@code end}. It is thread-safe. */
  void confirm(LogSequenceNumber end) {
    stream.setFlushedLSN(end);
  }

  /** Returns the next message, positioned at its type. */
  ByteBuffer read() throws SQLException {
    ByteBuffer message = stream.read();
    if (message == null) {
      throw new SQLException("the database ended the replication stream");
    }
    return message;
  }
}
