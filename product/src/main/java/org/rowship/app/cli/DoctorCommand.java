package org.rowship.app.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.operations.doctor.Doctor;
import org.rowship.storage.catalog.IncompatibilityFinder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code rowship doctor} command. */
@Command(
    name = "doctor",
    description = {
      "Checks an office's database, triggers, disks, certificates and links.",
      "It prints the fix for each failed check, and exits with 1 if one is an error."
    },
    footer = "  rowship doctor --directory /var/lib/rowship")
final class DoctorCommand extends ReportCommand {
  @Mixin private FixScriptOption fixScript;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    Doctor.Report report = Doctor.checkOffice(office.open());
    json.print(report, report::formatText);
    if (fixScript.isEnabled()) {
      try (Connection connection = office.open().getDatabase().connect()) {
        fixScript.writeScript(IncompatibilityFinder.findObstacles(connection, List.of()));
      }
    }
    if (!report.healthy()) {
      System.err.println("rowship: at least one check found an error");
    }
    return report.healthy() ? 0 : 1;
  }
}
