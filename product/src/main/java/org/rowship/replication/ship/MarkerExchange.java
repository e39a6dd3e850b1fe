package org.rowship.replication.ship;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;

/**
 * Passes each {@link Marker} over one link, ahead of its changes. Only the link's thread calls it.
 */
public interface MarkerExchange {
  /** Returns whether both ends have sent all markers that they had at the handshake. */
  boolean isSynchronized();

  /**
   * Returns the next message to send, or null. None may be left when row data is sent.
   *
   * @param peerChanges what the peer has stated, sent or been sent on this link
   */
  Message.@Nullable Markers pollMessage(Supplier<VersionVector> peerChanges);

  void receiveMessage(Message.Markers message)
      throws SQLException, InterruptedException, ExecutionException;

  /**
   * Runs {@code append}, which queues a received frame for the log, and returns its result. If the
   * peer has sent {@code changes} before it confirmed their marker, this frame and all later ones
   * are deferred, so that the peer's dispute is learned first.
   */
  CompletableFuture<Void> admitFrame(
      Supplier<VersionVector> changes, Supplier<CompletableFuture<Void>> append);

  /**
   * Runs before each round of shipping. It appends the deferred frames whose markers the peer has
   * confirmed.
   */
  void advance() throws SQLException, InterruptedException, ExecutionException;

  /** Must precede the start of a snapshot with the changes {@code covered}. */
  void markSnapshot(VersionVector covered) throws SQLException;
}
