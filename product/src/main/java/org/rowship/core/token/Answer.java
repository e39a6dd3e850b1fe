package org.rowship.core.token;

import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;

/**
 * The state of a local request.
 *
 * @param key the key that it waits for, if any
 * @param holderId the holder of {@code key} as this office knows it, or 0
 * @param cause null if the request is granted
 */
public record Answer(
    long requestId, @Nullable RowKey key, int holderId, @Nullable WaitCause cause) {
  static Answer withoutKey(long requestId, @Nullable WaitCause cause) {
    return new Answer(requestId, null, 0, cause);
  }

  static Answer forKey(long requestId, KeyState state, WaitCause cause) {
    return new Answer(
        requestId, state.key, state.token == null ? 0 : state.token.holderId(), cause);
  }
}
