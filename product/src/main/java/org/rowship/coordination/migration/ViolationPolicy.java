package org.rowship.coordination.migration;

/** What an attempt at a migration does with the stored rows that violate its constraints. */
enum ViolationPolicy {
  /** The attempt fails. */
  FAIL,

  /**
   * The constraints become {@link DeferredConstraints}, because a snapshot may correct the rows.
   */
  DEFER,

  /** The rows become conflicts: see {@link TableCopy#admitRows}. */
  ADMIT
}
