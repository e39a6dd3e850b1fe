package org.rowship.simulation.admission;

/** A defect in the wiring around the production code, and the invariant that must catch it. */
enum PlantedFault {
  TREE_FILE_IS_NOT_READ(Invariant.RETIRED_OFFICE_STAYS_OUT),
  REFUSAL_IS_ONLY_IN_THE_OFFICE_ROW(Invariant.REFUSAL_HOLDS),
  RESTORE_IS_NOT_RECOGNIZED(Invariant.RESTORE_LEARNS_RETIREMENTS),
  KEYS_FILE_IS_NOT_READ(Invariant.REPLACED_KEY_STAYS_OUT),
  OPEN_LINK_CARRIES_NO_REVOCATIONS(Invariant.REPLACED_KEY_STAYS_OUT),
  GENERATION_FOLLOWS_A_WRONG_CLOCK(Invariant.CURRENT_KEY_RUNS),
  PARENT_IS_NOT_SEARCHED(Invariant.TREE_HEALS);

  final Invariant invariant;

  PlantedFault(Invariant invariant) {
    this.invariant = invariant;
  }
}
