package org.rowship.simulation.promotion;

/** A mistake in the use of the production classes, and the invariant that it must violate. */
enum PlantedFault {
  FENCE_ADMITS_OLD_HEAD(Invariant.NO_NEEDLESS_HALT),
  MAJORITY_SUFFICES(Invariant.NO_NEEDLESS_HALT),
  OLD_DISKS_VOUCH(Invariant.NO_NEEDLESS_HALT),
  NO_CATCH_UP(Invariant.NO_NEEDLESS_HALT),
  MIGRATIONS_IGNORED(Invariant.NO_NEEDLESS_HALT),
  RIVALS_IGNORED(Invariant.ONE_HEAD_OFFICE),
  CANCELLATION_LIFTS_ALL_FENCES(Invariant.NO_NEEDLESS_HALT),
  CANCELLATION_NOT_STORED(Invariant.RECOVERY),
  UNACCEPTED_CHANGES_SPREAD(Invariant.ONE_WRITER),
  UNACCEPTED_MIGRATIONS_SPREAD(Invariant.UNIQUE_MIGRATIONS),
  LOST_ROWS_NOT_REWRITTEN(Invariant.RECOVERY),
  RESUMPTION_IGNORES_RETIRED_OFFICES(Invariant.CURRENT_REVOCATION),
  REVOCATION_IGNORES_REPORTS(Invariant.CURRENT_REVOCATION);

  final Invariant invariant;

  PlantedFault(Invariant invariant) {
    this.invariant = invariant;
  }
}
