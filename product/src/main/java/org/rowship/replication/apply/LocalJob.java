package org.rowship.replication.apply;

import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.store.Arrival;

/**
 * A job that writes this office's own changes, so it adds nothing to the applied version vector.
 */
public interface LocalJob extends ApplyJob {
  @Override
  default VersionVector getVersionVector() {
    return VersionVector.EMPTY;
  }

  @Override
  default Arrival getArrival(Change change) {
    return new Arrival(change.id().getOfficeId(), change.id().counter());
  }
}
