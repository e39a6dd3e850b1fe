package org.rowship.simulation;

/** What {@link History} checks. */
enum Promise {
  /** After links heal, each saved change that some disk still holds is visible at every office. */
  NO_LOSS,
  /** No change is applied at an office where it is visible. */
  EXACTLY_ONCE,
  /** No segment returns on the link on which it arrived, and a converged network is silent. */
  NO_ECHO,
  /** An office shows a prefix of each origin's commits, in whole transactions. */
  COMMIT_ORDER,
  /** After links heal, all offices have the same rows and the same open conflicts. */
  CONVERGENCE,
  /** The highest head is in the table, each other one is logged, and no ancestor is reported. */
  CONFLICT_DETECTION,
  /** A reported loser stays in the conflict log. */
  LOSER_RETENTION;

  /** A broken promise. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    Violation(String message) {
      super(message);
    }
  }
}
