package org.rowship.replication.progress;

import static com.google.common.base.Preconditions.checkState;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.log.LogFlusher;

/**
 * Confirms the receipts of {@code rowship.create_receipt()}. A receipt stands for this office's
 * changes that are logged after the next marker. They have reached an office once it has applied
 * and flushed them.
 */
public final class Receipts {
  private static final Endpoint<Json.Empty, Flushed> GET_FLUSHED =
      new Endpoint<>("receipts.flushed", Json.Empty.class, Flushed.class);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  /** A call without a response is repeated after this time, and its late response still counts. */
  private static final Duration CALL_INTERVAL = Duration.ofSeconds(5);

  /** Further receipts share the last entry, which can only delay their confirmation. */
  private static final int MAX_PENDING_COUNT = 1000;

  private record Flushed(VersionVector applied) {}

  private record Receipt(long number, VersionVector changes) {}

  /** A response describes only the receipts up to {@code lastNumber}, which precede its request. */
  private record Response(long lastNumber, VersionVector applied) {}

  private final Replication replication;
  private final Rpc rpc;
  private final IntFunction<VersionVector> peerApplied;
  private final Deque<Receipt> pendingAtParent = new ArrayDeque<>();
  private final Deque<Receipt> pendingAtHeadOffice = new ArrayDeque<>();
  private long lastNumber;
  private volatile boolean isHeadConfirmed;

  /** It is read once, because a crash ends the session that owns this object. */
  private long crashEpoch;

  private @Nullable CompletableFuture<?> capture;
  private CompletableFuture<?> call = CompletableFuture.completedFuture(null);
  private Deadline nextCall = Deadline.after(Duration.ZERO);
  private volatile Response headResponse = new Response(0, VersionVector.EMPTY);

  /** The uplink confirms a receipt for the parent, also if it is a fallback. */
  public Receipts(
      Replication replication,
      Rpc rpc,
      LogFlusher flusher,
      IntFunction<VersionVector> peerApplied) {
    this.replication = replication;
    this.rpc = rpc;
    this.peerApplied = peerApplied;
    rpc.register(
        GET_FLUSHED,
        (senderId, request) -> {
          checkState(isHeadConfirmed, "this office is not known to be the head office");
          return new Flushed(flusher.getFlushedApplied().filterOffice(senderId));
        });
  }

  /** Runs one pass, without waiting. */
  public void run(Connection connection) throws SQLException {
    int officeId = replication.getOfficeId();
    if (crashEpoch == 0) {
      crashEpoch = Sql.queryLong(connection, "SELECT rowship.get_crash_epoch()");
      if (crashEpoch == 0) {
        // The checkpointer has not started yet, and 0 is the epoch of an earlier release's
        // receipts.
        return;
      }
    }
    if (capture != null && capture.isDone()) {
      Receipt receipt =
          new Receipt(lastNumber, replication.getLoggedVersionVector().filterOffice(officeId));
      for (Deque<Receipt> pending : List.of(pendingAtParent, pendingAtHeadOffice)) {
        if (pending.size() == MAX_PENDING_COUNT) {
          pending.removeLast();
        }
        pending.add(receipt);
      }
      capture = null;
    }
    long number =
        Sql.queryLong(connection, "SELECT pg_sequence_last_value('rowship.receipt_counter')");
    if (capture == null && number != lastNumber) {
      lastNumber = number;
      capture = replication.captureCommitted();
    }
    int headOfficeId = replication.getTopology().getHead().id();
    isHeadConfirmed = officeId == headOfficeId && TokenResumption.isHeadConfirmed(connection);
    if (officeId == headOfficeId && !isHeadConfirmed) {
      return;
    }
    int uplinkId = replication.getRoute().getUplinkId();
    VersionVector atParent =
        officeId == headOfficeId
            ? replication.getLoggedVersionVector()
            : peerApplied.apply(uplinkId);
    if (officeId == headOfficeId || uplinkId == headOfficeId) {
      headResponse = new Response(lastNumber, atParent);
    } else if (!pendingAtHeadOffice.isEmpty() && (call.isDone() || nextCall.isExpired())) {
      nextCall = Deadline.after(CALL_INTERVAL);
      long requestedNumber = pendingAtHeadOffice.getLast().number();
      call =
          requestFlushed(rpc, headOfficeId)
              .thenAccept(applied -> headResponse = new Response(requestedNumber, applied));
    }
    confirmReceipts(connection, "parent", pendingAtParent, new Response(Long.MAX_VALUE, atParent));
    confirmReceipts(connection, "head", pendingAtHeadOffice, headResponse);
  }

  /** Asks which of this office's changes {@code officeId} has applied and flushed. */
  static CompletableFuture<VersionVector> requestFlushed(Rpc rpc, int officeId) {
    return rpc.callAsync(officeId, GET_FLUSHED, new Json.Empty(), CALL_TIMEOUT)
        .thenApply(Flushed::applied);
  }

  private void confirmReceipts(
      Connection connection, String destination, Deque<Receipt> pending, Response response)
      throws SQLException {
    long number = 0;
    while (!pending.isEmpty()
        && pending.element().number() <= response.lastNumber()
        && response.applied().containsAll(pending.element().changes())) {
      number = pending.remove().number();
    }
    if (number > 0) {
      Sql.update(
          connection,
          "INSERT INTO rowship.confirmed_epoch_receipt VALUES (?, ?, ?, ?) ON CONFLICT (origin, destination, crash_epoch) DO UPDATE SET last_number = excluded.last_number",
          replication.getOrigin(),
          destination,
          number,
          crashEpoch);
    }
  }
}
