package org.rowship.app.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.ExpiryIssuer;
import org.rowship.coordination.migration.PartitionExpiry;
import org.rowship.operations.convergence.CatchUpWait;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.text.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship partition expire}. */
@Command(
    name = "expire",
    description = {
      "Drops a partition at every office, and refuses rows in its range for good. Run it at the head office.",
      "The edits that offline offices have saved in it are kept in rowship.discarded_value."
    },
    footer = "  rowship partition expire scan_2026_01 --keep-at head --dry-run")
final class PartitionExpireCommand implements Callable<Integer> {
  @Mixin private MigrationOptions migration;

  @Parameters(paramLabel = "PARTITION", description = "Its name as in SQL.")
  private String partitionName;

  @Option(
      names = "--keep-at",
      paramLabel = "OFFICE",
      description = "This office keeps the partition as a local table.")
  private @Nullable String keepingOfficeName;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "How long to wait for that office to catch up. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  /** What a dry run has found at the head office. */
  record Preview(
      String partition,
      @Nullable String keepAt,
      long rowCount,
      long byteCount,
      List<ExpiryIssuer.Reference> references,
      List<String> obstacles) {
    String formatText() {
      StringBuilder text =
          new StringBuilder(
              "%s has %d rows in %s. It would be dropped at every office%s.\n"
                  .formatted(
                      partition,
                      rowCount,
                      Units.formatBytes(byteCount),
                      keepAt == null ? "" : " except " + keepAt + ", where it would be local"));
      for (ExpiryIssuer.Reference reference : references) {
        text.append(
            "%d rows of %s refer to it by the foreign key %s.\n"
                .formatted(reference.rowCount(), reference.table(), reference.foreignKey()));
      }
      return text + "Nothing was changed.";
    }
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    UnreleasedFeature.PARTITION_EXPIRY.checkOption("'partition expire'");
    OfficeDirectory office = migration.openOffice();
    ExpiryIssuer issuer = new ExpiryIssuer(office);
    ExpiryIssuer.Plan plan = issuer.planExpiry(partitionName, keepingOfficeName);
    PartitionExpiry expiry = plan.expiry();
    if (migration.isDryRun()) {
      if (plan.obstacles().isEmpty()) {
        issuer.issueExpiry(expiry, migration.getOptions(false));
      }
      Preview preview =
          new Preview(
              expiry.partitionName(),
              keepingOfficeName,
              issuer.countRows(expiry),
              plan.byteCount(),
              plan.references(),
              plan.obstacles());
      migration.getJsonOption().print(preview, preview::formatText);
    }
    if (!plan.obstacles().isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", plan.obstacles()));
    } else if (migration.isDryRun()) {
      return 0;
    }
    // A snapshot transfer would no longer bring the rows that the keeping office lacks.
    if (keepingOfficeName != null
        && expiry.keepingOfficeId() != office.getOfficeId()
        && !CatchUpWait.tryAwaitOffice(
            new AdminClient(office), expiry.keepingOfficeId(), timeout)) {
      throw new IllegalStateException(
          "nothing was changed, because %s has not caught up and could lack rows of %s; see 'rowship status'"
              .formatted(keepingOfficeName, expiry.partitionName()));
    }
    return migration.printReport(issuer.issueExpiry(expiry, migration.getOptions(false)));
  }
}
