package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.enrolment.AuthorityInstaller;
import org.rowship.coordination.promotion.PromotionStatus;
import org.rowship.coordination.promotion.PromotionStatus.Phase;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.task.Deadline;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship office promote}. */
@Command(
    name = "promote",
    description = {
      "Makes this standby or hub the head office, and retires the destroyed one for good.",
      "It first fences the old head office at each office that can have its last changes, and fetches those. All of these offices must answer."
    },
    footer = "  rowship office promote --old-head-destroyed --ca /mnt/backup/ca")
final class PromoteCommand extends ReportCommand {
  private static final Duration STEP_DELAY = Duration.ofMillis(100);
  private static final Duration REPORT_DELAY = Duration.ofSeconds(5);

  @Mixin private DryRunOption dryRun;

  @Option(
      names = "--old-head-destroyed",
      description =
          "States that the head office's applications, agent and database have stopped. Otherwise it can write protected rows beside their next holder.")
  private boolean isOldHeadDestroyed;

  @Option(
      names = "--ca",
      paramLabel = "DIR",
      description =
          "The backup of the head office's directory 'ca'. Without it, invitations and certificate renewals wait until you repeat the command with it.")
  private @Nullable Path authorityDirectory;

  @Option(
      names = "--new-ca",
      description = "Replaces a lost or stolen authority. All other offices must enrol again.")
  private boolean createsAuthority;

  @Option(
      names = "--without",
      paramLabel = "OFFICE",
      split = ",",
      description = "Also retires this destroyed office, instead of waiting for its answer.")
  private List<String> destroyedNames = List.of();

  @Option(
      names = "--cancel",
      description = "Lifts the fence of this office's unfinished promotion.")
  private boolean cancels;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to wait for other offices. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  /**
   * The outcome of a promotion.
   *
   * @param waitingFor null unless the command has timed out after the commit
   */
  record Result(
      String office,
      List<String> retired,
      Map<String, String> newParents,
      boolean hasAuthority,
      @Nullable String waitingFor,
      boolean dryRun) {}

  record Cancellation(String office, List<String> unfenced) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    OfficeDirectory directory = office.open();
    String name = directory.getSettings().name();
    AdminClient client = new AdminClient(directory);
    if (cancels) {
      List<String> names = List.of(client.call(PromotionStatus.CANCEL, true));
      json.print(
          new Cancellation(name, names),
          () ->
              "Cancelled the promotion of %s. %s may connect again."
                  .formatted(name, String.join(", ", names)));
      return 0;
    }
    AuthorityInstaller authority = new AuthorityInstaller(directory, authorityDirectory);
    Phase lastPhase = dryRun.isEnabled() ? Phase.READY : Phase.COMMITTED;
    PromotionStatus plan = advanceUntil(client, lastPhase, null);
    if (plan.phase().compareTo(lastPhase) < 0) {
      throw createTimeoutError(plan);
    }
    String waitingFor = null;
    if (!dryRun.isEnabled()) {
      authority.installBackup();
      OfficeOptions.recordClusterHead(directory);
      waitingFor = advanceUntil(client, Phase.COMPLETE, plan).waitingFor();
      if (createsAuthority) {
        authority.createAuthority();
      }
    }
    Result result =
        new Result(
            name,
            plan.retired(),
            plan.newParents(),
            createsAuthority || authority.hasAuthority(),
            waitingFor,
            dryRun.isEnabled());
    json.print(result, () -> formatResult(result));
    return 0;
  }

  private void checkOptions() {
    if (cancels) {
      if (authorityDirectory != null
          || createsAuthority
          || !destroyedNames.isEmpty()
          || dryRun.isEnabled()) {
        throw new IllegalArgumentException(
            "--cancel excludes --ca, --new-ca, --without and --dry-run");
      }
    } else if (authorityDirectory != null && createsAuthority) {
      throw new IllegalArgumentException("pass only one of --ca and --new-ca");
    } else if (!isOldHeadDestroyed && !dryRun.isEnabled()) {
      throw new IllegalArgumentException(
          "make sure that the head office's applications, agent and database have stopped, and pass --old-head-destroyed");
    }
  }

  /** Returns the first status that has reached {@code phase}, or the last one at the timeout. */
  private PromotionStatus advanceUntil(
      AdminClient client, Phase phase, @Nullable PromotionStatus previous)
      throws IOException, InterruptedException {
    PromotionStatus status = previous;
    Deadline deadline = Deadline.after(timeout);
    Deadline nextReport = Deadline.after(REPORT_DELAY);
    while (true) {
      long term = status == null ? 0 : status.term();
      String delay;
      try {
        status =
            client.call(
                PromotionStatus.ADVANCE,
                new PromotionStatus.Request(destroyedNames, dryRun.isEnabled(), term));
        if (status.phase().compareTo(phase) >= 0 || deadline.isExpired()) {
          return status;
        }
        delay = " for " + status.waitingFor();
      } catch (AdminException e) {
        // The agent may be starting, and its session restarts after the commit.
        if (!e.isUnavailable() || deadline.isExpired()) {
          throw e;
        }
        delay = ": " + e.getMessage();
      }
      if (nextReport.isExpired()) {
        System.err.println("still waiting" + delay);
        nextReport = Deadline.after(REPORT_DELAY);
      }
      Thread.sleep(STEP_DELAY.toMillis());
    }
  }

  private static IllegalStateException createTimeoutError(PromotionStatus status) {
    return new IllegalStateException(
        "timed out waiting for %s; start or reconnect such an office, or name it in --without if it is destroyed. %s"
            .formatted(
                status.waitingFor(),
                status.phase() == Phase.FENCING
                    ? "The fence stays until you repeat this command or pass --cancel"
                    : "Nothing was changed"));
  }

  private String formatResult(Result result) {
    StringBuilder text =
        new StringBuilder(
            "%s %s to head office, and %s %s.%n"
                .formatted(
                    result.dryRun() ? "Would promote" : "Promoted",
                    result.office(),
                    result.dryRun() ? "retire" : "retired",
                    String.join(", ", result.retired())));
    result
        .newParents()
        .forEach((name, parent) -> text.append("  %s moves to %s%n".formatted(name, parent)));
    if (result.waitingFor() != null) {
      text.append("It still waits for %s; see 'rowship status'.%n".formatted(result.waitingFor()));
    }
    if (createsAuthority) {
      text.append(
          "The authority is new. Invite each other office, and join it with --keep-database, parents first.");
    } else if (!result.hasAuthority()) {
      text.append(
          "Invitations and certificate renewals wait until you repeat this command with --ca.");
    }
    return text.toString();
  }
}
