package org.rowship.core.token;

import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/**
 * The tombstone of a key that was acquired and never written. Its epoch outranks an added, adopted
 * or demoted row that was still in transit, although nobody deleted that row. The holder then saves
 * the row again under its token.
 */
public final class EmptyToken {
  /** The edit time of a key without an edit: 1970-01-01. */
  private static final long UNEDITED_MICROS = -946_684_800_000_000L;

  private EmptyToken() {}

  /** Returns whether {@code winner} is an empty token, and {@code loser} such a row. */
  public static boolean hidesRow(Change winner, Change loser) {
    return winner.isDelete()
        && winner.stamp().editedAtMicros() == UNEDITED_MICROS
        && !loser.isDelete()
        && loser.stamp().tokenHolder() != 0
        && loser.stamp().tokenEpoch() == 0;
  }

  /**
   * Returns the change {@code id} that gives {@code row} the holder of {@code token}. Its version
   * keeps the row's {@link Stamp#withoutTransfers rank in a collision}.
   */
  public static Change restoreRow(Stamp token, Change row, ChangeId id) {
    long epoch = token.tokenEpoch() + 1;
    long rowVersion = row.stamp().withoutTransfers().version();
    long version = Stamp.countTransfers(epoch) + (rowVersion == 0 ? -1 : rowVersion);
    Stamp stamp = new Stamp(id, version, row.stamp().editedAtMicros(), token.tokenHolder(), epoch);
    return new Change(row.key(), row.schemaVersionId(), row.values(), stamp, row.id());
  }
}
