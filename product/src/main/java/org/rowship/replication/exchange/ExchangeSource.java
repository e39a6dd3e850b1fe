package org.rowship.replication.exchange;

import org.rowship.core.change.Change;
import org.rowship.core.segment.KnownHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.store.Arrival;

/**
 * Describes the snapshot or transaction that an exchange merges.
 *
 * @param covered what the sender's tables contained, or the transaction's own changes
 * @param initial what this office had applied before the first row was loaded
 */
public record ExchangeSource(
    int peerId, VersionVector covered, VersionVector initial, long localOrigin, Kind kind) {
  /** A transaction must change each key at most once. */
  public enum Kind {
    FIRST_COPY,
    SNAPSHOT,
    TRANSACTION
  }

  public boolean isFirstCopy() {
    return kind == Kind.FIRST_COPY;
  }

  boolean isTransaction() {
    return kind == Kind.TRANSACTION;
  }

  /** Returns whether the snapshot adds this change to what the office had before the load. */
  public boolean isNew(ChangeId id) {
    return id.origin() != localOrigin && !initial.contains(id) && covered.contains(id);
  }

  /**
   * Returns whether {@code change} of a snapshot can be a head without its values, which looks like
   * a delete; see {@link KnownHeads}. It must be neither written nor saved.
   */
  public boolean mayLackValues(Change change) {
    return !isTransaction() && change.isDelete() && initial.contains(change.id());
  }

  public Arrival getArrival(Change change) {
    ChangeId id = change.id();
    return id.origin() == localOrigin
        ? new Arrival(id.getOfficeId(), id.counter())
        : new Arrival(peerId, 0);
  }
}
