package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.coordination.enrolment.FirstCopyService;
import org.rowship.core.subset.Subscription;
import org.rowship.operations.status.DatabaseProbes;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.platform.text.Units;
import org.rowship.replication.snapshot.FirstCopyFile;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SubsetStore;
import org.rowship.storage.log.LogAppender.SourcedChunk;
import org.rowship.storage.log.PostgresLogAppender;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code rowship office import-copy}. */
@Command(
    name = "import-copy",
    hidden = true,
    description = {
      "Loads the output of 'rowship office export-copy' at an office that has joined and has no rows.",
      "The agent writes the rows once it reaches its parent, and then fetches only the later changes."
    },
    footer = "  rowship office import-copy depot-1.copy")
final class ImportCopyCommand extends ReportCommand {
  @Parameters(paramLabel = "FILE", description = "The exported file.")
  private Path inputFile;

  record Report(long rowCount, boolean confirmedByParent) {}

  @Override
  public Integer call() throws IOException, SQLException {
    UnreleasedFeature.FIRST_COPY_FILES.checkOption("'office import-copy'");
    OfficeDirectory directory = office.open();
    AdminClient agent = new AdminClient(directory);
    try (Connection connection = office.connect()) {
      checkDatabase(connection);
      FirstCopyFile file =
          FirstCopyFile.verifyFile(
              inputFile,
              OfficeCredentials.read(directory.getTlsDirectory()).authorityCertificate());
      FirstCopyFile.Manifest manifest = file.getManifest();
      checkReceiver(manifest, directory, SubsetStore.readLocalSubscription(connection));
      boolean isConfirmed = confirmExport(agent, manifest);
      // Each chunk commits alone and in order, because a running transfer can insert it too.
      PostgresLogAppender appender = new PostgresLogAppender(connection);
      file.forEachChunk(
          chunk -> appender.insertChunks(List.of(new SourcedChunk(chunk, manifest.senderId()))));
      appender.flushCommits();
      resumeTransfer(agent);
      json.print(
          new Report(manifest.rowCount(), isConfirmed),
          () ->
              "Loaded %s rows. %s"
                  .formatted(
                      Units.formatCount(manifest.rowCount()),
                      isConfirmed
                          ? "The agent is writing them to the tables; see 'rowship status'."
                          : "The agent writes them once it runs and reaches its parent. If the parent no longer has this export, all rows come over the link instead."));
    }
    return 0;
  }

  private static void checkDatabase(Connection connection) throws SQLException {
    if (LocalState.hasRows(connection)) {
      throw new IllegalArgumentException("this office already has its first copy of the rows");
    } else if (DatabaseProbes.hasUnadoptedRows(connection)) {
      throw new IllegalArgumentException(
          "this office has rows to adopt, which must be compared with a current copy; let the agent fetch that over the link");
    }
  }

  private void checkReceiver(
      FirstCopyFile.Manifest manifest, OfficeDirectory directory, Subscription subscription) {
    String name = directory.getSettings().name();
    if (manifest.receiverId() != directory.getOfficeId()
        || !manifest.subscription().equals(subscription)) {
      throw new IllegalArgumentException(
          "%s is for %s (%s), but this office is %s (%s); run 'rowship office export-copy %4$s' at its parent"
              .formatted(
                  inputFile,
                  manifest.receiverName(),
                  describeRows(manifest.subscription()),
                  name,
                  describeRows(subscription)));
    }
  }

  private static String describeRows(Subscription subscription) {
    return subscription.isPartial() ? "subscription " + subscription : "all rows";
  }

  /** Returns false if the agent or its parent does not respond. */
  private boolean confirmExport(AdminClient agent, FirstCopyFile.Manifest manifest)
      throws IOException {
    String obstacle;
    try {
      obstacle = agent.call(FirstCopyService.CHECK, manifest.payload().id()).obstacle();
    } catch (AdminException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
      return false;
    }
    if (obstacle != null) {
      throw new IllegalArgumentException(
          "%s is outdated: %s; export it again, or let the rows come over the link"
              .formatted(inputFile, obstacle));
    }
    return true;
  }

  private static void resumeTransfer(AdminClient agent) throws IOException {
    try {
      agent.call(FirstCopyService.RESUME, new Json.Empty());
    } catch (AdminException e) {
      // An agent that is stopped states the chunks in its first hello.
      if (!e.isUnavailable()) {
        throw e;
      }
    }
  }
}
