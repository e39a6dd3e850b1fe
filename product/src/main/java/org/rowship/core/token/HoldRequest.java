package org.rowship.core.token;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;

/**
 * The progress of a {@link Hold} that lacks tokens. It takes the table token and then the keys in
 * their order, and pins only those up to its cursor, so two holds never wait for each other in a
 * cycle. It requests one window of keys at a time, so a single request queues behind at most that.
 * While one token does not move, it is stalled: it pins nothing and asks only for that.
 */
final class HoldRequest {
  /** Precedes each key image. */
  static final byte[] FIRST_CURSOR = new byte[0];

  private static final long FIRST_STALL_TIMEOUT_MILLIS = 2000;

  private byte[] cursor = FIRST_CURSOR;
  private boolean hasTableToken;
  private long stallTimeoutMillis = FIRST_STALL_TIMEOUT_MILLIS;
  private long progressAtMillis;
  private @Nullable KeyState stalled;
  private long stalledEpoch;

  HoldRequest(long nowMillis) {
    progressAtMillis = nowMillis;
  }

  byte[] getCursor() {
    return cursor;
  }

  /** The table token covers each key that the hold does not list. */
  boolean isPinned(Hold hold, RowKey key) {
    return hold.recalledKeys().contains(key)
        ? Arrays.compareUnsigned(key.image(), cursor) <= 0
        : hasTableToken;
  }

  /**
   * Advances the cursor and marks the needed keys. Returns the first missing one, or null if it has
   * the whole window.
   */
  @Nullable KeyState runStep(@Nullable KeyState tableToken, List<KeyState> window, long nowMillis) {
    if (stalled != null) {
      if (stalled.epoch == stalledEpoch && !stalled.admitsRequests) {
        stalled.isNeeded = true;
        return stalled;
      }
      stalled = null;
      stallTimeoutMillis *= 2;
      progressAtMillis = nowMillis;
    }
    hasTableToken |= tableToken != null && tableToken.admitsRequests;
    List<KeyState> needed =
        tableToken != null && !hasTableToken
            ? List.of(tableToken)
            : advanceCursor(window, nowMillis);
    if (needed.isEmpty()) {
      return null;
    }
    needed.forEach(state -> state.isNeeded |= !state.admitsRequests);
    KeyState first = needed.get(0);
    if (nowMillis - Math.max(progressAtMillis, first.epochSeenAtMillis) > stallTimeoutMillis) {
      stalled = first;
      stalledEpoch = first.epoch;
      cursor = FIRST_CURSOR;
      hasTableToken = false;
    }
    return first;
  }

  /** Returns the part of {@code window} after the new cursor. */
  private List<KeyState> advanceCursor(List<KeyState> window, long nowMillis) {
    int index = 0;
    for (; index < window.size() && window.get(index).admitsRequests; index++) {
      cursor = window.get(index).key.image();
      progressAtMillis = nowMillis;
    }
    return window.subList(index, window.size());
  }
}
