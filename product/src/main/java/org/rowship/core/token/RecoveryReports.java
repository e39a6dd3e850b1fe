package org.rowship.core.token;

import java.util.HashMap;
import java.util.Map;

/**
 * The reports that a suspended office relies on. Each was requested after the start of all the
 * reporting sessions. Otherwise a change could pass from an office that has not yet reported to one
 * that has, and then be lost at the first.
 */
public final class RecoveryReports {
  private final Map<Integer, Long> sessionIds = new HashMap<>();
  private final Map<Integer, RecoveryReport> reports = new HashMap<>();
  private int generation;

  /** Returns a number that increases whenever the earlier requests become obsolete. */
  public int getGeneration() {
    return generation;
  }

  public Map<Integer, RecoveryReport> getReports() {
    return Map.copyOf(reports);
  }

  /** Records the answer to a request that was sent in {@code requestGeneration}. */
  public void recordReport(int officeId, int requestGeneration, RecoveryReport report) {
    Long knownId = sessionIds.put(officeId, report.sessionId());
    if (knownId == null || knownId != report.sessionId()) {
      generation++;
      reports.clear();
    } else if (requestGeneration == generation) {
      // The first version vector is sufficient, and under load the latest would never be applied.
      reports.merge(
          officeId,
          report,
          (first, later) -> !first.isResumed() && later.isResumed() ? later : first);
    }
  }
}
