package org.rowship.cli;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import org.rowship.cli.cluster.BenchCommand;
import org.rowship.cli.cluster.ClusterCommand;
import org.rowship.cli.cluster.DemoCommand;
import org.rowship.config.OfficeSettings;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code rowship} command. Subcommands inherit {@code --help} and the error handling. */
@Command(
    name = "rowship",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "Rowship 0.1.0",
    usageHelpWidth = 100,
    description = "Replicates PostgreSQL tables between offices.",
    footerHeading = "%nExample:%n",
    footer = "  rowship demo",
    subcommands = {
      StatusCommand.class,
      WaitCommand.class,
      VerifyCommand.class,
      DoctorCommand.class,
      ConsoleCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      ClusterCommand.class,
      PrepareCommand.class,
      InitCommand.class,
      JoinCommand.class,
      RunCommand.class,
      ConflictCommand.class,
      TokenCommand.class,
      OfficeCommand.class,
      TableCommand.class,
      SchemaCommand.class,
      CompletionCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    ErrorHandler errorHandler = new ErrorHandler();
    return new CommandLine(new Main())
        .registerConverter(HostAndPort.class, OfficeSettings::parseAddress)
        .registerConverter(Duration.class, new DurationConverter())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(errorHandler)
        .setParameterExceptionHandler(errorHandler);
  }
}
