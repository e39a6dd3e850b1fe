package org.rowship.core.route;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/**
 * Combines the detours that an office's responsive links report. Each link is told only of the
 * other links' sides, so an entry ends with the link that has brought it.
 */
public record DetourReports(int officeId, int uplinkId, Topology topology, List<Report> reports) {
  /** {@code isDownlink} tells whether {@code peerId} uses this office as its uplink. */
  public record Report(int peerId, boolean isDownlink, Map<Integer, Integer> detours) {}

  public Map<Integer, Integer> collectAll() {
    return collectExcept(Office.NONE);
  }

  /** Returns the detours on this office's side of the link to {@code peerId}. */
  public Map<Integer, Integer> collectExcept(int peerId) {
    List<Report> others = reports.stream().filter(report -> report.peerId() != peerId).toList();
    Map<Integer, Integer> detours = new HashMap<>();
    others.forEach(report -> detours.putAll(report.detours()));
    // An office's own links are newer than any report of them.
    others.stream()
        .filter(Report::isDownlink)
        .forEach(link -> detours.put(link.peerId(), officeId));
    detours.put(officeId, uplinkId);
    detours.entrySet().removeIf(entry -> topology.getParentId(entry.getKey()) == entry.getValue());
    return detours;
  }
}
