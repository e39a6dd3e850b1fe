package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.rowship.coordination.migration.MigrationIssuer;
import org.rowship.coordination.migration.SchemaChange;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.TableEntry;
import org.rowship.storage.catalog.TableInstaller;
import org.rowship.storage.catalog.WriteRefusal;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship table remove}. */
@Command(
    name = "remove",
    description = {
      "Ends the replication of tables and restores their own columns. Run it at the head office.",
      "The tables are read-only until all offices have each other's saved changes. Each keeps its rows."
    },
    footer = "  rowship table remove invoice")
final class TableRemoveCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Mixin private MigrationOptions migration;

  @Parameters(paramLabel = "TABLE", arity = "1..*", description = "Names as in SQL.")
  private List<String> names;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to wait for all offices. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @ArgGroup private Mode mode = new Mode();

  /** The options that exclude each other. */
  private static final class Mode {
    @Option(
        names = "--allow-offline",
        description =
            "Does not wait. The tables stay read-only until the head office's agent has reached every office and has completed the removal.")
    private boolean allowsOffline;

    @Option(
        names = "--cancel",
        description =
            "Ends a removal that is not complete, so that the tables replicate as before.")
    private boolean isCanceled;

    @Option(
        names = "--discard-late-changes",
        description =
            "Removes the tables at once. A change that the head office has not applied stays at its origin, and other offices see it only in rowship.discarded_value.")
    private boolean discardsLateChanges;
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    SchemaChange removal = SchemaChange.ofRemoval(names);
    SchemaChange drain = SchemaChange.ofDrain(new SchemaChange.Drain(names, mode.isCanceled));
    if (mode.isCanceled) {
      return migration.issueMigration(drain, false);
    } else if (mode.discardsLateChanges) {
      return migration.issueMigration(SchemaChange.ofForcedRemoval(names), false);
    }
    MigrationIssuer.Report dryRun = migration.checkMigration(removal);
    migration.checkMigration(drain);
    if (migration.isDryRun()) {
      return migration.printReport(dryRun);
    } else if (mode.allowsOffline) {
      return migration.issueMigration(drain, false);
    }
    try (Connection connection = migration.openOffice().getDatabase().connect()) {
      List<String> qualifiedNames = new ArrayList<>();
      for (String name : names) {
        TableInstaller.findName(connection, name).ifPresent(qualifiedNames::add);
      }
      // An office that is already behind would keep the tables read-only for long.
      awaitSavedChanges(qualifiedNames);
      migration.runMigration(drain, false);
      awaitRemoval(connection, qualifiedNames, Deadline.after(timeout));
      return migration.printReport(
          new MigrationIssuer.Report(
              MigrationProgress.read(connection).maxReceived(),
              removal.description(),
              true,
              dryRun.warnings()));
    }
  }

  private static void awaitRemoval(Connection connection, List<String> names, Deadline deadline)
      throws SQLException, InterruptedException {
    while (!Collections.disjoint(WriteRefusal.readTableNames(connection), names)) {
      if (deadline.isExpired()) {
        throw new IllegalStateException(
            "the tables are read-only, and the head office's agent completes their removal later; 'rowship status' names the awaited offices, and --cancel ends the removal");
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    if (TableEntry.readAll(connection).stream()
        .anyMatch(table -> names.contains(table.config().name()))) {
      throw new IllegalStateException("the removal was canceled by another command");
    }
  }

  private void awaitSavedChanges(List<String> qualifiedNames)
      throws IOException, InterruptedException {
    Convergence.Result result =
        Convergence.tryAwaitDrain(
            new AdminClient(migration.openOffice()),
            Integer.MAX_VALUE,
            qualifiedNames,
            timeout,
            delayed -> {});
    if (!result.converged()) {
      throw new IllegalStateException(
          result.formatDelays("nothing was changed, because offices may have unshipped changes")
              + "\nRepeat the command when they have caught up, or pass --allow-offline.");
    }
  }
}
