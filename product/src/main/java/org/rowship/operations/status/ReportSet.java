package org.rowship.operations.status;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.status.OfficeReport.Aged;

/** Decides which offices are reachable from the reporting one, and whose reports are current. */
final class ReportSet {
  /** As long as a silent link takes to close. */
  static final Duration MAX_RESPONSE_TIME = Duration.ofSeconds(15);

  private final Map<Integer, Aged> reports = new HashMap<>();
  private final Set<Integer> currentIds = new HashSet<>();

  /** For each reachable office, the number of links between it and the reporting office. */
  private final Map<Integer, Integer> distances = new HashMap<>();

  /** For each office, the link to it in the current report of its nearer neighbor. */
  private final Map<Integer, OfficeReport.Link> inboundLinks = new HashMap<>();

  /** A report that is older than {@code maxAge} is not current. */
  ReportSet(int ownId, List<Aged> agedReports, Duration maxAge) {
    agedReports.forEach(aged -> reports.put(aged.report().officeId(), aged));
    visitOffice(ownId, 0, true, maxAge);
  }

  boolean isReachable(int officeId) {
    return distances.containsKey(officeId);
  }

  int getDistance(int officeId) {
    return distances.getOrDefault(officeId, Integer.MAX_VALUE);
  }

  @Nullable Aged findLastReport(int officeId) {
    return reports.get(officeId);
  }

  @Nullable OfficeReport findCurrentReport(int officeId) {
    Aged aged = reports.get(officeId);
    return aged != null && currentIds.contains(officeId) ? aged.report() : null;
  }

  OfficeReport.@Nullable Link findCurrentLink(int officeId, int peerId) {
    OfficeReport report = findCurrentReport(officeId);
    return report == null ? null : report.findLink(peerId);
  }

  OfficeReport.@Nullable Link findInboundLink(int officeId) {
    return inboundLinks.get(officeId);
  }

  private void visitOffice(int officeId, int distance, boolean isResponding, Duration maxAge) {
    distances.put(officeId, distance);
    Aged aged = reports.get(officeId);
    if (aged == null) {
      return;
    }
    boolean isCurrent = isResponding && aged.ageMillis() <= maxAge.toMillis();
    if (isCurrent) {
      currentIds.add(officeId);
    }
    for (OfficeReport.Link link : aged.report().links()) {
      if (!isReachable(link.peerId())) {
        // An office whose own database does not respond cannot read its neighbors' answers.
        if (isCurrent && !aged.report().hasUnresponsiveDatabase()) {
          inboundLinks.put(link.peerId(), link);
        }
        if (link.connected()) {
          visitOffice(link.peerId(), distance + 1, isCurrent && !link.mayBeCut(), maxAge);
        }
      }
    }
  }
}
