package org.rowship.operations.status;

import com.google.common.collect.Multimaps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.upgrade.SuperuserUpgrade;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.FormatVersion;
import org.rowship.operations.merge.MergeStatus;
import org.rowship.operations.status.NetworkStatus.Problem;
import org.rowship.operations.status.NetworkStatus.Severity;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.LinkState;
import org.rowship.platform.text.Units;

/** Decides what needs attention at one office. */
final class ProblemFinder {
  private static final int STUCK_TOKEN_CALL_SECONDS = 5;
  private static final int REPORTED_WAIT_SECONDS = 20;
  private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(30);

  private final OfficeStatus office;
  private final List<Problem> problems = new ArrayList<>();

  private ProblemFinder(OfficeStatus office) {
    this.office = office;
  }

  /** An office behind another one that is unreachable has no problem of its own. */
  static List<Problem> findProblems(OfficeStatus office, StatusRequest thresholds) {
    ProblemFinder finder = new ProblemFinder(office);
    finder.checkDelay(thresholds);
    DelayText.describeOverloads(office)
        .forEach(text -> finder.addWarning(text + "; " + DelayText.OVERLOAD_REMEDY));
    finder.checkTokens();
    if (office.health() != null) {
      finder.checkHealth(office.health());
    }
    if (office.antiEntropy() != null) {
      office
          .antiEntropy()
          .neighbors()
          .forEach(neighbor -> neighbor.differences().forEach(finder::addWarning));
    }
    return finder.problems;
  }

  static List<Problem> findIncompleteUpgrade(OfficeStatus office, @Nullable OfficeRelease release) {
    ProblemFinder finder = new ProblemFinder(office);
    if (release != null && release.formatVersion() < FormatVersion.OLDEST_PEER) {
      finder.addWarning(FormatVersion.describeUnsupportedPeer("it"));
    } else if (release != null && !release.missingFeatures().isEmpty()) {
      finder.addWarning(
          "its upgrade needs a superuser: run '%s' there; until then, %s"
              .formatted(SuperuserUpgrade.COMMAND, String.join("; ", release.missingFeatures())));
    }
    return finder.problems;
  }

  /** A parent that is unreachable itself has the problem, and a pending failback is none. */
  static List<Problem> findBypassedLink(OfficeStatus office, List<OfficeStatus> offices) {
    ProblemFinder finder = new ProblemFinder(office);
    if (office.parentError() != null
        && offices.stream()
            .anyMatch(parent -> parent.name().equals(office.parent()) && parent.current())) {
      finder.addWarning(
          "the link to %s is down (%s), so it uses its fallback %s; once the network is up, it returns by itself"
              .formatted(office.parent(), office.parentError(), office.uplink()));
    }
    return finder.problems;
  }

  static Problem describeUnknownDialer(Topology topology, int officeId) {
    return new Problem(
        Severity.CRITICAL,
        topology.getName(officeId),
        "it dials with a valid certificate, but is not a member; if the head office was restored to before its invitation, run 'rowship office invite NAME --id %d --parent %s', or else stop its agent"
            .formatted(officeId, topology.getHead().name()));
  }

  static Problem describeRetirement(String officeName) {
    return new Problem(
        Severity.CRITICAL,
        officeName,
        "it is retired, so it gets no changes and its edits lose every conflict; stop its applications");
  }

  private void checkDelay(StatusRequest thresholds) {
    double lagMillis = Objects.requireNonNullElse(office.lagSeconds(), -1.0) * 1000;
    boolean hasDatabaseFault = DelayText.describeDatabaseFault(office) != null;
    Severity severity =
        hasDatabaseFault || lagMillis >= thresholds.criticalLag().toMillis()
            ? Severity.CRITICAL
            : Severity.WARNING;
    if (office.bottleneck() != Bottleneck.BLOCKED
        && (severity == Severity.CRITICAL
            || lagMillis >= thresholds.warningLag().toMillis()
            || (office.link() != null && office.link().state() == LinkState.DISCONNECTED)
            || office.bottleneck() == Bottleneck.NO_RESPONSE
            || (office.current() && Boolean.FALSE.equals(office.hasRows()))
            || office.snapshotTransfers().stream()
                .anyMatch(transfer -> transfer.waitingFor() != null))) {
      problems.add(new Problem(severity, office.name(), DelayText.describeDelay(office)));
    }
    Multimaps.asMap(Multimaps.index(office.blockedChannels(), OfficeStatus.BlockedChannel::cause))
        .values()
        .stream()
        .filter(
            channels -> channels.get(0).blockedSeconds() >= TreeAnalyzer.SIGNIFICANT_LAG_SECONDS)
        .forEach(
            channels ->
                problems.add(
                    new Problem(
                        severity, office.name(), DelayText.describeBlockedChannels(channels))));
  }

  private void checkTokens() {
    if (!office.tokensSuspendedBy().isEmpty()) {
      addWarning(DelayText.describeSuspension("its tokens are", office));
    }
    office.tokenCalls().stream()
        .filter(call -> call.seconds() >= STUCK_TOKEN_CALL_SECONDS)
        .findFirst()
        .ifPresent(
            call ->
                addWarning(
                    "%s, or end the call with SELECT pg_cancel_backend(%s)"
                        .formatted(call.describeWait(), call.pid())));
  }

  private void checkHealth(OfficeHealth health) {
    health.waits().stream()
        .filter(wait -> wait.seconds() >= REPORTED_WAIT_SECONDS)
        .filter(
            wait ->
                office.blockedChannels().stream()
                    .noneMatch(channel -> channel.cause().contains(wait.cause())))
        .forEach(
            wait ->
                addWarning("for " + DelayText.describeWait((double) wait.seconds(), wait.cause())));
    health.listWaitObstacles().forEach(this::addWarning);
    if (health.hasUnadoptedRows()) {
      addWarning(DelayText.UNADOPTED_ROWS);
    }
    if (health.warnings() != null) {
      health.warnings().forEach(this::addWarning);
    }
    checkCertificate("its certificate", health.certificateSecondsLeft());
    checkCertificate("its authority's certificate", health.authoritySecondsLeft());
    MergeStatus merge = health.merge();
    if (merge != null && merge.suspended()) {
      addWarning(DelayText.describeSuspension("merging conflicts is", office));
    } else if (merge != null && merge.waitingSeconds() >= DelayText.LONG_WAIT_SECONDS) {
      addWarning(
          "%s for up to %s; each waits for its row's lock or earlier changes, or until you run 'rowship conflict merge'"
              .formatted(
                  DelayText.describeMergeQueue(office),
                  Units.formatSeconds((double) merge.waitingSeconds())));
    }
    if (merge != null && merge.failedCount() > 0) {
      addWarning(
          "merge functions have left %s conflicts open (%s); correct the function, or run 'rowship conflict merge' or 'rowship conflict resolve'"
              .formatted(Units.formatCount(merge.failedCount()), merge.firstError()));
    }
  }

  private void checkCertificate(String name, @Nullable Long secondsLeft) {
    if (secondsLeft != null && secondsLeft < MIN_CERTIFICATE_VALIDITY.toSeconds()) {
      addWarning(
          name
              + (secondsLeft > 0
                  ? " expires in " + Units.formatSeconds(secondsLeft.doubleValue())
                  : " has expired")
              + "; run 'rowship doctor' there");
    }
  }

  private void addWarning(String message) {
    problems.add(new Problem(Severity.WARNING, office.name(), message));
  }
}
