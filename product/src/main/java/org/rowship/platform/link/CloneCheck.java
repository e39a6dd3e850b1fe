package org.rowship.platform.link;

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
  private final Map<Connection, CompletableFuture<Long>> pingsByAttempt = new HashMap<>();
  private volatile @Nullable CloneHandler handler;
  private boolean hasOpenedParentLink;

  /** The candidates to which an agent with a lower priority is connected. */
  private final Set<Integer> outrankedPeerIds = new HashSet<>();

  CloneCheck(IntFunction<@Nullable Connection> acceptedByPeerId) {
    this.acceptedByPeerId = acceptedByPeerId;
  }

  void setHandler(CloneHandler handler) {
    this.handler = handler;
  }

  /** Sends the hello to the authenticated child of {@code attempt}, refuses it, or defers both. */
  void decideAttempt(Connection attempt) {
    CloneHandler current = handler;
    Connection link = acceptedByPeerId.apply(attempt.getPeerId());
    CompletableFuture<Long> ping = pingsByAttempt.remove(attempt);
    if (attempt.isClosed() || attempt.isEstablished()) {
      return;
    }
    if (current == null || link == null || !link.isResponsive()) {
      attempt.sendHello();
    } else if (ping != null && !ping.isDone()) {
      pingsByAttempt.put(attempt, ping);
    } else if (ping == null || ping.isCompletedExceptionally()) {
      pingsByAttempt.put(attempt, requestPriority(link, current));
    } else {
      attempt.closeNow(CloseReason.ofClone(ping.join()));
    }
  }

  private static CompletableFuture<Long> requestPriority(Connection link, CloneHandler handler) {
    return link.hasFormat4()
        ? link.getRouteFrames().requestPriority()
        : handler.requestPriority(link.getPeerId());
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

  void recordParentLink() {
    hasOpenedParentLink = true;
  }

  /**
   * An agent that has had a link may have answered the ping itself, and ignores an equal priority.
   * So does one that a fallback refuses, or two copies that start together could both halt.
   */
  void checkCloseReason(Connection attempt, CloseReason reason, boolean isParent) {
    CloneHandler current = handler;
    if (current == null || reason.kind() != CloseReason.Kind.CLONE || !attempt.isDialed()) {
      return;
    }
    if (current.priority() > reason.priority()) {
      outrankedPeerIds.add(attempt.getPeerId());
    } else if (current.priority() < reason.priority() || (isParent && !hasOpenedParentLink)) {
      current.onRefusal(attempt.getPeerId());
    }
  }
}
