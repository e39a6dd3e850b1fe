package org.rowship.simulation;

/** What {@link History} and {@link AccountHistory} check. */
enum Promise {
  /** After links heal, each saved change that some disk still holds is visible at every office. */
  NO_LOSS,
  /** An applied version vector contains no saved change that the tables do not show. */
  NO_FALSE_CLAIM,
  /** A partial office stores no key outside its subscription. */
  HELD_ROWS,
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
  /**
   * No staged row repeats a loser. None becomes a conflict, unless a neighbor claims it and the
   * office that has delivered it has lost or never got the acknowledgement.
   */
  NO_FALSE_CONFLICT,
  /**
   * After a memory rollback, each edit stays in a row or a conflict log until a successor replaces
   * it, and the network falls silent. No office halts without a rollback.
   */
  ROLLBACK_RETENTION,
  /** A reported loser stays in the conflict log. */
  LOSER_RETENTION,
  /** What a parent reports as applied is in its tables after a crash. */
  DURABLE_CONFIRMATION,
  /**
   * An office uses its tokens only with all of its surviving changes, and does so after links heal.
   */
  TOKEN_SUSPENSION,
  /** Merging ends, after at most one merge for each other write. */
  MERGE_TERMINATION,
  /**
   * A merge undoes no delete, logs the row that it replaces, and drops no value that nobody chose
   * to drop.
   */
  MERGE_RETENTION,
  /**
   * The documented recipes leave no conflict open, and give the exact maximum, latest value and
   * total.
   */
  MERGE_RESULT;

  /** A broken promise. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    Violation(String message) {
      super(message);
    }
  }
}
