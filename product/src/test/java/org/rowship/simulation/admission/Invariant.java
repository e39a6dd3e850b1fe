package org.rowship.simulation.admission;

import java.util.Arrays;

/** What {@link AdmissionSimulation} checks against its own record of the operator's commands. */
enum Invariant {
  /** An office whose directory has seen a retirement has no member link with that office. */
  RETIRED_OFFICE_STAYS_OUT,
  /** An office whose directory has seen a refusal takes no late edits of that office. */
  REFUSAL_HOLDS,
  /** A restored or rebuilt office admits no child whose retirement a running neighbor knows. */
  RESTORE_LEARNS_RETIREMENTS,
  /** An office that has heard of a later enrolment has no link with the earlier key. */
  REPLACED_KEY_STAYS_OUT,
  /** The server of an office's last enrolment never halts. */
  CURRENT_KEY_RUNS,
  /** Once the faults end, all active offices reach the head office and have the same tree. */
  TREE_HEALS;

  /** A failed check. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    final Invariant invariant;

    Violation(Invariant invariant, String detail) {
      super(invariant + ": " + detail);
      this.invariant = invariant;
    }
  }

  /** {@code servers} are the ends of the link, or the server, that the check is about. */
  void check(boolean holds, Server... servers) {
    if (!holds) {
      throw new Violation(this, Arrays.toString(servers));
    }
  }
}
