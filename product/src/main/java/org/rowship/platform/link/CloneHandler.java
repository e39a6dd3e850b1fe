package org.rowship.platform.link;

import java.util.concurrent.CompletableFuture;

/** Lets a parent refuse a second agent of a child whose first agent is connected. */
public interface CloneHandler {
  /** Of two agents of one office, the one with the higher value gets the link. */
  long priority();

  /** Completes normally once the agent on the open link to {@code peerId} has answered. */
  CompletableFuture<Long> requestPriority(int peerId);

  /**
   * Called if {@code parentId} has proved that another agent of this office runs, with at least
   * this priority. Must not block.
   */
  void onRefusal(int parentId);
}
