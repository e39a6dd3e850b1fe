package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.rowship.coordination.enrolment.SchemaTemplate;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.PrivateFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rowship schema export}. */
@Command(
    name = "export",
    description =
        "Writes an office's current schema for 'rowship join --schema', to rebuild the head office.",
    footer = "  rowship schema export schema.json")
final class SchemaExportCommand implements Callable<Integer> {
  @Mixin private OfficeOptions office;

  @Parameters(paramLabel = "FILE", description = "The file to write.")
  private Path file;

  @Override
  public Integer call() throws IOException, SQLException {
    PrivateFiles.writeBytes(file, Json.encode(SchemaTemplate.read(office.open(), true)));
    System.out.println("Wrote " + file + ".");
    return 0;
  }
}
