package org.rowship.simulation;

import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * A committed local transaction. A large one has more {@code counters} than {@code changes}, so the
 * engine treats it as that many rows without the simulation storing them.
 */
record Transaction(int id, List<Change> changes, CounterSet counters) {
  long getOrigin() {
    return changes.get(0).id().origin();
  }

  VersionVector getVersionVector() {
    return VersionVector.of(getOrigin(), counters);
  }
}
