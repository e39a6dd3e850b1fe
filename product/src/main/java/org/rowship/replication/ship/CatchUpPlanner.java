package org.rowship.replication.ship;

import java.sql.SQLException;
import java.time.Duration;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.CatchUpCosts;
import org.rowship.core.shipping.SendWindow;

/**
 * Decides whether a peer gets its backlog as a snapshot transfer: when the link opens, and once
 * more when replay has shown the link's rate.
 */
final class CatchUpPlanner {
  private static final Duration MEASURED_TIME = Duration.ofSeconds(5);

  private final LocalOffice local;
  private final Shipper shipper;
  private final SendWindow window;
  private final long startNanos = System.nanoTime();
  private boolean isDecided;

  CatchUpPlanner(LocalOffice local, Shipper shipper, SendWindow window) throws SQLException {
    this.local = local;
    this.shipper = shipper;
    this.window = window;
    isDecided = chooseState(Double.POSITIVE_INFINITY);
  }

  void reviseDecision() throws SQLException {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (!isDecided && elapsedNanos > MEASURED_TIME.toNanos()) {
      isDecided = true;
      // A state that is already being sent would not cover what is withheld now.
      if (shipper.getWithheld().isEmpty()) {
        chooseState(1e9 * window.getAcknowledgedBytes() / elapsedNanos);
      }
    }
  }

  private boolean chooseState(double linkBytesPerSecond) throws SQLException {
    Mark mark = shipper.getMark();
    ChannelPosition backlog = mark.getBacklog(local.log().getChannelEnds());
    // After a restore or a move, the mark is far behind what the peer knows.
    long changeCount =
        Math.min(
            backlog.rowTotal(), local.applied().get().subtract(mark.versionVector()).getCount());
    long byteCount =
        (long) (backlog.byteTotal() / (double) Math.max(1, backlog.rowTotal()) * changeCount);
    CatchUpCosts costs = new CatchUpCosts(changeCount, byteCount, linkBytesPerSecond);
    boolean isChosen =
        costs.isReplayTooSlow()
            && costs.isSnapshotMuchFaster(local.snapshotSender().estimateRowCount());
    if (isChosen) {
      shipper.withhold(local.applied().get());
    }
    return isChosen;
  }
}
