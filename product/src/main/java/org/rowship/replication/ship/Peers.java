package org.rowship.replication.ship;

import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.Route;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.Message;
import org.rowship.core.token.LinkPeers;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.link.Link;
import org.rowship.platform.link.LinkAcceptor;
import org.rowship.platform.link.LinkListener;
import org.rowship.platform.link.StopReason;
import org.rowship.platform.routing.TreeRouter;
import org.rowship.platform.task.TaskStarter;
import org.rowship.storage.catalog.TokenResumption;

/** Runs a session on each open link, and reports on the neighbors. */
public final class Peers implements LinkAcceptor {
  private final int officeId;
  private final LocalOffice local;
  private final Supplier<Route> route;

  private final Function<Link, LinkListener> lateEditSessions;
  private final TaskStarter tasks;
  private final TreeRouter router;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final SentCounters sentCounters = new SentCounters();
  private volatile boolean areTokensResumed;

  public Peers(
      LocalOffice local,
      Supplier<Route> route,
      Function<Link, LinkListener> lateEditSessions,
      TaskStarter tasks) {
    this.lateEditSessions = lateEditSessions;

    officeId = ChangeId.getOfficeId(local.origin());
    this.local = local;
    this.route = route;
    this.tasks = tasks;
    for (int readerId : local.marks().getReaderIds()) {
      if (readerId != officeId) {
        sentCounters.addCounters(
            local.marks().getAcknowledged(readerId).getCounters(local.origin()));
      }
    }
    router = new TreeRouter(officeId, route, this::forwardMessage);
  }

  public TreeRouter getRouter() {
    return router;
  }

  @Override
  public LinkListener onOpen(Link link) {
    // The reference is cleared so that sessions do not form a chain that grows with each link.
    AtomicReference<@Nullable PeerSession> previous =
        new AtomicReference<>(getPeer(link.getPeerId()).session);
    PeerSession session = createSession(link);
    tasks.start("peer-" + link.getPeerId(), () -> session.run(previous.getAndSet(null)));
    return session;
  }

  /** Returns the peer's new session, which the caller runs. */
  public PeerSession createSession(Link link) {
    int peerId = link.getPeerId();
    Peer peer = getPeer(peerId);
    PeerSession session =
        new PeerSession(
            local,
            link,
            peer,
            sentCounters,
            () -> route.get().getUplinkId(peerId) == officeId,
            () -> isCaughtUpFor(peerId),
            router::routeMessage);
    peer.session = session;
    return session;
  }

  @Override
  public LinkListener onOpenRetired(Link link) {
    return lateEditSessions.apply(link);
  }

  /** Returns what {@code peerId} has applied, by its last report. Only an uplink reports that. */
  public VersionVector getAppliedVersionVector(int peerId) {
    return getPeer(peerId).applied;
  }

  /** Reads whether this incarnation has caught up before, or an operator has vouched for it. */
  public void refreshResumption(Connection connection) throws SQLException {
    if (!areTokensResumed) {
      areTokensResumed = TokenResumption.areTokensResumed(connection);
    }
  }

  /**
   * Returns whether the peer may resume its tokens on this office's version vector. Both may have
   * old disks, so this office first merges its other neighbors.
   */
  private boolean isCaughtUpFor(int peerId) {
    return areTokensResumed || getUnmergedNeighborIds().stream().allMatch(id -> id == peerId);
  }

  /** Returns what the peer had when it first stated that it is caught up, or null until then. */
  public @Nullable VersionVector getFirstVersionVector(int peerId) {
    return getPeer(peerId).firstVersionVector;
  }

  /** Returns the neighbors whose first stated version vector is not yet applied here. */
  public List<Integer> getUnmergedNeighborIds() {
    return route.get().getNeighborIds().stream()
        .filter(
            peerId -> {
              VersionVector first = getFirstVersionVector(peerId);
              return first == null || !local.applied().get().containsAll(first);
            })
        .toList();
  }

  /** Returns whether a snapshot from or for {@code peerId} has yet to be merged. */
  public boolean hasSnapshotTransfer(int peerId) {
    Peer peer = getPeer(peerId);
    VersionVector logged = peer.logged;
    return local.snapshotReceiver().getProgress(peerId) != null
        || (logged != null && !logged.containsAll(peer.sentSnapshot));
  }

  /** Does nothing if there is no link to {@code peerId}. The child dials again. */
  public void closeLink(int peerId, String reason) {
    PeerSession session = getPeer(peerId).session;
    if (session != null) {
      session.closeLink(reason);
    }
  }

  public List<Integer> getConnectedIds() {
    return peers.keySet().stream().filter(peerId -> getPeer(peerId).isConnected()).toList();
  }

  public LinkPeers getLinkPeers() {
    return new LinkPeers(
        Set.copyOf(Maps.filterValues(peers, Peer::canAddToLog).keySet()),
        Set.copyOf(Maps.filterValues(peers, peer -> peer.logged != null).keySet()));
  }

  /** {@code linkErrors} gives the reason why no link to a peer could be opened. */
  public List<PeerStatus> getStatuses(IntFunction<@Nullable String> linkErrors) {
    List<PeerStatus> statuses = new ArrayList<>();
    for (int peerId : route.get().getNeighborIds()) {
      Peer peer = getPeer(peerId);
      ChannelPosition backlog = getAcknowledged(peerId).getBacklog(local.log().getChannelEnds());
      String linkError = linkErrors.apply(peerId);
      statuses.add(
          new PeerStatus(
              peerId,
              peer.isConnected(),
              peer.lastContact,
              // A refused dial is only the effect of a database that is down.
              linkError == null || StopReason.isDatabaseDown(peer.lastError)
                  ? peer.lastError
                  : linkError,
              backlog.rowTotal(),
              backlog.byteTotal(),
              backlog.rowTotal() == 0 ? null : Instant.now().minus(peer.backlogAge),
              peer.sentRows.sum(),
              peer.sentBytes.sum(),
              peer.receivedRows.sum(),
              peer.receivedBytes.sum(),
              peer.isConnected()
                  && peer.isSaturated
                  && peer.largeTransactions.isEmpty()
                  && !hasSnapshotTransfer(peerId),
              local.snapshotReceiver().getProgress(peerId),
              peer.isConnected() ? List.copyOf(peer.largeTransactions.values()) : List.of()));
    }
    return statuses;
  }

  /** Looks up when the oldest entry beyond each neighbor's mark was logged. */
  public void refreshBacklogAges(Connection connection) throws SQLException {
    for (int peerId : route.get().getNeighborIds()) {
      Mark mark = getAcknowledged(peerId);
      int[] channels =
          local.log().getChannelEnds().entrySet().stream()
              .filter(end -> end.getValue().position() > mark.getPosition(end.getKey()).position())
              .mapToInt(Map.Entry::getKey)
              .toArray();
      if (channels.length == 0) {
        getPeer(peerId).backlogAge = Duration.ZERO;
        continue;
      }
      long[] positions =
          Arrays.stream(channels)
              .mapToLong(channel -> mark.getPosition(channel).position())
              .toArray();
      List<Instant> times =
          Sql.query(
              connection,
              """
          SELECT s.logged_at FROM unnest(?, ?) m (lane, position), LATERAL (
            SELECT logged_at FROM rowship.segment WHERE lane = m.lane AND position > m.position ORDER BY position LIMIT 1) s
          ORDER BY 1 LIMIT 1
          """,
              row -> row.getTimestamp(1).toInstant(),
              channels,
              positions);
      // The age is kept, not the time: that entry may be acknowledged before the next lookup.
      getPeer(peerId).backlogAge =
          times.isEmpty() ? Duration.ZERO : Duration.between(times.get(0), Instant.now());
    }
  }

  private Mark getAcknowledged(int peerId) {
    return Objects.requireNonNullElse(getPeer(peerId).acknowledged, local.marks().get(peerId));
  }

  private void forwardMessage(int peerId, Message.Routed message) {
    PeerSession session = getPeer(peerId).session;
    if (session != null) {
      session.sendRouted(message);
    }
  }

  private Peer getPeer(int peerId) {
    return peers.computeIfAbsent(peerId, id -> new Peer());
  }
}
