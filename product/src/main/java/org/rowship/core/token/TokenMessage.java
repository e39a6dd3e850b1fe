package org.rowship.core.token;

import org.rowship.core.change.RowKey;

/**
 * A control message. Any of them may be lost, delayed or repeated: only a {@link Transfer} moves a
 * token. A request or recall lapses unless its sender repeats it within its lease.
 */
public sealed interface TokenMessage {
  /**
   * To the manager.
   *
   * @param epoch the one that the requester's database shows
   * @param rowAuthorId the author of the requester's row if the manager must wait for it, or 0
   */
  record Request(RowKey key, long epoch, int leaseMillis, int rowAuthorId)
      implements TokenMessage {}

  /** To the manager, before requests: the sender's {@link ManagerChannel#changeCount}. */
  record Progress(long changeCount) implements TokenMessage {}

  record CancelRequest(RowKey key) implements TokenMessage {}

  /**
   * To the holder of {@code epoch}.
   *
   * @param isHoldersTurn false if the token only passes through the head office
   */
  record Recall(RowKey key, long epoch, int newHolderId, boolean isHoldersTurn, int leaseMillis)
      implements TokenMessage {}

  record CancelRecall(RowKey key) implements TokenMessage {}

  /** The manager's answer to a repeated request. */
  record RequestStatus(RowKey key, WaitCause cause) implements TokenMessage {}

  /** The holder's answer to a repeated recall. */
  record RecallStatus(RowKey key, WaitCause cause) implements TokenMessage {}

  /** From the suspended incarnation {@code origin}. */
  record WatermarkRequest(long origin) implements TokenMessage {}

  /**
   * Each change of {@code authorOrigin} above {@code counter} was made after {@code localOrigin}
   * started. A token that such a change hands over is usable there during a suspension.
   */
  record Watermark(long localOrigin, long authorOrigin, long counter) implements TokenMessage {}
}
