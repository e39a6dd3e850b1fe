package org.rowship.replication.ship;

import java.sql.SQLException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.SnapshotSender;

/** Negotiates snapshot transfers on one link. Only the link's thread calls it. */
final class SnapshotProtocol {
  /** An offer is repeated until it is met, so a sample of what the peer lacks is sufficient. */
  private static final int MAX_OFFERED_ORIGIN_COUNT = 256;

  private final LocalOffice local;
  private final int peerId;
  private final Shipper shipper;
  private final FrameWriter frames;
  private final Executor linkThread;
  private final CatchUpPlanner planner;
  private final Message.Hello peerHello;
  private Message.@Nullable SnapshotPreference peerPreference;
  private Message.@Nullable SnapshotPreference sentPreference;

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
    this.peerHello = peerHello;
    planner = new CatchUpPlanner(local, shipper, frames.getWindow());
  }

  /** Runs before each round of shipping. */
  void reviseDecision() throws SQLException {
    if (peerPreference != null) {
      local.snapshotReceiver().getTarget().recordPreference(peerId, peerPreference);
      if (!peerPreference.observesEachChange() && !peerPreference.blocksWriters()) {
        planner.reviseDecision(peerPreference.canExchange());
      }
    }
  }

  /** Runs with each progress report. */
  void sendOffer() {
    Message.SnapshotPreference preference =
        local.snapshotReceiver().getTarget().getPreference(peerId);
    if (!preference.equals(sentPreference)) {
      frames.write(preference);
      sentPreference = preference;
    }
    VersionVector withheld =
        local.applied().hasRows() ? shipper.getWithheld() : VersionVector.EMPTY;
    if (!peerHello.hasRows() || (peerPreference != null && peerPreference.canExchange())) {
      withheld =
          withheld.union(
              local.snapshotSender().getRelayedChanges(peerId, shipper.getMark().versionVector()));
    }
    if (!withheld.isEmpty()) {
      frames.write(new Message.SnapshotOffer(withheld.limitOrigins(MAX_OFFERED_ORIGIN_COUNT)));
    }
  }

  /** Answers offers and requests. {@link Receiver} handles the headers, with their chunks. */
  void handleMessage(Message.SnapshotMessage message, boolean peerHasRows) {
    if (message instanceof Message.SnapshotOffer offer) {
      // Until the peer reports its first copy, HistoryCheck has not seen which of this office's
      // change IDs it claims. A merge would drop the rows under reused ones.
      if ((peerHasRows || !local.applied().hasRows())
          && local.snapshotReceiver().acceptOffer(peerId, offer.withheld())) {
        frames.write(new Message.SnapshotRequest(local.applied().get()));
      }
    } else if (message instanceof Message.SnapshotPreference preference) {
      peerPreference = preference;
      shipper.setObserved(preference.observesEachChange());
    } else if (message instanceof Message.SnapshotRequest request) {
      local
          .snapshotSender()
          .prepareSnapshot(
              peerId,
              request.applied(),
              peerHello.chunkCounts(),
              new SnapshotSender.Subscriber(
                  header -> linkThread.execute(() -> sendHeader(header)),
                  () -> linkThread.execute(SnapshotProtocol::closeLink)));
    }
  }

  private void sendHeader(SnapshotHeader header) {
    planner.limitWithheld(header.covered());
    shipper.startSnapshot(header);
  }

  /** Only a closed link makes the peer give up a snapshot. */
  private static void closeLink() {
    throw new LinkException("the first copy that this office was relaying is interrupted");
  }
}
