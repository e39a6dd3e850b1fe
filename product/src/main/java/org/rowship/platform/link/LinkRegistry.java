package org.rowship.platform.link;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/** Decides which connections become links, and keeps at most one for each peer. */
final class LinkRegistry {
  // Static, because the agent creates a new manager for each database session.
  private static final ThrottledLog STATE_LOG = new ThrottledLog(10, Duration.ofHours(1));
  private static final ThrottledLog FAILURE_LOG = new ThrottledLog(1, Duration.ofHours(6));

  private final int officeId;
  private final Supplier<Topology> topology;
  private final LinkAcceptor acceptor;
  private final PeerCheck peerCheck;
  private final Set<Connection> connections = new HashSet<>();
  private final Set<Connection> retiredLinks = new HashSet<>();
  private final Map<Integer, Connection> linksByPeerId = new HashMap<>();
  private final Map<Integer, CloseReason> lastReasons = new ConcurrentHashMap<>();
  private final CloneCheck cloneCheck = new CloneCheck(this::findMemberLink);

  private volatile EnrolmentHandler enrolmentHandler =
      (invitation, request) ->
          CompletableFuture.failedFuture(
              new IllegalStateException("the agent is starting; try again"));

  LinkRegistry(
      int officeId, Supplier<Topology> topology, LinkAcceptor acceptor, PeerCheck peerCheck) {
    this.peerCheck = peerCheck;
    this.officeId = officeId;
    this.topology = topology;
    this.acceptor = acceptor;
  }

  @Nullable CloseReason getLastCloseReason(int peerId) {
    return lastReasons.get(peerId);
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

  /**
   * Closes {@code connection} and returns false unless its peer is the parent, a child, or a
   * retired office that may hand over its edits.
   */
  boolean checkAdmission(Connection connection) {
    if (!connection.isOpen()) {
      CloseReason refusal = peerCheck.findRefusal(connection.getPeerId(), connection.isDialed());
      if (refusal != null) {
        connection.closeNow(refusal);
        return false;
      }
    }
    Topology current = topology.get();
    int childId = connection.isDialed() ? officeId : connection.getPeerId();
    int parentId = connection.isDialed() ? connection.getPeerId() : officeId;
    Office child = current.findOffice(childId);
    Office parent = current.findOffice(parentId);
    if (child == null || parent == null) {
      connection.closeNow(
          "office " + (child == null ? childId : parentId) + " is not a member of the network");
    } else if (child.retired()
        && !parent.retired()
        && (connection.isDialed() || acceptor.acceptsLateEdits(childId))) {
      // Only the parent decides, because a retired office does not learn of a later choice.
      if (!connection.isDialed() && connection.isOpen() && !retiredLinks.contains(connection)) {
        connection.closeNow(CloseReason.ofRetirement(child));
      }
    } else if (child.retired() || parent.retired()) {
      connection.closeNow(CloseReason.ofRetirement(child.retired() ? child : parent));
    } else if (child.parentId() != parentId) {
      connection.closeNow(
          CloseReason.ofWrongParent(child, parent, current.findOffice(child.parentId())));
    }
    return !connection.isClosed();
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
    STATE_LOG.logMessage("Link to " + topology.get().getName(peerId) + " is up");
    Office peer = topology.get().findOffice(peerId);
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
          "Link to " + topology.get().getName(peerId) + " is down: " + reason.text());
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
      FAILURE_LOG.logMessage("No link to " + topology.get().getName(peerId) + ": " + reason.text());
    }
  }
}
