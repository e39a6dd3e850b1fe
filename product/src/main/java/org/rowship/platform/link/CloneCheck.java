package org.rowship.platform.link;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.CloseReason;

/**
 * Tells a child that reconnects from a second agent of that child. While the child's connection is
 * responsive, open or idle, a new attempt gets no hello: either the connection ends, or its agent
 * answers a ping and the attempt is refused. Received bytes alone are no proof, because a socket
 * drains after its process has ended. Runs on the event loop.
 */
final class CloneCheck {

  private final IntFunction<@Nullable Connection> acceptedByPeerId;
  private final Map<Connection, CompletableFuture<CloseReason>> pingsByAttempt = new HashMap<>();
  private volatile @Nullable CloneHandler handler;

  /** Tells this agent from a copy with the same priority. It is never the unknown ID. */
  private final long runId = new SecureRandom().nextLong() | 1;

  /** The candidates that have had an established connection on which they could ping this agent. */
  private final Set<Integer> connectedPeerIds = new HashSet<>();

  /** The candidates to which an agent with a lower priority is connected. */
  private final Set<Integer> outrankedPeerIds = new HashSet<>();

  CloneCheck(IntFunction<@Nullable Connection> acceptedByPeerId) {
    this.acceptedByPeerId = acceptedByPeerId;
  }

  long getRunId() {
    return runId;
  }

  void setHandler(CloneHandler handler) {
    this.handler = handler;
  }

  /** Sends the hello to the authenticated child of {@code attempt}, refuses it, or defers both. */
  void decideAttempt(Connection attempt) {
    CloneHandler current = handler;
    Connection link = acceptedByPeerId.apply(attempt.getPeerId());
    CompletableFuture<CloseReason> ping = pingsByAttempt.remove(attempt);
    if (attempt.isClosed() || attempt.isEstablished()) {
      return;
    }
    if (current == null || link == null || !link.isResponsive()) {
      attempt.sendHello();
    } else if (ping != null && !ping.isDone()) {
      pingsByAttempt.put(attempt, ping);
    } else if (ping == null || ping.isCompletedExceptionally()) {
      pingsByAttempt.put(attempt, requestRefusal(link, current));
    } else {
      attempt.closeNow(ping.join());
    }
  }

  private static CompletableFuture<CloseReason> requestRefusal(
      Connection link, CloneHandler handler) {
    long peerRunId = link.getPeerRunId();
    CompletableFuture<Long> pong =
        link.hasFormat4()
            ? link.getRouteFrames().requestPriority()
            : handler.requestPriority(link.getPeerId());
    return pong.thenApply(priority -> CloseReason.ofClone(priority, peerRunId));
  }

  void answerPing(Connection connection) {
    CloneHandler current = handler;
    if (current != null) {
      connection.getRouteFrames().answerPing(current.priority());
    }
  }

  void decidePendingAttempts() {
    List.copyOf(pingsByAttempt.keySet()).forEach(this::decideAttempt);
  }

  void startDialedAttempt(Connection attempt) {
    if (outrankedPeerIds.remove(attempt.getPeerId())) {
      attempt.answerEarly();
    }
  }

  void recordDialedConnection(int peerId) {
    connectedPeerIds.add(peerId);
  }

  /**
   * Only the parent decides between equal priorities, or two copies that start together could both
   * halt.
   */
  void checkCloseReason(Connection attempt, CloseReason reason, boolean isParent) {
    CloneHandler current = handler;
    if (current == null || reason.kind() != CloseReason.Kind.CLONE || !attempt.isDialed()) {
      return;
    }
    if (current.priority() > reason.priority()) {
      outrankedPeerIds.add(attempt.getPeerId());
    } else if (current.priority() < reason.priority()
        || (isParent && isOtherAgent(attempt.getPeerId(), reason))) {
      current.onRefusal(attempt.getPeerId());
    }
  }

  /** An agent that dials during a stall answers the ping itself, once its connection recovers. */
  private boolean isOtherAgent(int peerId, CloseReason reason) {
    return reason.runId() == CloseReason.UNKNOWN_RUN_ID
        ? !connectedPeerIds.contains(peerId)
        : reason.runId() != runId;
  }
}
