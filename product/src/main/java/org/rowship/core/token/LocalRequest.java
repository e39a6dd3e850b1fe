package org.rowship.core.token;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;

/**
 * One application's call for one or more tokens. It asks for all at once, but pins a token only
 * when it has all that precede it in a global order, so two calls never wait for each other in a
 * cycle. While one token does not move, the call is stalled: it pins nothing and asks only for
 * that.
 */
final class LocalRequest {
  private static final long FIRST_STALL_TIMEOUT_MILLIS = 1000;
  private static final Comparator<RowKey> KEY_ORDER =
      Comparator.comparingInt(RowKey::tableId).thenComparing(RowKey::image, Arrays::compare);

  private final List<RowKey> orderedKeys;

  /** The epoch at which each key admitted this request. */
  private final Map<RowKey, Long> admittedEpochs = new HashMap<>();

  private long stallTimeoutMillis = FIRST_STALL_TIMEOUT_MILLIS;
  private long resumedAtMillis;
  private @Nullable RowKey stalledKey;
  private long stalledEpoch;

  LocalRequest(List<RowKey> keys, long nowMillis) {
    orderedKeys = keys.stream().distinct().sorted(KEY_ORDER).toList();
    resumedAtMillis = nowMillis;
  }

  List<RowKey> getKeys() {
    return orderedKeys;
  }

  /**
   * Marks the needed and pinned keys. {@code states} is in the order of {@link #getKeys()}. Returns
   * the key that the request waits for, or null if it has all.
   */
  @Nullable KeyState runStep(List<KeyState> states, long nowMillis) {
    List<KeyState> missing = new ArrayList<>();
    for (KeyState state : states) {
      if (state.admitsRequests) {
        admittedEpochs.put(state.key, state.epoch);
      } else if (!isAdmitted(state)) {
        missing.add(state);
      }
    }
    KeyState stalled = findStalledKey(missing, nowMillis);
    if (stalled != null) {
      stalled.isNeeded = true;
      return stalled;
    }
    missing.forEach(state -> state.isNeeded = true);
    if (missing.isEmpty()) {
      return null;
    }
    states.subList(0, states.indexOf(missing.get(0))).forEach(state -> state.isPinned = true);
    return missing.get(0);
  }

  private boolean isAdmitted(KeyState state) {
    return state.token != null
        && state.token.isUsable()
        && admittedEpochs.getOrDefault(state.key, -1L) == state.epoch;
  }

  /** The timeout doubles after each stall, so it outgrows the handoff time of any slow link. */
  private @Nullable KeyState findStalledKey(List<KeyState> missing, long nowMillis) {
    if (stalledKey != null) {
      for (KeyState state : missing) {
        if (state.key.equals(stalledKey) && state.epoch == stalledEpoch) {
          return state;
        }
      }
      stalledKey = null;
      stallTimeoutMillis *= 2;
      resumedAtMillis = nowMillis;
    }
    for (KeyState state : missing) {
      if (nowMillis - Math.max(resumedAtMillis, state.epochSeenAtMillis) > stallTimeoutMillis) {
        stalledKey = state.key;
        stalledEpoch = state.epoch;
        return state;
      }
    }
    return null;
  }
}
