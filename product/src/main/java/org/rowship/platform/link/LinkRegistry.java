package org.rowship.platform.link;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.topology.Admission;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Revocations;
import org.rowship.core.topology.Topology;

/**
 * Turns the connections that {@link MembershipState} admits into links, at most one for each peer.
 * Each peer has at most one established connection in each direction.
 */
final class LinkRegistry {
  // Static, because the agent creates a new manager for each database session.
  private static final ThrottledLog STATE_LOG = new ThrottledLog(10, Duration.ofHours(1));
  private static final ThrottledLog FAILURE_LOG = new ThrottledLog(1, Duration.ofHours(6));

  private final int officeId;
  private final MembershipState membership;
  private final LinkAcceptor acceptor;

  private final Set<Connection> connections = new HashSet<>();
  private final Set<Connection> retiredLinks = new HashSet<>();
  private final Map<Integer, Connection> linksByPeerId = new HashMap<>();
  private final Map<Integer, CloseReason> lastReasons = new ConcurrentHashMap<>();
  private final CloneCheck cloneCheck = new CloneCheck(this::findAcceptedMember);
  private final Map<Integer, RouteStatus.Candidate> failedDials = new HashMap<>();
  private Runnable routePublisher = () -> {};
  private Runnable routeUpdateRequester = () -> {};

  private volatile EnrolmentHandler enrolmentHandler =
      (invitation, request) ->
          CompletableFuture.failedFuture(
              new IllegalStateException("the agent is starting; try again"));

  LinkRegistry(int officeId, MembershipState membership, LinkAcceptor acceptor) {
    this.officeId = officeId;
    this.membership = membership;
    this.acceptor = acceptor;
  }

  @Nullable CloseReason getLastCloseReason(int peerId) {
    return lastReasons.get(peerId);
  }

  Promotions getPromotions() {
    return membership.getPromotions();
  }

  EnrolmentHandler getEnrolmentHandler() {
    return enrolmentHandler;
  }

  void setEnrolmentHandler(EnrolmentHandler handler) {
    enrolmentHandler = handler;
  }

  /**
   * @param publisher runs once a link is registered, before its session starts
   * @param updateRequester runs after each other event that can change the route
   */
  void setRouteCallbacks(Runnable publisher, Runnable updateRequester) {
    routePublisher = publisher;
    routeUpdateRequester = updateRequester;
  }

  void requestRouteUpdate() {
    routeUpdateRequester.run();
  }

  List<Connection> getEstablishedConnections() {
    return connections.stream().filter(Connection::isEstablished).toList();
  }

  @Nullable Connection findEstablished(int peerId, boolean isDialed) {
    return connections.stream()
        .filter(
            other ->
                other.isEstablished()
                    && other.getPeerId() == peerId
                    && other.isDialed() == isDialed)
        .findFirst()
        .orElse(null);
  }

  /** Returns the links, without those of retired offices. */
  List<Connection> getMemberLinks() {
    return linksByPeerId.values().stream().filter(link -> !retiredLinks.contains(link)).toList();
  }

  /** Omits the link of a retired office, which carries no ping in release 0.3.0. */
  private @Nullable Connection findAcceptedMember(int peerId) {
    Connection connection = findEstablished(peerId, /* isDialed= */ false);
    return retiredLinks.contains(connection) ? null : connection;
  }

  /** Returns the reason that names the parent of {@code peerId}, if this office is its fallback. */
  @Nullable CloseReason findReferral(int peerId) {
    Topology topology = membership.get();
    Office peer = topology.findOffice(peerId);
    Office own = topology.findOffice(officeId);
    return peer == null || own == null || !topology.getFallbackIds(peerId).contains(officeId)
        ? null
        : CloseReason.ofWrongParent(peer, own, topology.findOffice(peer.parentId()));
  }

  RouteStatus.Candidate describeFailedDial(int candidateId) {
    return failedDials.getOrDefault(
        candidateId, new RouteStatus.Candidate(candidateId, RouteStatus.State.UNREACHABLE, null));
  }

  CloneCheck getCloneCheck() {
    return cloneCheck;
  }

  List<Connection> getConnections() {
    return List.copyOf(connections);
  }

  void addConnection(Connection connection) {
    connections.add(connection);
  }

  /** A child of format 4 states its revocations first, because they can confirm the tree. */
  void startAttempt(Connection connection) {
    membership.recordPeer(connection.getPeerKey(), connection.isDialed());
    // They end if the attempt has a newer key.
    getEstablishedConnections().stream()
        .filter(other -> other.getPeerId() == connection.getPeerId())
        .forEach(this::checkAdmission);
    if (!connection.hasFormat4()) {
      recordRevocations(connection, Revocations.EMPTY);
    } else if (!(decideAdmission(connection) instanceof Admission.Unconfirmed)) {
      continueAttempt(connection);
    }
  }

  void recordRevocations(Connection connection, Revocations revocations) {
    membership.recordRevocations(connection.getPeerKey(), revocations);
    // A revoked peer must not get the messages that follow on this connection.
    List.copyOf(linksByPeerId.values()).forEach(this::checkAdmission);
    sendRevocations();
    if (!connection.isEstablished() && !connection.hasSentHello()) {
      continueAttempt(connection);
    }
  }

  private void continueAttempt(Connection connection) {
    if (!checkAdmission(connection)) {
      return;
    } else if (connection.isDialed()) {
      connection.sendRevocations(membership.getRevocations());
      cloneCheck.startDialedAttempt(connection);
    } else {
      cloneCheck.decideAttempt(connection);
    }
  }

  /** Tells each member whose link is open what has changed. */
  void sendRevocations() {
    Revocations revocations = membership.getRevocations();
    getMemberLinks().forEach(link -> link.sendRevocations(revocations));
  }

  void recordPeerRefusal(Connection connection, CloseReason reason) {
    membership.recordRefusal(connection.getPeerKey(), reason);
  }

  /** Closes {@code connection} and returns false unless it may become or stay a link. */
  boolean checkAdmission(Connection connection) {
    Admission admission = decideAdmission(connection);
    if (admission instanceof Admission.Refused refused) {
      connection.closeNow(refused.reason());
    } else if (admission instanceof Admission.Unconfirmed unconfirmed) {
      connection.closeNow(unconfirmed.reason());
    } else if (admission instanceof Admission.LateEdits late
        && !connection.isDialed()
        && connection.isOpen()
        && !retiredLinks.contains(connection)) {
      // The link is a member's, and would go on delivering rows.
      connection.closeNow(CloseReason.ofRetirement(late.child()));
    }
    return !connection.isClosed();
  }

  private Admission decideAdmission(Connection connection) {
    return membership.decideAdmission(connection.getPeerKey(), connection.isDialed());
  }

  /** Closes the older connection in the same direction, and each concurrent attempt. */
  void establishConnection(Connection connection) {
    int peerId = connection.getPeerId();
    for (Connection other : getEstablishedConnections()) {
      if (other.getPeerId() == peerId
          && other.isDialed() == connection.isDialed()
          && !other.equals(connection)) {
        other.closeNow("replaced by a newer link");
      }
    }
    if (connection.isDialed()) {
      cloneCheck.recordDialedConnection(peerId);
      cancelAttempts(peerId);
      failedDials.remove(peerId);
    }
  }

  /** Makes {@code connection} its peer's link, in place of one in the opposite direction. */
  LinkListener openLink(Connection connection) {
    int peerId = connection.getPeerId();
    Connection previous = linksByPeerId.get(peerId);
    if (previous != null) {
      previous.closeNow("replaced by a newer link");
    }
    linksByPeerId.put(peerId, connection);
    lastReasons.remove(peerId);
    STATE_LOG.logMessage("Link to " + membership.get().getName(peerId) + " is up");
    Office peer = membership.get().findOffice(peerId);
    if (peer != null && peer.retired()) {
      retiredLinks.add(connection);
      return acceptor.onOpenRetired(connection);
    }
    routePublisher.run();
    return acceptor.onOpen(connection);
  }

  /** Closes each dialed connection to {@code peerId} that is not established. */
  void cancelAttempts(int peerId) {
    for (Connection attempt : getConnections()) {
      if (attempt.isDialed() && !attempt.isEstablished() && attempt.getPeerId() == peerId) {
        attempt.closeNow("another connection attempt succeeded");
      }
    }
  }

  void removeConnection(Connection connection, CloseReason reason) {
    connections.remove(connection);
    retiredLinks.remove(connection);
    int peerId = connection.getPeerId();
    requestRouteUpdate();
    if (linksByPeerId.remove(peerId, connection)) {
      lastReasons.put(peerId, reason);
      STATE_LOG.logMessage(
          "Link to " + membership.get().getName(peerId) + " is down: " + reason.text());
    } else if (peerId != Office.NONE) {
      Topology topology = membership.get();
      if (connection.isDialed()) {
        recordFailedDial(peerId, reason, connection.isRefused());
      } else if (!connection.hasSentHello() || topology.getParentId(peerId) == officeId) {
        recordFailure(peerId, reason);
      }
      cloneCheck.checkCloseReason(connection, reason, topology.getParentId(officeId) == peerId);
    } else if (reason.text().startsWith("TLS")) {
      FAILURE_LOG.logMessage(
          "Refused a connection from " + connection.getRemoteHost() + ": " + reason.text());
    }
  }

  void recordFailedDial(int peerId, CloseReason reason, boolean isRefused) {
    if (findEstablished(peerId, /* isDialed= */ true) == null) {
      RouteStatus.State state =
          isRefused ? RouteStatus.State.REFUSED : RouteStatus.State.UNREACHABLE;
      failedDials.put(peerId, new RouteStatus.Candidate(peerId, state, reason.text()));
      recordFailure(peerId, reason);
    }
  }

  /** Records why there is no link to {@code peerId}, unless there is one. */
  private void recordFailure(int peerId, CloseReason reason) {
    if (!linksByPeerId.containsKey(peerId)) {
      lastReasons.put(peerId, reason);
      FAILURE_LOG.logMessage(
          "No link to " + membership.get().getName(peerId) + ": " + reason.text());
    }
  }
}
