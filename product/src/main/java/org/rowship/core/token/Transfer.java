package org.rowship.core.token;

import org.rowship.core.change.RowKey;

/**
 * A replicated change that moves a token and raises its epoch. It happens only if the key still has
 * the holder and the epoch of {@code token}.
 *
 * @param isRevocation whether the manager takes the token from a retired holder
 */
public record Transfer(RowKey key, Token token, int newHolderId, boolean isRevocation) {
  /**
   * A hub may still have changes that it accepted before the retirement. The holder can have raised
   * the epoch in them, by a release and by each first token, and a revocation must outrank them.
   */
  private static final int REVOCATION_EPOCH_STEP = 1_000_000;

  public long getNewEpoch() {
    return token.epoch() + (isRevocation ? REVOCATION_EPOCH_STEP : 1);
  }
}
