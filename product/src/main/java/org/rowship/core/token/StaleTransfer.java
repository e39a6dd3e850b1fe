package org.rowship.core.token;

import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/**
 * A transfer that survived only in a backup, while its office resumed the token from an older disk
 * and edited the row. Its epoch outranks that edit, although it changes no value. The new holder
 * repeats the transfer on top of the edit, and the stale transfer goes to the conflict log.
 */
public final class StaleTransfer {
  private StaleTransfer() {}

  /** Returns whether {@code winner} is a transfer without which {@code loser} would have won. */
  public static boolean hidesEdit(Stamp winner, Stamp loser) {
    int authorId = winner.id().getOfficeId();
    Stamp transferred =
        new Stamp(
            winner.id(),
            winner.version() - 1,
            winner.editedAtMicros(),
            authorId,
            winner.tokenEpoch() - 1);
    return winner.tokenHolder() != authorId
        && loser.tokenHolder() == authorId
        && loser.id().getOfficeId() == authorId
        && loser.compareTo(transferred) > 0;
  }

  /** Returns the change {@code id} that gives {@code edit} the token of {@code transfer}. */
  public static Change repeatTransfer(Stamp transfer, Change edit, ChangeId id) {
    Stamp stamp =
        new Stamp(
            id,
            edit.stamp().version() + 1,
            edit.stamp().editedAtMicros(),
            transfer.tokenHolder(),
            edit.stamp().tokenEpoch() + 1);
    return new Change(edit.key(), edit.schemaVersionId(), edit.values(), stamp, edit.id());
  }
}
