package org.rowship.app.cli;

import com.google.common.net.HostAndPort;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.rowship.app.agent.WarmUp;
import org.rowship.app.extension.Extension;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.OfficeSettings;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code rowship} command. Subcommands inherit {@code --help} and the error handling. */
@Command(
    name = "rowship",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "Rowship " + FormatVersion.RELEASE,
    usageHelpWidth = 100,
    description = "Replicates PostgreSQL tables between offices.",
    footerHeading = "%nExample:%n",
    footer = "  rowship demo")
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          StatusCommand.class,
          WaitCommand.class,
          VerifyCommand.class,
          DoctorCommand.class,
          ConsoleCommand.class,
          PrepareCommand.class,
          InitCommand.class,
          JoinCommand.class,
          UninstallCommand.class,
          RunCommand.class,
          UpgradeCommand.class,
          ConflictCommand.class,
          TokenCommand.class,
          OfficeCommand.class,
          TableCommand.class,
          PartitionCommand.class,
          SchemaCommand.class,
          CompletionCommand.class);

  /** These depend on the commands that an {@link Extension} adds. */
  private static final List<Class<?>> EXTENDED_SUBCOMMANDS =
      List.of(TokenCommand.class, CompletionCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // Generated SQL needs ASCII digits, and JSON is UTF-8, in any locale.
    Locale.setDefault(Locale.ROOT);
    System.setOut(new PrintStream(System.out, true, StandardCharsets.UTF_8));
    System.setErr(new PrintStream(System.err, true, StandardCharsets.UTF_8));
    // Picocli would search all jars for Groovy, and load converters that no option needs.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    CommandLine commandLine = new CommandLine(new Main());
    String name = arguments.length > 0 ? arguments[0] : "";
    if (name.equals(RunCommand.NAME)) {
      WarmUp.startLibraries();
    }
    addSubcommands(commandLine, name);
    System.exit(configureCommandLine(commandLine).execute(arguments));
  }

  /**
   * Picocli inspects each subcommand, which would be half of the start, so {@code name} selects
   * one.
   */
  private static void addSubcommands(CommandLine commandLine, String name) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (subcommand.getAnnotation(Command.class).name().equals(name)
          && !EXTENDED_SUBCOMMANDS.contains(subcommand)) {
        commandLine.addSubcommand(subcommand);
        return;
      }
    }
    SUBCOMMANDS.forEach(commandLine::addSubcommand);
    Extension.loadExtensions().forEach(extension -> extension.addCommands(commandLine));
  }

  private static CommandLine configureCommandLine(CommandLine commandLine) {
    ErrorHandler errorHandler = new ErrorHandler();
    return commandLine
        .registerConverter(HostAndPort.class, OfficeSettings::parseAddress)
        .registerConverter(Duration.class, new DurationConverter())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(errorHandler)
        .setParameterExceptionHandler(errorHandler);
  }
}
