package org.rowship.replication.ship;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.SnapshotSender;
import org.rowship.replication.snapshot.SnapshotTarget;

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

  /** That of the partial office at either end. */
  private final Subscription subscription;

  /** Set at a partial office. */
  private final @Nullable UpwardSnapshots upward;

  private final Queue<SnapshotHeader> dueHeaders = new ArrayDeque<>();

  private Message.@Nullable SnapshotPreference peerPreference;
  private Message.@Nullable SnapshotPreference sentPreference;

  SnapshotProtocol(
      LocalOffice local,
      Message.Hello peerHello,
      Peer peer,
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
    Subscription own = local.subsets().subscription;
    subscription = own.isPartial() ? own : peerHello.subscription();
    upward = own.isPartial() ? new UpwardSnapshots(local, peer) : null;
    planner = new CatchUpPlanner(local, peerId, shipper, frames.getWindow());
  }

  /** Runs before each round of shipping. */
  void reviseDecision(@Nullable MarkerExchange markers) throws SQLException {
    SnapshotHeader dueHeader = upward == null ? null : upward.takeDueHeader();
    if (dueHeader != null) {
      dueHeaders.add(dueHeader);
    }
    for (SnapshotHeader header; (header = dueHeaders.poll()) != null; ) {
      if (markers != null) {
        markers.markSnapshot(header.covered());
      }
      shipper.startSnapshot(header);
    }
    if (peerPreference != null) {
      SnapshotTarget target = local.snapshotReceiver().getTarget();
      target.recordPreference(peerId, peerPreference);
      // A failover or a move can relay the peer's copy of a segment to any office.
      shipper.setObserved(peerPreference.observesEachChange() || target.hasObserver());
      // A partial office's own snapshot can wait for its surplus.
      if (upward == null
          && !peerPreference.observesEachChange()
          && !peerPreference.blocksWriters()) {
        planner.reviseDecision(peerPreference.canExchange());
      }
    }
  }

  /** Runs with each progress report. */
  void sendOffer(boolean peerHasRows) {
    Message.SnapshotPreference preference =
        local.snapshotReceiver().getTarget().getPreference(peerId);
    if (!preference.equals(sentPreference)) {
      frames.write(preference);
      sentPreference = preference;
    }
    VersionVector withheld =
        local.applied().hasRows() ? shipper.getWithheld() : VersionVector.EMPTY;
    if (upward != null) {
      // A first copy never comes from a partial office.
      withheld =
          peerHasRows
              ? upward.selectOffer(withheld, shipper.getMark().versionVector())
              : VersionVector.EMPTY;
    } else if (!subscription.isPartial()) {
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
    } else if (message instanceof Message.SnapshotStart start) {
      checkHeader(start.header());
    } else if (message instanceof Message.SnapshotRequest request) {
      if (upward != null) {
        upward.recordRequest();
      }
      local
          .snapshotSender()
          .prepareSnapshot(
              peerId,
              request.applied(),
              peerHello.chunkCounts(),
              new SnapshotSender.Subscriber(
                  subscription,
                  header -> linkThread.execute(() -> sendHeader(header)),
                  () -> linkThread.execute(SnapshotProtocol::closeLink)));
    }
  }

  /** The merge of a snapshot with other keys would claim rows that this office has not got. */
  private void checkHeader(SnapshotHeader header) {
    if (!header.subscription().equals(subscription)) {
      throw new LinkException(
          "a snapshot has the subscription "
              + header.subscription()
              + ", expected "
              + subscription);
    } else if (peerHello.subscription().isPartial() && !local.applied().hasRows()) {
      throw new LinkException(
          "office " + peerId + " has a subscription, and cannot send a first copy");
    }
  }

  private void sendHeader(SnapshotHeader header) {
    if (upward != null) {
      upward.holdHeader(header);
      return;
    }
    planner.limitWithheld(header.covered());
    dueHeaders.add(header);
  }

  /** Only a closed link makes the peer give up a snapshot. */
  private static void closeLink() {
    throw new LinkException("the snapshot that this office was relaying is interrupted");
  }
}
