package org.rowship.replication.capture;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.CopyReader;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.store.StoredChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Captures from the outbox tables while the slot is replaced, as after a restore. A new slot waits
 * for all open transactions, even prepared ones, so the tables are polled until it can take over.
 * {@link OutboxOrder} recovers the commit order.
 */
final class OutboxRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(OutboxRecovery.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final SegmentLog log;
  private final SegmentAssembler assembler;
  private final Map<Long, CompletableFuture<Void>> markers;
  private @Nullable String previousSnapshot;

  OutboxRecovery(
      SegmentLog log, SegmentAssembler assembler, Map<Long, CompletableFuture<Void>> markers) {

    this.log = log;
    this.assembler = assembler;
    this.markers = markers;
  }

  /** Creates a slot, and captures at least what committed before the slot's start. */
  void replaceSlot(ConnectionPool pool, Connection replication, TaskGroup tasks)
      throws SQLException, InterruptedException, ExecutionException {
    LOG.warn(
        "the replication slot is missing or invalid; capturing from the outbox tables until a new slot has waited for the open transactions");
    pool.run(ReplicationSlot::invalidate);
    CompletableFuture<String> slotName = new CompletableFuture<>();
    tasks.start(
        "slot-creation",
        () -> {
          while (pool.call(ReplicationSlot::isInUse)) {
            Thread.sleep(POLL_INTERVAL.toMillis());
          }
          slotName.complete(ReplicationSlot.create(replication));
        });
    do {
      captureVisible(pool);
      Thread.sleep(slotName.isDone() ? 0 : POLL_INTERVAL.toMillis());
    } while (!slotName.isDone());
    // A commit before the slot's start is certain to be visible only when its transaction has
    // ended.
    long laterId =
        pool.call(
            connection -> Sql.queryLong(connection, "SELECT pg_current_xact_id()::text::int8"));
    while (captureVisible(pool) <= laterId) {
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    pool.run(
        connection ->
            Sql.update(
                connection, "UPDATE rowship.local_state SET slot_name = ?", slotName.join()));
  }

  /**
   * Captures what has committed since the last call, and returns the oldest open transaction ID.
   */
  private long captureVisible(ConnectionPool pool)
      throws SQLException, InterruptedException, ExecutionException {
    Map<Long, CompletableFuture<Void>> dueMarkers = Map.copyOf(markers);
    String snapshot;
    try (ConnectionPool.Lease lease = pool.borrow()) {
      Connection connection = lease.getConnection();
      connection.setAutoCommit(false);
      // The outbox has no statistics, and a nested loop over it would be quadratic.
      Sql.execute(
          connection,
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL enable_nestloop = off");
      snapshot = Sql.queryString(connection, "SELECT pg_current_snapshot()::text");
      captureRows(
          pool,
          connection,
          previousSnapshot == null
              ? "true"
              : "NOT pg_visible_in_snapshot(transaction_id, "
                  + Sql.quoteLiteral(previousSnapshot)
                  + ")");
      assembler.appendAfterCommitted(List.of()).get();
    }
    previousSnapshot = snapshot;
    markers.keySet().removeAll(dueMarkers.keySet());
    dueMarkers.values().forEach(marker -> marker.complete(null));
    return Long.parseLong(snapshot.substring(0, snapshot.indexOf(':')));
  }

  private void captureRows(ConnectionPool pool, Connection connection, String condition)
      throws SQLException, InterruptedException {
    VersionVector captured = log.getLogged();
    ChangeId previousId = ChangeId.NONE;
    boolean joinsNext = false;
    boolean isFlushed = false;
    try (CopyReader reader = new CopyReader(connection, OutboxOrder.getRowQuery(condition))) {
      for (byte[] image = reader.read(); image != null; image = reader.read()) {
        if (!isFlushed) {
          // An asynchronous commit is visible before it is durable.
          pool.run(LogFlusher::flushWal);
          isFlushed = true;
        }
        Change change = StoredChanges.decodeRecord(image);
        ChangeId lastId =
            new ChangeId(
                change.id().origin(),
                ByteBuffer.wrap(image).getLong(image.length - Long.BYTES - 1));
        if (!lastId.equals(previousId)) {
          endTransaction(joinsNext, lastId.origin() != previousId.origin());
          previousId = lastId;
          joinsNext = image[image.length - 1] != 0;
        }
        if (!captured.contains(change.id())) {
          assembler.addChange(change);
        }
      }
    }
    endTransaction(joinsNext, /* endsOrigin= */ true);
  }

  private void endTransaction(boolean joinsNext, boolean endsOrigin)
      throws SQLException, InterruptedException {
    if (joinsNext || assembler.hasJoined()) {
      assembler.joinTransaction();
    } else {
      assembler.commitTransaction();
    }
    if (endsOrigin || !joinsNext) {
      assembler.appendJoined();
    }
  }
}
