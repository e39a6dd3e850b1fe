package org.rowship.simulation;

/**
 * How a run interleaves the offices. Short steps find races, and long ones build long histories of
 * a row.
 */
enum Schedule {
  /** Each step runs one task of one office. */
  SINGLE_TASKS(1, 4000),
  /** Each step runs all tasks of one office once. */
  WHOLE_ROUNDS(1, 600),
  /**
   * Like {@link #WHOLE_ROUNDS}, but users edit only the row that has a merge function. A later
   * merge hides a wrong total, so the network heals and is checked often.
   */
  MERGES(10, 50),
  /** Like {@link #WHOLE_ROUNDS}, with many moves and deleted segments, and no lost write. */
  MOVES(1, 300),
  /**
   * One office resumes a memory snapshot. It reuses change IDs, so only {@link
   * Promise#ROLLBACK_RETENTION} is checked.
   */
  ROLLBACK(1, 600);

  /** Each phase has {@link #stepCount} random steps, and then heals. */
  final int phaseCount;

  final int stepCount;

  Schedule(int phaseCount, int stepCount) {
    this.phaseCount = phaseCount;
    this.stepCount = stepCount;
  }

  static Schedule selectBySeed(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }
}
