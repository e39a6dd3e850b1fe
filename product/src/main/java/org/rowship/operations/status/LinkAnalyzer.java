package org.rowship.operations.status;

import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.operations.status.OfficeReport.Aged;
import org.rowship.operations.status.OfficeStatus.Direction;
import org.rowship.operations.status.OfficeStatus.LinkState;

/** Combines the reports of both ends of the link between an office and its parent. */
final class LinkAnalyzer {
  private LinkAnalyzer() {}

  static OfficeStatus.Link analyzeLink(ReportSet reports, Office office) {
    boolean parentIsNearer =
        reports.getDistance(office.parentId()) <= reports.getDistance(office.id());
    int nearId = parentIsNearer ? office.parentId() : office.id();
    int farId = parentIsNearer ? office.id() : office.parentId();
    OfficeReport.Link near = reports.findCurrentLink(nearId, farId);
    LinkState state = LinkState.UNKNOWN;
    if (near != null) {
      state = near.connected() ? LinkState.CONNECTED : LinkState.DISCONNECTED;
    }
    return new OfficeStatus.Link(
        state,
        findLastContactSeconds(reports, nearId, farId, state),
        near == null ? null : near.lastError(),
        analyzeDirection(reports, office.parentId(), office.id()),
        analyzeDirection(reports, office.id(), office.parentId()));
  }

  /** An agent forgets its contacts when it restarts, but it has stored the last reports. */
  private static @Nullable Double findLastContactSeconds(
      ReportSet reports, int nearId, int farId, LinkState state) {
    Aged near = reports.findLastReport(nearId);
    OfficeReport.Link link = near == null ? null : near.report().findLink(farId);
    if (near != null && link != null && link.idleMillis() != null) {
      return (link.idleMillis() + (state == LinkState.CONNECTED ? 0 : near.ageMillis())) / 1000.0;
    }
    Aged far = reports.findLastReport(farId);
    return far == null ? null : far.ageMillis() / 1000.0;
  }

  private static Direction analyzeDirection(ReportSet reports, int senderId, int receiverId) {
    OfficeReport sender = reports.findCurrentReport(senderId);
    // A database that does not respond may hold commits that its agent has not captured.
    OfficeReport.Link link =
        sender == null || sender.hasUnresponsiveDatabase() ? null : sender.findLink(receiverId);
    if (link == null) {
      return Direction.UNKNOWN;
    }
    return new Direction(
        link.outgoing().rows(),
        link.outgoing().bytes(),
        link.outgoing().lagMillis() / 1000.0,
        link.connected() ? link.rowRate() : 0,
        link.connected() ? link.byteRate() : 0,
        link.overload());
  }
}
