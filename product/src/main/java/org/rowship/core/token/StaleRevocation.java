package org.rowship.core.token;

import org.rowship.core.change.Stamp;

/**
 * A revocation that repeats an old row, because only an unreachable office had the retired holder's
 * later edit. Its epoch outranks that edit, although it changes no value. Unless the row was edited
 * since, its holder saves that edit again under the token.
 */
public final class StaleRevocation {
  private StaleRevocation() {}

  /**
   * Returns whether {@code loser} follows more edits, and has lost only by a revocation's epoch.
   */
  public static boolean outranksEdit(Stamp winner, Stamp loser) {
    return loser.tokenHolder() != 0
        && winner.tokenEpoch() / Stamp.REVOCATION_EPOCH_STEP
            > loser.tokenEpoch() / Stamp.REVOCATION_EPOCH_STEP
        && loser.withoutTransfers().version() > winner.withoutTransfers().version();
  }

  /**
   * Returns whether {@code winner} is a grant of a row that is older than {@code loser}. Only the
   * head office has a record of the revoked rows, so this decides at any other holder.
   */
  public static boolean grantsOlderRow(Stamp winner, Stamp loser, int managerId) {
    return winner.tokenHolder() != managerId
        && winner.tokenHolder() != winner.id().getOfficeId()
        && winner.editedAtMicros() < loser.editedAtMicros();
  }
}
