package org.rowship.replication.exchange;

import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.store.Arrival;

/**
 * Describes the snapshot that an exchange merges.
 *
 * @param covered what the sender's tables contained
 * @param initial what this office had applied before the first row was loaded
 */
public record ExchangeSource(
    int peerId,
    VersionVector covered,
    VersionVector initial,
    long localOrigin,
    boolean isFirstCopy) {
  /** Returns whether the snapshot supplied this version of a row, rather than the live table. */
  boolean isNew(ChangeId id) {
    return id.origin() != localOrigin && !initial.contains(id) && covered.contains(id);
  }

  Arrival getArrival(Change change) {
    ChangeId id = change.id();
    return id.origin() == localOrigin
        ? new Arrival(id.getOfficeId(), id.counter())
        : new Arrival(peerId, 0);
  }
}
