package org.rowship.core.change;

import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Joins one transaction's changes of one key into a chain, if capture has left a link for them. The
 * last change gets the stamp that the origin stored: the highest version and token epoch, and for a
 * delete the ID, time and kind of the delete that was captured last.
 *
 * <p>It takes the outbox rows twice, in the order of their writes, so it need not hold them.
 */
public final class KeyChain {
  private final VersionVector ownIds;
  private boolean hasLink;
  private long maxVersion;
  private long maxEpoch;
  private @Nullable Change lastWrittenDelete;
  private @Nullable Change lastCapturedDelete;

  /** The predecessor of the next change, and the least that its stamp must have. */
  private ChangeId base = ChangeId.NONE;

  private long minVersion;
  private long minEpoch;

  /** {@code ownIds} has the transaction's changes, and no others. */
  public KeyChain(VersionVector ownIds) {
    this.ownIds = ownIds;
  }

  /** The first pass, over changes and links. */
  public void addRow(Change row) {
    Stamp stamp = row.stamp();
    maxVersion = Math.max(maxVersion, stamp.version());
    maxEpoch = Math.max(maxEpoch, stamp.tokenEpoch());
    if (!row.base().equals(ChangeId.NONE) && !ownIds.contains(row.base())) {
      base = row.base();
      minVersion = stamp.version();
      minEpoch = stamp.tokenEpoch();
    }
    if (row.isLink()) {
      hasLink = true;
    } else if (row.isDelete()) {
      lastWrittenDelete = row;
      if (lastCapturedDelete == null || lastCapturedDelete.id().counter() < stamp.id().counter()) {
        lastCapturedDelete = row;
      }
    }
  }

  /** The second pass, over the changes. */
  public Change linkChange(Change change, boolean isLast) {
    if (!hasLink) {
      return change;
    }
    Stamp own = change.stamp();
    Change source = change;
    if (lastWrittenDelete != null && lastCapturedDelete != null) {
      source = own.equals(lastWrittenDelete.stamp()) ? lastCapturedDelete : source;
      source = own.equals(lastCapturedDelete.stamp()) ? lastWrittenDelete : source;
    }
    Stamp identity = source.stamp();
    Stamp stamp =
        new Stamp(
            identity.id(),
            isLast ? maxVersion : Math.min(maxVersion, Math.max(minVersion, own.version())),
            identity.editedAtMicros(),
            identity.tokenHolder(),
            isLast ? maxEpoch : Math.max(minEpoch, own.tokenEpoch()));
    Change linked =
        new Change(
            change.key(), change.schemaVersionId(), change.values(), stamp, base, source.kind());
    base = stamp.id();
    minVersion = stamp.version() + 1;
    minEpoch = stamp.tokenEpoch();
    return linked;
  }
}
