package org.rowship.cluster.process;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds and runs external commands. */
public final class Commands {
  /** The system property that replaces this JVM's class path in the JVMs that it starts. */
  public static final String CLASS_PATH_PROPERTY = "rowship.child.classPath";

  /** The system property that names a class-data archive for {@link #CLASS_PATH_PROPERTY}. */
  public static final String ARCHIVE_PROPERTY = "rowship.child.archive";

  private Commands() {}

  /** Runs {@code command} and returns its output, or throws an error that holds the output. */
  public static String runCommand(String... command) throws IOException {
    return runCommand(command[0], new ProcessBuilder(command), "");
  }

  /** Like {@link #runCommand(String...)}, with a short {@code input} on standard input. */
  public static String runCommand(String description, ProcessBuilder builder, String input)
      throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(description + " failed: " + getLastLines(output));
    }
    return output.strip();
  }

  /** Returns the command that runs {@code mainClass} in a new JVM with this one's class path. */
  public static List<String> buildJavaCommand(
      List<String> options, String mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // These options of bin/rowship let all JVMs of a cluster share one class-data archive.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option -> option.matches("(-XX:SharedArchiveFile=|-Xlog:|--enable-native-access=).*"))
        .forEach(command::add);
    String archive = System.getProperty(ARCHIVE_PROPERTY);
    if (archive != null) {
      command.add("-XX:SharedArchiveFile=" + archive);
    }
    command.addAll(options);
    String classPath =
        System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path"));
    command.add("-cp");
    command.add(
        Arrays.stream(classPath.split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator)));
    command.add(mainClass);
    command.addAll(List.of(arguments));
    return command;
  }

  static String getLastLines(String text) {
    List<String> lines = text.strip().lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 6), lines.size()));
  }
}
