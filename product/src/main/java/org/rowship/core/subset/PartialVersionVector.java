package org.rowship.core.subset;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.rowship.core.version.VersionVector;

/**
 * A partial office's version vector, which means: it has each of these changes whose key it holds.
 * It is no {@link VersionVector}, because it proves no copy of another office's change.
 *
 * @param claimed its counters, which say only what it need not be sent
 */
public record PartialVersionVector(int officeId, VersionVector claimed) {
  /** Returns the office's own changes, all of which it has. */
  @JsonIgnore
  public VersionVector getOwnChanges() {
    return claimed.filterOffice(officeId);
  }

  /** Returns its surplus: the other offices' counters that it has, and {@code fullVector} lacks. */
  public VersionVector getSurplus(VersionVector fullVector) {
    return claimed.subtract(getOwnChanges()).subtract(fullVector);
  }
}
