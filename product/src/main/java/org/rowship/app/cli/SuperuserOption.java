package org.rowship.app.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import picocli.CommandLine.Option;

/** The option {@code --database} of a command that needs a superuser at an existing office. */
final class SuperuserOption {
  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "A superuser's postgresql:// URL, which is not stored. Default: a local cluster's, or ROWSHIP_DATABASE.")
  private @Nullable String databaseUrl;

  Database getDatabase(OfficeOptions office, OfficeDirectory directory) throws IOException {
    return new Database(databaseUrl != null ? databaseUrl : office.findSuperuserUrl(directory));
  }
}
