package org.rowship.platform.link;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.CloseReason;

/**
 * Tells a child that reconnects from a second agent of that child. While the child's link is
 * responsive, a new attempt gets no hello: either the link ends, or its agent answers a ping and
 * the attempt is refused. Received bytes alone are no proof, because a socket drains after its
 * process has ended. Runs on the event loop.
 */
final class CloneCheck {

  private final IntFunction<@Nullable Connection> linksByPeerId;
  private final Map<Connection, CompletableFuture<Long>> pingsByAttempt = new HashMap<>();
  private volatile @Nullable CloneHandler handler;
  private boolean hasOpenedParentLink;
  private boolean outranksConnectedAgent;

  CloneCheck(IntFunction<@Nullable Connection> linksByPeerId) {
    this.linksByPeerId = linksByPeerId;
  }

  void setHandler(CloneHandler handler) {
    this.handler = handler;
  }

  /** Sends the hello to the authenticated child of {@code attempt}, refuses it, or defers both. */
  void decideAttempt(Connection attempt) {
    CloneHandler current = handler;
    Connection link = linksByPeerId.apply(attempt.getPeerId());
    CompletableFuture<Long> ping = pingsByAttempt.remove(attempt);
    if (attempt.isClosed() || attempt.isOpen()) {
      return;
    }
    if (current == null || link == null || !link.isResponsive()) {
      attempt.sendHello();
    } else if (ping != null && !ping.isDone()) {
      pingsByAttempt.put(attempt, ping);
    } else if (ping == null || ping.isCompletedExceptionally()) {
      pingsByAttempt.put(attempt, current.requestPriority(attempt.getPeerId()));
    } else {
      attempt.closeNow(CloseReason.ofClone(ping.join()));
    }
  }

  void decidePendingAttempts() {
    List.copyOf(pingsByAttempt.keySet()).forEach(this::decideAttempt);
  }

  /** A child's hello replaces the connected agent's link, if it comes before the parent's. */
  void startDialedAttempt(Connection attempt) {
    if (outranksConnectedAgent) {
      outranksConnectedAgent = false;
      attempt.sendHello();
    }
  }

  void recordParentLink() {
    hasOpenedParentLink = true;
  }

  /**
   * An agent that has had a link may have answered the ping itself, and ignores an equal priority.
   */
  void checkCloseReason(Connection attempt, CloseReason reason) {
    CloneHandler current = handler;
    if (current == null || reason.kind() != CloseReason.Kind.CLONE || !attempt.isDialed()) {
      return;
    }
    if (current.priority() > reason.priority()) {
      outranksConnectedAgent = true;
    } else if (current.priority() < reason.priority() || !hasOpenedParentLink) {
      current.onRefusal(attempt.getPeerId());
    }
  }
}
