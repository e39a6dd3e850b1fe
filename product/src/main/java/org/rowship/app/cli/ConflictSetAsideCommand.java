package org.rowship.app.cli;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.conflict.SetAsideService;
import org.rowship.operations.status.OfficeStatus;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.text.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code rowship conflict set-aside} command. */
@Command(
    name = "set-aside",
    description =
        "Moves the rows that block replication or a migration to the conflict log, at every office.",
    footer = {"  rowship conflict set-aside --dry-run", "  rowship conflict set-aside"})
final class ConflictSetAsideCommand extends ReportCommand {
  /** One office's replacements usually unblock the others, which then need none of their own. */
  private static final Duration REPLICATION_DELAY = Duration.ofSeconds(3);

  /** A backlog can have several rejected changes of one row. */
  private static final int MAX_REPETITION_COUNT = 10;

  @Mixin private DryRunOption dryRun;

  private record Step(String office, SetAsideService.Result result) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(office.open());
    List<Step> steps = new ArrayList<>();
    Set<Integer> finishedIds = new HashSet<>();
    for (OfficeStatus next; (next = findNextOffice(client, finishedIds)) != null; ) {
      SetAsideService.Result result =
          client.call(
              SetAsideService.ENDPOINT,
              new SetAsideService.Request(next.id(), dryRun.isEnabled()),
              SetAsideService.TIMEOUT);
      Step step = new Step(next.name(), result);
      if (result.rowCount() > 0) {
        checkState(
            Collections.frequency(steps, step) < MAX_REPETITION_COUNT,
            "%s keeps rejecting the same rows; 'rowship status' shows the cause",
            next.name());
        steps.add(step);
      }
      if (result.rowCount() == 0 || dryRun.isEnabled()) {
        finishedIds.add(next.id());
      } else {
        Thread.sleep(REPLICATION_DELAY.toMillis());
      }
    }
    json.print(steps, () -> formatSteps(steps));
    return 0;
  }

  private @Nullable OfficeStatus findNextOffice(AdminClient client, Set<Integer> finishedIds)
      throws IOException {
    int ownId = office.open().getOfficeId();
    return client.call(StatusService.GET, StatusRequest.ONCE).offices().stream()
        .filter(status -> !finishedIds.contains(status.id()))
        .filter(
            status ->
                status.id() == ownId || (status.reachable() && !status.blockedChannels().isEmpty()))
        .findFirst()
        .orElse(null);
  }

  private String formatSteps(List<Step> steps) {
    if (steps.isEmpty()) {
      return "No row blocks a reachable office. 'rowship status' shows other causes.";
    }
    TextTable table = new TextTable("REJECTED BY", "TABLE", "KEY", "CAUSE");
    steps.forEach(
        step ->
            step.result()
                .rows()
                .forEach(
                    row ->
                        table.addRow(step.office(), row.tableName(), row.rowKey(), row.cause())));
    int rowCount = steps.stream().mapToInt(step -> step.result().rowCount()).sum();
    return table
        + "\n"
        + (dryRun.isEnabled()
            ? "Rejections: " + rowCount + ". Nothing was changed."
            : "Set aside: " + rowCount + ". 'rowship conflict list' shows them.");
  }
}
