package org.rowship.app.cli;

import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.setup.Installer;
import org.rowship.platform.database.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowship prepare}. */
@Command(
    name = "prepare",
    description =
        "Installs rowship.next_key() before init or join, for tables that use it as a default.",
    footer = "  rowship prepare --office-id 3 --database postgresql://postgres@localhost/freight")
final class PrepareCommand implements Callable<Integer> {
  @Option(
      names = "--office-id",
      paramLabel = "N",
      required = true,
      description = "This office's ID.")
  private int officeId;

  @Option(
      names = "--database",
      paramLabel = "URL",
      description = "A superuser's postgresql:// URL. Default: ROWSHIP_DATABASE.")
  private @Nullable String databaseUrl = System.getenv("ROWSHIP_DATABASE");

  @Override
  public Integer call() throws SQLException {
    if (databaseUrl == null) {
      throw new IllegalArgumentException("pass --database, or set ROWSHIP_DATABASE");
    }
    Installer.installKeyFunction(new Database(databaseUrl), officeId);
    System.out.println("Installed rowship.next_key(). Create the tables, then run init or join.");
    return 0;
  }
}
