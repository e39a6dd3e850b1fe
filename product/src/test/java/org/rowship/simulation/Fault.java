package org.rowship.simulation;

/** A defect that a test plants in the simulated office, and the promise that it must break. */
enum Fault {
  CLOSE_OPEN_GAPS(Promise.NO_LOSS),
  KEEP_MARK_AFTER_RESTORE(Promise.NO_LOSS),
  SKIP_DUPLICATE_CHECK(Promise.EXACTLY_ONCE),
  FORGET_SOURCE(Promise.NO_ECHO),
  CAPTURE_IN_COUNTER_ORDER(Promise.COMMIT_ORDER),
  IGNORE_LOG_START(Promise.COMMIT_ORDER),
  SKIP_BASE_CHECK(Promise.CONVERGENCE),
  SKIP_OMITTED_ROWS(Promise.CONFLICT_DETECTION),
  REPORT_INCOMPLETE_ROWS(Promise.CONFLICT_DETECTION),
  DELETE_SUPERSEDED_LOSERS(Promise.LOSER_RETENTION);

  final Promise brokenPromise;

  Fault(Promise brokenPromise) {
    this.brokenPromise = brokenPromise;
  }
}
