package org.rowship.operations.status;

import static org.rowship.platform.text.Units.formatCount;
import static org.rowship.platform.text.Units.formatSeconds;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rowship.coordination.upgrade.SuperuserUpgrade;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.operations.status.NetworkStatus.Problem;
import org.rowship.operations.status.NetworkStatus.Severity;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.LinkState;

/** Decides what needs attention at an office, and says why. */
public final class ProblemFinder {
  private static final int STUCK_TOKEN_CALL_SECONDS = 5;

  private ProblemFinder() {}

  /** What is only last known of an unreachable office is no problem of its own. */
  static List<Problem> findProblems(OfficeStatus office, StatusRequest thresholds) {
    List<Problem> problems = new ArrayList<>();
    OfficeStatus.Link link = office.link();
    boolean linkIsKnown = link == null || link.state() != LinkState.UNKNOWN;
    boolean needsAttention =
        office.bottleneck() == Bottleneck.LINK_DOWN
            || office.bottleneck() == Bottleneck.BLOCKED
            || Boolean.FALSE.equals(office.hasRows())
            || office.lagSeconds() >= thresholds.warningLag().toMillis() / 1000.0;
    boolean critical = office.lagSeconds() >= thresholds.criticalLag().toMillis() / 1000.0;
    if (linkIsKnown && (needsAttention || critical)) {
      problems.add(
          new Problem(
              critical ? Severity.CRITICAL : Severity.WARNING,
              office.name(),
              describeDelay(office)));
    }
    if (office.reachable() && !office.tokensSuspendedBy().isEmpty()) {
      problems.add(new Problem(Severity.WARNING, office.name(), describeSuspension(office)));
    }
    office.tokenCalls().stream()
        .filter(call -> office.reachable() && call.seconds() >= STUCK_TOKEN_CALL_SECONDS)
        .findFirst()
        .ifPresent(
            call ->
                problems.add(new Problem(Severity.WARNING, office.name(), call.describeWait())));
    AntiEntropyStatus antiEntropy = office.antiEntropy();
    if (office.reachable() && antiEntropy != null) {
      antiEntropy.neighbors().stream()
          .flatMap(neighbor -> neighbor.differences().stream())
          .forEach(
              difference -> problems.add(new Problem(Severity.WARNING, office.name(), difference)));
    }
    return problems;
  }

  static List<Problem> findIncompleteUpgrades(
      List<OfficeStatus> offices, Map<Integer, OfficeRelease> releases) {
    List<Problem> problems = new ArrayList<>();
    for (OfficeStatus office : offices) {
      OfficeRelease release = releases.get(office.id());
      if (release != null && !release.missingFeatures().isEmpty()) {
        String message =
            "its upgrade needs a superuser: run '%s' there; until then, %s"
                .formatted(SuperuserUpgrade.COMMAND, String.join("; ", release.missingFeatures()));
        problems.add(new Problem(Severity.WARNING, office.name(), message));
      }
    }
    return problems;
  }

  /** Returns why the office does not have all changes, or why others lack its changes. */
  public static String describeDelay(OfficeStatus office) {
    OfficeStatus.Link link = office.link();
    if (link != null && link.state() == LinkState.DISCONNECTED) {
      return describeOutage(office, link);
    } else if (!office.reachable()) {
      return "unreachable, because a link on the path to it is down";
    } else if (!office.blockedChannels().isEmpty()) {
      OfficeStatus.BlockedChannel channel = office.blockedChannels().get(0);
      int otherCount = office.blockedChannels().size() - 1;
      return "the changes of %s%s have been blocked for %s: %s"
          .formatted(
              channel.origin(),
              otherCount == 0 ? "" : " and " + otherCount + " more",
              formatSeconds(channel.blockedSeconds()),
              channel.cause());
    } else if (!office.snapshotTransfers().isEmpty()) {
      return StatusText.describeTransfer(office.snapshotTransfers().get(0));
    } else if (Boolean.FALSE.equals(office.hasRows())) {
      return "it does not have its first copy of the rows";
    } else if (office.bottleneck() == Bottleneck.NONE) {
      return "it has no backlog of its own, and waits for changes that are in transit";
    }
    return "%s rows have waited up to %s; the %s is the bottleneck"
        .formatted(
            formatCount(office.countBacklogRows()),
            formatSeconds(office.lagSeconds()),
            office.bottleneck());
  }

  private static String describeOutage(OfficeStatus office, OfficeStatus.Link link) {
    StringBuilder text = new StringBuilder("the link to " + office.parent() + " is down");
    if (link.lastContactSeconds() != null) {
      text.append(", last contact ")
          .append(formatSeconds(link.lastContactSeconds()))
          .append(" ago");
    } else if (office.reportAgeSeconds() == null) {
      text.append(
          ", and it has sent no status; if it was only invited, run 'rowship join' there or 'rowship office retire' at the head office");
    }
    if (link.lastError() != null) {
      text.append(" (").append(link.lastError()).append(')');
    }
    return text.toString();
  }

  private static String describeSuspension(OfficeStatus office) {
    return "its tokens are suspended until it has caught up with "
        + String.join(", ", office.tokensSuspendedBy());
  }
}
