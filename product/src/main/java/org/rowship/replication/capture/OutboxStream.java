package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import org.rowship.platform.database.Sql;

/**
 * The pgoutput messages of the outbox. A small transaction arrives whole, after its commit. A large
 * one is streamed while it is open, between the others, and its commit or abort follows in order.
 *
 * <p>The driver's own stream always reports a position, which would let {@code
 * synchronous_standby_names} choose the agent. This one withdraws each position at once.
 */
final class OutboxStream {
  /**
   * The timeout keeps a frozen agent from blocking a shutdown. The WAL sender streams when its
   * memory is full, and other commits wait meanwhile, so it gets little.
   */
  private static final String SETTINGS =
      "SET wal_sender_timeout = '60s'; SET logical_decoding_work_mem = '8MB'";

  private static final String START =
      "START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '2', streaming 'true', publication_names 'rowship_outbox', \"binary\" 'true')";

  /** The server sends a keepalive after half of its own timeout. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);
  private static final byte KEEPALIVE = 'k';
  private static final byte STATUS_UPDATE = 'r';
  private static final int DATA_HEADER_BYTES = 1 + 3 * Long.BYTES;
  private static final int STATUS_UPDATE_BYTES = 2 + 4 * Long.BYTES;
  private static final long INVALID_LSN = 0;

  private final CopyDual copy;
  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicLong messageCount = new AtomicLong();
  private volatile long confirmedLsn = INVALID_LSN;
  private long reportedLsn = INVALID_LSN;
  private long reportedAtNanos = System.nanoTime();

  OutboxStream(Connection replication, String slotName) throws SQLException {
    Sql.execute(replication, SETTINGS);
    replication.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
    copy = replication.unwrap(PGConnection.class).getCopyAPI().copyDual(START.formatted(slotName));
  }

  /** Lets the slot advance to {@code lsn} after the next message. It is thread-safe. */
  void confirmPosition(long lsn) {
    confirmedLsn = lsn;
  }

  /** Keeps the server from timing out while backpressure stops the reader. It is thread-safe. */
  void sendHeartbeat() throws SQLException {
    if (lock.tryLock()) {
      try {
        if (System.nanoTime() - reportedAtNanos > HEARTBEAT_INTERVAL.toNanos()) {
          sendStatus(INVALID_LSN);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Returns the number of messages so far, including keepalives. It is thread-safe. */
  long getMessageCount() {
    return messageCount.get();
  }

  /** Returns the next message, positioned at its type. */
  ByteBuffer read() throws SQLException {
    lock.lock();
    try {
      while (true) {
        if (confirmedLsn != reportedLsn) {
          reportedLsn = confirmedLsn;
          sendStatus(reportedLsn, INVALID_LSN);
        }
        byte[] message = copy.readFromCopy();
        messageCount.incrementAndGet();
        if (message == null) {
          throw new SQLException("the database ended the replication stream");
        } else if (message[0] != KEEPALIVE) {
          return ByteBuffer.wrap(message).position(DATA_HEADER_BYTES);
        } else if (message[message.length - 1] != 0) {
          sendStatus(INVALID_LSN);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private void sendStatus(long... flushLsns) throws SQLException {
    for (long flushLsn : flushLsns) {
      ByteBuffer status = ByteBuffer.allocate(STATUS_UPDATE_BYTES);
      status.put(STATUS_UPDATE).putLong(INVALID_LSN).putLong(flushLsn);
      copy.writeToCopy(status.array(), 0, STATUS_UPDATE_BYTES);
    }
    copy.flushCopy();
    reportedAtNanos = System.nanoTime();
  }
}
