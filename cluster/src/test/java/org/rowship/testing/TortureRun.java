package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rowship.cluster.PortRange;

/** Runs the fault test in torture/. Its record and the logs stay in {@code directory}. */
public record TortureRun(Path directory, Map<String, String> environment) {
  private static final String PYTHON =
      System.getenv().getOrDefault("ROWSHIP_PYTHON", "/usr/bin/python3");

  /** Enough for seven offices. */
  private static final int PORT_COUNT = 29;

  /** Returns the report of a run without violations. */
  public String runFaultTest(String options, String... arguments)
      throws IOException, InterruptedException {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    // A reservation by `cluster up` would end with that command, before the faults unbind ports.
    allArguments.add("--base-port=" + PortRange.reservePorts(PORT_COUNT));
    allArguments.add("--rowship=" + quoteCommand(CommandResult.createRowshipBuilder()));
    allArguments.add(directory.resolve("run").toString());
    return runPython("torture local " + options, allArguments);
  }

  /** Returns the output of a module that exits with 0. */
  public String runPython(String moduleAndOptions, List<String> arguments)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output.txt");
    ProcessBuilder builder = new ProcessBuilder(PYTHON, "-B", "-m");
    builder.command().addAll(List.of(moduleAndOptions.split(" ")));
    builder.command().addAll(arguments);
    builder.environment().putAll(environment);
    int exitCode =
        builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start().waitFor();
    String output = Files.readString(outputFile);
    assertThat(exitCode).as("the exit code in %s, after:%n%s", directory, output).isZero();
    return output;
  }

  public static String quoteCommand(ProcessBuilder builder) {
    return builder.command().stream()
        .map(word -> "'" + word.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" "));
  }
}
