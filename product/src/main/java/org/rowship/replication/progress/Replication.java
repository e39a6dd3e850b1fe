package org.rowship.replication.progress;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Promotions;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.TransactionProgress;

/** The progress of one office's replication. All methods are thread-safe and do not block. */
public interface Replication extends OfficeProgress {
  /** Returns the applied changes whose effects on constraint violations are visible too. */
  default VersionVector getCheckedVersionVector() {
    return getAppliedVersionVector();
  }

  /** Asks for {@link #getCheckedVersionVector} to contain {@code target} without a pause. */
  default void requestConstraintCheck(VersionVector target) {}

  /** Returns what this office had logged before its first link. */
  default VersionVector getInitialVersionVector() {
    return VersionVector.EMPTY;
  }

  /**
   * Completes once each local transaction that committed before the call is in the log. So are the
   * changes of each migration that the result states as applied.
   */
  CompletableFuture<MigrationProgress> captureCommitted();

  /** Completes once each commit that was visible at the call would survive a crash. */
  CompletableFuture<Void> flushCommits();

  /**
   * Returns the neighbors whose version vector this office has not yet applied since its database
   * started. While there is one, the office may be running from an old disk.
   */
  List<Integer> getUnmergedNeighborIds();

  default Promotions getPromotions() {
    return Promotions.NONE;
  }

  /** Returns one entry for each neighbor on the route. */
  List<PeerStatus> getPeerStatuses();

  /** Returns why there is no link to {@code peerId}; null while it is up or before any failure. */
  default @Nullable CloseReason getLastCloseReason(int peerId) {
    return null;
  }

  /** Returns one entry for each channel that cannot be applied at present. */
  List<ChannelStatus> getBlockedChannels();

  /** Returns the large transactions that are being applied. */
  default List<TransactionProgress> getLargeTransactions() {
    return List.of();
  }

  /** Calls {@code listener}, which must not block, after each commit of received changes. */
  void addApplyListener(Runnable listener);

  default RouteStatus getRouteStatus() {
    return RouteStatus.ofStart(getOfficeId(), getParentId());
  }

  default boolean isUplinkConnected() {
    return getConnectedIds().contains(getRoute().getUplinkId());
  }
}
