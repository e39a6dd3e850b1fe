package org.rowship.simulation;

import java.util.EnumSet;

/** A defect that a test plants in the simulated office, and the promise that it must break. */
enum Fault {
  CLOSE_OPEN_GAPS(Promise.NO_LOSS),
  KEEP_MARK_AFTER_RESTORE(Promise.NO_LOSS),
  SKIP_DUPLICATE_CHECK(Promise.EXACTLY_ONCE),
  FORGET_SOURCE(Promise.NO_ECHO),
  CAPTURE_IN_COUNTER_ORDER(Promise.COMMIT_ORDER),
  IGNORE_LOG_START(Promise.COMMIT_ORDER),
  SKIP_BASE_CHECK(Promise.CONVERGENCE),
  SKIP_OMITTED_ROWS(Promise.CONFLICT_DETECTION, Schedule.MOVES),
  REPORT_INCOMPLETE_ROWS(Promise.CONFLICT_DETECTION),
  DELETE_SUPERSEDED_LOSERS(Promise.LOSER_RETENTION),
  LOG_INVISIBLE_COMMITS(Promise.NO_FALSE_CLAIM),
  SKIP_FLUSH(Promise.DURABLE_CONFIRMATION),
  SKIP_SUSPENSION(Promise.TOKEN_SUSPENSION),
  FORGET_DISCARDED_HISTORY(Promise.ROLLBACK_RETENTION, Schedule.ROLLBACK),

  /** The other neighbors' marks count for a moved office only while its own mark is empty. */
  IGNORE_MOVES_BESIDE_MARK(Promise.NO_FALSE_CONFLICT, Schedule.MOVES),
  SKIP_STAGING(Promise.ROLLBACK_RETENTION, Schedule.ROLLBACK),
  SKIP_MARKERS(Promise.ROLLBACK_RETENTION, Schedule.ROLLBACK),
  PUBLISH_LOGGED_LOSERS(Promise.NO_FALSE_CONFLICT, Schedule.WHOLE_ROUNDS),

  SKIP_DELTA_CHECKSUM(Promise.CONVERGENCE),
  // Each of these removes one rule of row subsets.
  WRITE_OUTSIDE_SUBSCRIPTION(Promise.HELD_ROWS, Schedule.MOVES),
  SKIP_SEGMENT_FILTER(Promise.HELD_ROWS, Schedule.MOVES),
  SKIP_SNAPSHOT_FILTER(Promise.HELD_ROWS, Schedule.MOVES),
  FILTER_BY_FIRST_COLUMN(Promise.NO_FALSE_CLAIM, Schedule.MOVES),
  DROP_FILTERED_SAMPLES(Promise.ROLLBACK_RETENTION, Schedule.WHOLE_ROUNDS),
  SEND_SURPLUS_AT_ONCE(Promise.COMMIT_ORDER, Schedule.MOVES),
  CLAIM_WHOLE_SURPLUS(Promise.NO_FALSE_CLAIM, Schedule.WHOLE_ROUNDS),

  SKIP_ROW_RECOVERY(Promise.CONVERGENCE, Schedule.WHOLE_ROUNDS),
  CLOSE_BEFORE_SNAPSHOTS(Promise.NO_LOSS, Schedule.WHOLE_ROUNDS),

  // Each of these removes one rule of merging.
  MERGE_AT_EACH_OFFICE(Promise.MERGE_TERMINATION, Schedule.MERGES),
  FORGET_MERGE_FAILURES(Promise.MERGE_TERMINATION, Schedule.MERGES),
  LEAVE_MERGED_LOSER_OPEN(Promise.MERGE_TERMINATION, Schedule.MERGES),
  MERGE_DELETES(Promise.MERGE_RETENTION, Schedule.MERGES),
  DROP_UNMERGED_COLUMNS(Promise.MERGE_RETENTION, Schedule.MERGES),
  SKIP_REPLACED_WINNER_LOG(Promise.MERGE_RETENTION, Schedule.MERGES),
  MERGE_WHILE_SUSPENDED(Promise.MERGE_RESULT, Schedule.MERGES),
  MERGE_DESPITE_MISSING_BASE(Promise.MERGE_RESULT, Schedule.MERGES),
  MERGE_OVER_CHANGED_WINNER(Promise.MERGE_RETENTION, Schedule.MERGES),

  // Each of these removes one rule of the recipes.
  RUN_TRIGGER_FOR_MERGES(Promise.MERGE_RESULT, Schedule.MERGES),
  LET_TIMESTAMPS_DECREASE(Promise.MERGE_RESULT, Schedule.MERGES),
  SUM_SUBTOTALS(Promise.MERGE_RESULT, Schedule.MERGES),
  COMMIT_MOVEMENT_SEPARATELY(Promise.MERGE_RESULT, Schedule.MERGES);

  final Promise brokenPromise;

  /** The only schedule that is searched for the fault, or null for all. */
  final Schedule schedule;

  Fault(Promise brokenPromise) {
    this(brokenPromise, null);
  }

  Fault(Promise brokenPromise, Schedule schedule) {
    this.brokenPromise = brokenPromise;
    this.schedule = schedule;
  }

  boolean needsSubsets() {
    return EnumSet.range(WRITE_OUTSIDE_SUBSCRIPTION, CLOSE_BEFORE_SNAPSHOTS).contains(this);
  }
}
