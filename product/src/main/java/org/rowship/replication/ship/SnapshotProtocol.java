package org.rowship.replication.ship;

import java.sql.SQLException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** Negotiates snapshot transfers on one link. Only the link's thread calls it. */
final class SnapshotProtocol {
  /** An offer is repeated until it is met, so a sample of what the peer lacks is sufficient. */
  private static final int MAX_OFFERED_ORIGIN_COUNT = 256;

  private final LocalOffice local;
  private final int peerId;
  private final Shipper shipper;
  private final FrameWriter frames;
  private final Executor linkThread;
  private final @Nullable CatchUpPlanner planner;

  SnapshotProtocol(
      LocalOffice local,
      Message.Hello peerHello,
      Shipper shipper,
      FrameWriter frames,
      Executor linkThread)
      throws SQLException {
    this.local = local;
    this.shipper = shipper;
    this.frames = frames;
    this.linkThread = linkThread;
    peerId = ChangeId.getOfficeId(peerHello.origin());
    planner =
        peerHello.observesEachChange()
            ? null
            : new CatchUpPlanner(local, shipper, frames.getWindow());
  }

  /** Runs before each round of shipping. */
  void update() throws SQLException {
    if (planner != null) {
      planner.reviseDecision();
    }
  }

  /** Runs with each progress report. */
  void sendOffer() {
    VersionVector withheld = shipper.getWithheld();
    if (local.applied().hasRows() && !withheld.isEmpty()) {
      frames.write(new Message.SnapshotOffer(withheld.limitOrigins(MAX_OFFERED_ORIGIN_COUNT)));
    }
  }

  /** Answers offers and requests. {@link Receiver} handles the headers, with their chunks. */
  void handleMessage(Message.SnapshotMessage message) {
    if (message instanceof Message.SnapshotOffer offer) {
      if (local.snapshotReceiver().acceptOffer(peerId, offer.withheld())) {
        frames.write(new Message.SnapshotRequest(local.applied().get()));
      }
    } else if (message instanceof Message.SnapshotRequest request) {
      local
          .snapshotSender()
          .prepareSnapshot(
              peerId,
              request.applied(),
              header -> linkThread.execute(() -> shipper.startSnapshot(header)));
    }
  }
}
