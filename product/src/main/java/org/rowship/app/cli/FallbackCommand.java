package org.rowship.app.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.MembershipEditor;
import org.rowship.coordination.membership.MembershipEditor.FallbackChange;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship office fallback}. */
@Command(
    name = "fallback",
    description = {
      "Sets the offices that an office uses while its parent is down. Run it at the head office.",
      "'rowship status' shows the current ones."
    },
    footer = "  rowship office fallback depot-1 --to hub-3")
final class FallbackCommand extends ReportCommand {
  @Mixin private DryRunOption dryRun;

  @Parameters(paramLabel = "OFFICE", description = "The office to change.")
  private String officeName;

  @ArgGroup(multiplicity = "1")
  private Change change = new Change();

  private static final class Change {
    @Option(
        names = "--to",
        paramLabel = "NAME",
        split = ",",
        description = "The fallbacks, in the order of preference.")
    private @Nullable List<String> names;

    @Option(names = "--none", description = "Turns failover off for the office.")
    private boolean hasNone;

    @Option(names = "--default", description = "Lets the head office choose the fallbacks.")
    private boolean isDefault;

    @Option(names = "--standby", description = "Makes the office every default fallback.")
    private boolean becomesStandby;

    @Option(names = "--no-standby", description = "Makes a standby an ordinary office.")
    private boolean endsStandby;

    private FallbackChange apply(MembershipEditor editor, String officeName) throws SQLException {
      if (becomesStandby || endsStandby) {
        return editor.setStandby(officeName, becomesStandby);
      }
      checkArgument(
          names == null || !names.isEmpty(),
          "--to names no office; use --none to turn failover off");
      return editor.setFallbacks(officeName, isDefault ? null : hasNone ? List.of() : names);
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      FallbackChange result =
          change.apply(new MembershipEditor(connection, dryRun.isEnabled()), officeName);
      json.print(result, () -> describeChange(result));
    }
    return 0;
  }

  private static String describeChange(FallbackChange change) {
    return "%s%s %s %s%s."
        .formatted(
            change.standby() ? "The standby " : "",
            change.office(),
            change.dryRun() ? "would have" : "has",
            change.fallbacks().isEmpty()
                ? "no fallback"
                : (change.fallbacks().size() == 1 ? "the fallback " : "the fallbacks ")
                    + String.join(", ", change.fallbacks()),
            change.isDefault() ? ", by default" : "");
  }
}
