package org.rowship.core.token;

import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.TokenMessage.Recall;

/** What a {@link TokenHolder} remembers of one key while it is requested, recalled or reserved. */
final class KeyState {
  /** How long a granted request keeps a recalled token if it does not write the row. */
  static final int RESERVATION_MILLIS = 1000;

  final RowKey key;

  /** Null if the last step could not read it. */
  @Nullable Token token;

  long epoch = -1;
  long epochSeenAtMillis;

  /** Whether a waiting request may count on the token. See {@link #observeToken}. */
  boolean admitsRequests;

  /** Set by the requests in each step: one lacks the token, or keeps it while it awaits others. */
  boolean isNeeded;

  boolean isPinned;

  /** Set in each step if a {@link Hold} keeps the token. */
  boolean isHeld;

  /** The epoch of the last grant that was deferred here when the token became needed, or -1. */
  long awaitedEpoch = -1;

  boolean isRequested;
  long repeatAtMillis;
  @Nullable WaitCause cause;
  long causeExpiresAtMillis;

  @Nullable Recall recall;
  long recallExpiresAtMillis;
  boolean isRecallRepeated;
  boolean isRecallUnanswered;

  private long turnEpoch = -1;
  private long reservedUntilMillis = Long.MIN_VALUE;
  private long reservedUntilVersion;

  KeyState(RowKey key) {
    this.key = key;
  }

  /**
   * Starts a step. A recalled token admits only the requests that were waiting when it arrived, so
   * local requests cannot starve another office, and each turn serves at least one request.
   */
  void observeToken(@Nullable Token observed, long nowMillis) {
    token = observed;
    isNeeded = false;
    isPinned = false;
    isHeld = false;
    admitsRequests = false;
    if (observed != null && observed.epoch() != epoch) {
      epoch = observed.epoch();
      epochSeenAtMillis = nowMillis;
    }
    if (recallExpiresAtMillis <= nowMillis) {
      recall = null;
    }
    if (observed != null && (observed.isUsable() || !observed.isProtected())) {
      Recall current = getCurrentRecall();
      admitsRequests = current == null || (current.isHoldersTurn() && turnEpoch != epoch);
      if (admitsRequests) {
        turnEpoch = epoch;
      }
    }
  }

  /** Returns the recall if it is for the protected token that the database shows. */
  @Nullable Recall getCurrentRecall() {
    return token != null && token.isProtected() && recall != null && recall.epoch() == epoch
        ? recall
        : null;
  }

  /**
   * Returns whether a grant is still deferred that already was when the token became needed. A new
   * grant would wait for it, and no other office could get the token meanwhile.
   */
  boolean awaitsDeferredGrant(ManagerChannel.@Nullable EpochRange deferredEpochs) {
    if (awaitedEpoch < 0) {
      awaitedEpoch = deferredEpochs == null ? 0 : deferredEpochs.max();
    }
    return deferredEpochs != null && deferredEpochs.min() <= awaitedEpoch;
  }

  /** Keeps the token for one more write. */
  void reserveToken(long nowMillis) {
    if (token != null && token.isProtected()) {
      reservedUntilVersion = (isReserved(nowMillis) ? reservedUntilVersion : token.version()) + 1;
      reservedUntilMillis = nowMillis + RESERVATION_MILLIS;
    }
  }

  boolean isReserved(long nowMillis) {
    return nowMillis < reservedUntilMillis
        && (token == null || token.version() < reservedUntilVersion);
  }
}
