package org.rowship.platform.link;

import java.util.concurrent.CompletableFuture;

/** Lets a parent refuse a second agent of a child whose first agent is connected. */
public interface CloneHandler {
  /** Completes normally once the agent on the open link to {@code peerId} has answered. */
  CompletableFuture<?> pingPeer(int peerId);

  /**
   * Called if {@code parentId} has proved that another agent of this office runs. Must not block.
   */
  void onRefusal(int parentId);
}
