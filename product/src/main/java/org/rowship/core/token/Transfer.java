package org.rowship.core.token;

import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;

/**
 * A replicated change that moves a token and raises its epoch. It happens only if the key still has
 * the holder and the epoch of {@code token}.
 *
 * @param isRevocation whether the manager takes the token from a retired holder
 */
public record Transfer(RowKey key, Token token, int newHolderId, boolean isRevocation) {
  /** Returns whether this revokes the token of a key that has neither a row nor a tombstone. */
  public boolean revokesUnwrittenKey() {
    return isRevocation && token.authorId() == 0;
  }

  /** A demoted row gets an epoch above its version, by which it keeps its rank in a collision. */
  public long getNewEpoch() {
    boolean isDemoted = token.version() == 0 && token.authorId() != 0;
    return token.epoch() + (isRevocation ? Stamp.REVOCATION_EPOCH_STEP : 1) + (isDemoted ? 1 : 0);
  }
}
