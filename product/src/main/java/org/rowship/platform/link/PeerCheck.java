package org.rowship.platform.link;

import org.jspecify.annotations.Nullable;

/** Sees each authenticated peer before the topology decides its admission. */
@FunctionalInterface
public interface PeerCheck {
  /**
   * Returns a reason to refuse {@code peerId}, or null. It must not block.
   *
   * @param isDialed whether this office has dialed the peer
   */
  @Nullable CloseReason findRefusal(int peerId, boolean isDialed);
}
