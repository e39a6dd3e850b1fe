package org.rowship.core.topology;

import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** A row of {@code rowship.office}, and the change that wrote it. */
public record OfficeRow(Office office, long origin, long counter, boolean refusesLateEdits) {
  boolean isStricterThan(OfficeRow other) {
    return (office.retired() && !other.office.retired())
        || (refusesLateEdits && !other.refusesLateEdits);
  }

  /**
   * Returns whether a database with {@code stored} lacks the retirement or the refusal of this row.
   * They also come from {@code office_move}, so the row's own change does not prove them.
   */
  boolean hasRevocationMissingIn(OfficeRow stored) {
    return (office.retired() && !stored.office.retired())
        || (origin == stored.origin && counter == stored.counter && isStricterThan(stored));
  }

  boolean isContainedIn(VersionVector changes) {
    return changes.contains(new ChangeId(origin, counter));
  }
}
