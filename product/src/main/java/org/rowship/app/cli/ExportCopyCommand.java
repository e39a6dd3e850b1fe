package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.enrolment.FirstCopyService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.platform.text.Units;
import org.rowship.replication.snapshot.FirstCopyFile;
import org.rowship.replication.snapshot.OutgoingSnapshots;
import org.rowship.storage.log.PostgresSegmentStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship office export-copy}. */
@Command(
    name = "export-copy",
    hidden = true,
    description = {
      "Writes an office's first copy of the rows to a file, for a link that would be too slow.",
      "Run it at the office's parent. It cancels the office's last export. The file is not encrypted."
    },
    footer = "  rowship office export-copy depot-1 --output depot-1.copy")
final class ExportCopyCommand extends ReportCommand {
  private static final Duration BUILD_TIMEOUT = Duration.ofDays(1);

  @Parameters(paramLabel = "OFFICE", description = "The office that will import the file.")
  private String officeName;

  @Option(names = "--output", paramLabel = "FILE", description = "An owner-only file to write.")
  private @Nullable Path outputFile;

  @Option(
      names = "--discard",
      description = "Cancels the last export instead, and frees its space in this database.")
  private boolean discards;

  record Report(String office, long rowCount, long byteCount) {}

  @Override
  public Integer call() throws IOException, SQLException {
    UnreleasedFeature.FIRST_COPY_FILES.checkOption("'office export-copy'");
    if (discards == (outputFile != null)) {
      throw new IllegalArgumentException("pass either --output or --discard");
    }
    OfficeDirectory parent = office.open();
    office.connect().close();
    if (outputFile == null) {
      new AdminClient(parent).call(FirstCopyService.DISCARD, officeName);
      json.print(Map.of("office", officeName), () -> "No export for " + officeName + " is left.");
      return 0;
    }
    // A bad --output fails before the export.
    try (PrivateFiles.PendingFile file = new PrivateFiles.PendingFile(outputFile)) {
      FirstCopyFile.Manifest manifest =
          new AdminClient(parent).call(FirstCopyService.EXPORT, officeName, BUILD_TIMEOUT);
      writeChunks(file, manifest, parent);
      file.commit();
      json.print(
          new Report(officeName, manifest.rowCount(), manifest.payload().byteCount()),
          () ->
              "Wrote %s rows (%s) to %s. Within %d days, join %s and run there: rowship office import-copy FILE"
                  .formatted(
                      Units.formatCount(manifest.rowCount()),
                      Units.formatBytes(manifest.payload().byteCount()),
                      outputFile,
                      OutgoingSnapshots.EXPORT_RETENTION_DAYS,
                      officeName));
    }
    return 0;
  }

  private void writeChunks(
      PrivateFiles.PendingFile file, FirstCopyFile.Manifest manifest, OfficeDirectory parent)
      throws IOException, SQLException {
    try (Connection connection = office.connect()) {
      PostgresSegmentStore store = new PostgresSegmentStore(connection);
      FirstCopyFile.writeFile(
          file.getOutput(),
          manifest,
          index ->
              store.readChunk(manifest.payload().id(), index).stream()
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new SQLException("the export was cancelled while it was being written")),
          OfficeCredentials.read(parent.getTlsDirectory()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot sign the file: " + e.getMessage(), e);
    }
  }
}
