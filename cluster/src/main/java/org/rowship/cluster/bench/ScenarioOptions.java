package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The size of a {@link Scenario}.
 *
 * @param rowCount the seeded shipments
 * @param editsPerSecond the live traffic of all offices together
 * @param backlogRowCount the shipments that the cut depot changes
 * @param missedRowCount the shipments that the other offices change meanwhile
 * @param conflictShare the share of the backlog's rows that are among the missed rows
 * @param transactionRowCount the rows in each transaction of both backlogs
 * @param delayMs the one-way delay of every link
 * @param bandwidthMbitS the bandwidth of every link, or 0 for no limit
 * @param liveDuration how long live traffic is measured before the cut
 * @param timeout the limit on each wait for replication
 */
public record ScenarioOptions(
    Workload workload,
    int officeCount,
    int rowCount,
    int editsPerSecond,
    int backlogRowCount,
    int missedRowCount,
    double conflictShare,
    int transactionRowCount,
    int delayMs,
    double bandwidthMbitS,
    Duration liveDuration,
    Duration timeout) {
  public static final int MIN_LIVE_ROW_COUNT = 1000;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final int MIN_SCOPED_ROWS_PER_OFFICE = 500;
  private static final int MAX_OFFICE_COUNT = 400;
  private static final int MAX_EDITS_PER_SECOND = 100_000;

  public ScenarioOptions {
    checkArgument(
        officeCount >= 2 && officeCount <= MAX_OFFICE_COUNT,
        "--offices must be from 2 to %s, but is %s",
        MAX_OFFICE_COUNT,
        officeCount);
    checkArgument(
        editsPerSecond >= 0 && editsPerSecond <= MAX_EDITS_PER_SECOND,
        "--rate must be from 0 to %s, but is %s",
        MAX_EDITS_PER_SECOND,
        editsPerSecond);
    checkArgument(
        rowCount >= 0 && backlogRowCount >= 0 && missedRowCount >= 0,
        "--rows, --backlog-rows and --missed-rows must not be negative");
    checkArgument(
        delayMs >= 0 && bandwidthMbitS >= 0, "--delay-ms and --mbit-s must not be negative");
    checkArgument(
        workload != Workload.SCOPED
            || (officeCount >= 6 && rowCount >= MIN_SCOPED_ROWS_PER_OFFICE * officeCount),
        "--workload scoped needs at least 6 offices, and %s rows for each",
        MIN_SCOPED_ROWS_PER_OFFICE);
    checkArgument(transactionRowCount > 0, "--transaction-rows must be positive");
    checkArgument(liveDuration.toMillis() > 0, "--live-duration must be positive");
    checkArgument(
        conflictShare >= 0 && conflictShare <= 1,
        "--conflict-share must be from 0 to 1, but is %s",
        conflictShare);
    long conflictCount = computeConflictCount(backlogRowCount, conflictShare);
    checkArgument(
        conflictCount <= missedRowCount,
        "%s conflicts need at least as many --missed-rows, but there are %s",
        conflictCount,
        missedRowCount);
    int deleteCount = workload.computeDeleteCount(backlogRowCount);
    checkArgument(
        conflictCount <= backlogRowCount - 2L * deleteCount,
        "--conflict-share must not exceed the share of updates in the workload %s, but is %s",
        workload,
        conflictShare);
    long minRowCount =
        backlogRowCount - deleteCount - conflictCount + missedRowCount + MIN_LIVE_ROW_COUNT;
    checkArgument(
        rowCount >= minRowCount,
        "--rows must be at least %s, for both backlogs and the live traffic, but is %s",
        minRowCount,
        rowCount);
  }

  /** Describes a seeded network for a benchmark that generates its own load. */
  public static ScenarioOptions ofIdleNetwork(
      Workload workload, int officeCount, int rowCount, int delayMs) {
    return new ScenarioOptions(
        workload, officeCount, rowCount, 0, 0, 0, 0, 1, delayMs, 0, TIMEOUT, TIMEOUT);
  }

  /** Describes a catch-up between two offices without live traffic. */
  public static ScenarioOptions ofCatchUp(
      Workload workload, int rowCount, int backlogRowCount, int transactionRowCount) {
    return new ScenarioOptions(
        workload,
        2,
        rowCount,
        0,
        backlogRowCount,
        0,
        0,
        transactionRowCount,
        0,
        0,
        TIMEOUT,
        TIMEOUT);
  }

  public int computeConflictCount() {
    return computeConflictCount(backlogRowCount, conflictShare);
  }

  /** Returns how many shipments the cut depot deletes. It inserts as many. */
  int computeDeleteCount() {
    return workload.computeDeleteCount(backlogRowCount);
  }

  /** Returns how many shipments the cut depot updates. */
  int computeUpdateCount() {
    return backlogRowCount - 2 * computeDeleteCount();
  }

  long countBacklogChanges() {
    return workload.countChanges(backlogRowCount, computeUpdateCount(), transactionRowCount);
  }

  long countMissedChanges() {
    return workload.countChanges(missedRowCount, missedRowCount, transactionRowCount);
  }

  /** Returns how many distinct shipments the two backlogs update. */
  int computeUpdatedRowCount() {
    return computeUpdateCount() + missedRowCount - computeConflictCount();
  }

  private static int computeConflictCount(int backlogRowCount, double conflictShare) {
    return (int) Math.round(backlogRowCount * conflictShare);
  }
}
