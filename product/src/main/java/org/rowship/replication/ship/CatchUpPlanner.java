package org.rowship.replication.ship;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalDouble;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.CatchUpCosts;
import org.rowship.core.shipping.SendWindow;
import org.rowship.core.version.VersionVector;

/**
 * Decides whether a peer gets its backlog as a snapshot transfer: when the link opens, and then
 * periodically with the rate that replay achieves.
 */
final class CatchUpPlanner {
  private static final Duration MEASURED_TIME = Duration.ofSeconds(5);

  /** A channel with a smaller backlog is still replayed, so that its live changes do not pause. */
  private static final long MIN_WITHHELD_BYTES = 256 << 10;

  private final LocalOffice local;

  private final int peerId;
  private final Shipper shipper;
  private final SendWindow window;
  private VersionVector withheld = VersionVector.EMPTY;
  private long measuredAtNanos;
  private long measuredBytes;

  /** Only a link that had a backlog throughout shows its rate. */
  private boolean hadBacklog;

  CatchUpPlanner(LocalOffice local, int peerId, Shipper shipper, SendWindow window) {
    this.local = local;
    this.peerId = peerId;

    this.shipper = shipper;
    this.window = window;
    measuredAtNanos = local.ticker().read() - MEASURED_TIME.toNanos();
  }

  void reviseDecision(boolean canExchange) throws SQLException {
    long elapsedNanos = local.ticker().read() - measuredAtNanos;
    if (elapsedNanos < MEASURED_TIME.toNanos()) {
      return;
    }
    double linkBytesPerSecond =
        hadBacklog
            ? 1e9 * (window.getAcknowledgedBytes() - measuredBytes) / elapsedNanos
            : Double.POSITIVE_INFINITY;
    measuredAtNanos += elapsedNanos;
    measuredBytes = window.getAcknowledgedBytes();
    Mark mark = shipper.getMark();
    ChannelPosition backlog = mark.getBacklog(local.log().getChannelEnds());
    // A snapshot that is already being sent would not cover what is withheld now.
    hadBacklog = backlog.byteTotal() >= MIN_WITHHELD_BYTES && shipper.getWithheld().isEmpty();
    if (hadBacklog && isSnapshotBetter(mark, backlog, linkBytesPerSecond, canExchange)) {
      Map<Integer, ChannelPosition> ends = local.log().getChannelEnds();
      long minBytes = Math.min(MIN_WITHHELD_BYTES, backlog.byteTotal() / ends.size());
      withheld =
          local
              .applied()
              .get()
              .filterOffices(
                  channel ->
                      ends.getOrDefault(channel, ChannelPosition.START).byteTotal()
                              - mark.getPosition(channel).byteTotal()
                          >= minBytes);
      shipper.withholdChanges(withheld);
    }
  }

  /** A shared snapshot can be older than the decision. What it lacks is replayed after it. */
  void limitWithheld(VersionVector covered) {
    if (!covered.containsAll(withheld)) {
      withheld = withheld.intersect(covered);
      shipper.withholdChanges(withheld);
    }
  }

  private boolean isSnapshotBetter(
      Mark mark, ChannelPosition backlog, double linkBytesPerSecond, boolean canExchange)
      throws SQLException {
    OptionalDouble heldShare = shipper.getHeldShare();
    if (heldShare.isEmpty()
        || local.snapshotReceiver().getTarget().leadsToObserverByFallback(peerId)) {
      return false;
    }
    // After a restore or a move, the mark is far behind what the peer knows.
    long changeCount =
        Math.min(
            backlog.rowTotal(), local.applied().get().subtract(mark.versionVector()).getCount());
    long byteCount =
        (long) (backlog.byteTotal() / (double) Math.max(1, backlog.rowTotal()) * changeCount);
    CatchUpCosts costs =
        new CatchUpCosts(changeCount, byteCount, linkBytesPerSecond, heldShare.getAsDouble());
    return costs.isReplayTooSlow()
        && costs.isSnapshotMuchFaster(local.snapshotSender().estimateRowCount(), canExchange);
  }
}
