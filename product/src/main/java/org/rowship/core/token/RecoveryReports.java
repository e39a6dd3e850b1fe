package org.rowship.core.token;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The reports that a suspended office relies on. Each was requested after the start of all the
 * reporting sessions. Otherwise a change could pass from an office that has not yet reported to one
 * that has, and then be lost at the first.
 */
public final class RecoveryReports {
  private static final int NO_GENERATION = -1;

  private final Map<Integer, Long> sessionIds = new HashMap<>();
  private final Map<Integer, RecoveryReport> reports = new HashMap<>();
  private final Map<Integer, RecoveryReport> latestReports = new HashMap<>();
  private final Set<Integer> stalePeerIds = new HashSet<>();
  private int generation;

  /** What the suspended office knew when it sent a request. */
  public record Request(int generation, Map<Integer, RecoveryReport> earlierReports) {}

  /** {@code ownReport} is that of the suspended office {@code officeId}. */
  public Request createRequest(int officeId, RecoveryReport ownReport) {
    Map<Integer, RecoveryReport> earlierReports = new HashMap<>(latestReports);
    earlierReports.put(officeId, ownReport);
    return new Request(generation, earlierReports);
  }

  /** Returns the offices to which a link was stale. Only their next answers can renew it. */
  public Set<Integer> getStalePeerIds() {
    return Set.copyOf(stalePeerIds);
  }

  /** Records the answer to {@code request}. With a stale link, it only names the session. */
  public void recordAnswer(int officeId, Request request, RecoveryReport report) {
    boolean hasStaleLink = false;
    for (Map.Entry<Integer, RecoveryReport> peer : request.earlierReports().entrySet()) {
      if (report.hasStaleLink(officeId, peer.getKey(), peer.getValue())) {
        hasStaleLink = true;
        stalePeerIds.add(peer.getKey());
      }
    }
    latestReports.put(officeId, report);
    stalePeerIds.retainAll(latestReports.keySet());
    stalePeerIds.remove(officeId);
    recordReport(officeId, hasStaleLink ? NO_GENERATION : request.generation(), report);
  }

  /**
   * Returns the reports with {@code ownReport}, but without those of the offices to which the
   * suspended office {@code officeId} has a stale link itself.
   */
  public Map<Integer, RecoveryReport> getReportsWith(int officeId, RecoveryReport ownReport) {
    Map<Integer, RecoveryReport> known = new HashMap<>(reports);
    latestReports.forEach(
        (peerId, report) -> {
          if (ownReport.hasStaleLink(officeId, peerId, report)) {
            known.remove(peerId);
          }
        });
    known.put(officeId, ownReport);
    return known;
  }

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
          (first, later) ->
              (!first.isResumed() && later.isResumed())
                      || (!first.hasHeadChanges() && later.hasHeadChanges())
                  ? later
                  : first);
    }
  }
}
