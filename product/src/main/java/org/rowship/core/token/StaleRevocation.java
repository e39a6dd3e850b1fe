package org.rowship.core.token;

import org.rowship.core.change.Stamp;

/**
 * A revocation that repeats an old row, because only an unreachable office had the retired holder's
 * later edit. Its epoch outranks that edit, although it changes no value. Unless the row was edited
 * since, its holder saves that edit again under the token.
 */
public final class StaleRevocation {
  private StaleRevocation() {}

  /** Returns whether {@code loser} follows more edits, and {@code winner} a later revocation. */
  public static boolean outranksEdit(Stamp winner, Stamp loser) {
    return loser.tokenHolder() != 0
        && winner.tokenEpoch() / Stamp.REVOCATION_EPOCH_STEP
            > loser.tokenEpoch() / Stamp.REVOCATION_EPOCH_STEP
        && loser.withoutTransfers().version() > winner.withoutTransfers().version();
  }

  /**
   * Returns the stamp that the revocation has replaced if nobody has edited the row since, and if
   * {@code loser} is from the holder of that stamp. It has the ID of {@code loser}.
   */
  public static Stamp getRevokedStamp(Stamp winner, Stamp loser) {
    long epoch = getHeldEpoch(loser);
    long version =
        winner.version() - Stamp.countTransfers(winner.tokenEpoch()) + Stamp.countTransfers(epoch);
    return new Stamp(loser.id(), version, winner.editedAtMicros(), winner.tokenHolder(), epoch);
  }

  /**
   * Returns whether {@code winner} is the first grant after the revocation, and its row is older
   * than {@code loser}. Only the head office has a record of the revoked stamps, so this decides at
   * any other holder.
   */
  public static boolean grantsOlderRow(Stamp winner, Stamp loser) {
    return isTransfer(winner)
        && winner.tokenEpoch() == getHeldEpoch(loser) + Stamp.REVOCATION_EPOCH_STEP + 1
        && winner.editedAtMicros() < loser.editedAtMicros();
  }

  /**
   * Returns whether the last edit of {@code winner} precedes both {@code loser} and the retirement
   * of its office. This decides at a head office that was restored, rebuilt or promoted since, and
   * so has no record of the revoked stamps. A promotion revokes the token a second time.
   */
  public static boolean predatesRetirement(Stamp winner, Stamp loser, long retiredAtMicros) {
    return winner.editedAtMicros() < Math.min(retiredAtMicros, loser.editedAtMicros());
  }

  /** Returns the epoch in which the author of an edit or a release had the token. */
  private static long getHeldEpoch(Stamp stamp) {
    return stamp.tokenEpoch() - (isTransfer(stamp) ? 1 : 0);
  }

  private static boolean isTransfer(Stamp stamp) {
    return stamp.tokenHolder() != stamp.id().getOfficeId();
  }
}
