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
import org.rowship.core.topology.Admission;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Revocations;

/**
 * Turns the connections that {@link MembershipState} admits into links, at most one for each peer.
 */
final class LinkRegistry {
  // Static, because the agent creates a new manager for each database session.
  private static final ThrottledLog STATE_LOG = new ThrottledLog(10, Duration.ofHours(1));
  private static final ThrottledLog FAILURE_LOG = new ThrottledLog(1, Duration.ofHours(6));

  private final MembershipState membership;
  private final LinkAcceptor acceptor;

  private final Set<Connection> connections = new HashSet<>();
  private final Set<Connection> retiredLinks = new HashSet<>();
  private final Map<Integer, Connection> linksByPeerId = new HashMap<>();
  private final Map<Integer, CloseReason> lastReasons = new ConcurrentHashMap<>();
  private final CloneCheck cloneCheck = new CloneCheck(this::findMemberLink);

  private volatile EnrolmentHandler enrolmentHandler =
      (invitation, request) ->
          CompletableFuture.failedFuture(
              new IllegalStateException("the agent is starting; try again"));

  LinkRegistry(MembershipState membership, LinkAcceptor acceptor) {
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

  @Nullable Connection findLink(int peerId) {
    return linksByPeerId.get(peerId);
  }

  /** Omits the link of a retired office, which carries no ping. */
  private @Nullable Connection findMemberLink(int peerId) {
    Connection link = findLink(peerId);
    return retiredLinks.contains(link) ? null : link;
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
    Connection link = findLink(connection.getPeerId());
    if (link != null) {
      // It ends if the attempt has a newer key.
      checkAdmission(link);
    }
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
    if (!connection.isOpen() && !connection.hasSentHello()) {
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
    for (Connection link : List.copyOf(linksByPeerId.values())) {
      if (!retiredLinks.contains(link)) {
        link.sendRevocations(revocations);
      }
    }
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

  /** Makes {@code connection} its peer's link, in place of any older link or concurrent attempt. */
  LinkListener openLink(Connection connection) {
    int peerId = connection.getPeerId();
    Connection previous = linksByPeerId.get(peerId);
    if (previous != null) {
      previous.closeNow("replaced by a newer link");
    }
    linksByPeerId.put(peerId, connection);
    if (connection.isDialed()) {
      cloneCheck.recordParentLink();
      cancelAttempts(connection);
    }
    lastReasons.remove(peerId);
    STATE_LOG.logMessage("Link to " + membership.get().getName(peerId) + " is up");
    Office peer = membership.get().findOffice(peerId);
    if (peer != null && peer.retired()) {
      retiredLinks.add(connection);
      return acceptor.onOpenRetired(connection);
    }
    return acceptor.onOpen(connection);
  }

  /** Closes every dialed connection except {@code link}. */
  void cancelAttempts(Connection link) {
    for (Connection attempt : getConnections()) {
      if (attempt.isDialed() && !attempt.isOpen() && !attempt.equals(link)) {
        attempt.closeNow("another connection attempt succeeded");
      }
    }
  }

  void removeConnection(Connection connection, CloseReason reason) {
    connections.remove(connection);
    retiredLinks.remove(connection);
    int peerId = connection.getPeerId();
    if (linksByPeerId.remove(peerId, connection)) {
      lastReasons.put(peerId, reason);
      STATE_LOG.logMessage(
          "Link to " + membership.get().getName(peerId) + " is down: " + reason.text());
    } else if (peerId != Office.NONE) {
      recordFailure(peerId, reason);
      cloneCheck.checkCloseReason(connection, reason);
    } else if (reason.text().startsWith("TLS")) {
      FAILURE_LOG.logMessage(
          "Refused a connection from " + connection.getRemoteHost() + ": " + reason.text());
    }
  }

  /** Records why there is no link to {@code peerId}, unless there is one. */
  void recordFailure(int peerId, CloseReason reason) {
    if (!linksByPeerId.containsKey(peerId)) {
      lastReasons.put(peerId, reason);
      FAILURE_LOG.logMessage(
          "No link to " + membership.get().getName(peerId) + ": " + reason.text());
    }
  }
}
