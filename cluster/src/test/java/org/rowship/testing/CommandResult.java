package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rowship.app.cli.Main;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.config.Json;

/** The outcome of one run of the {@code rowship} command. */
public record CommandResult(int exitCode, String stdout, String stderr) {
  public static ProcessBuilder createRowshipBuilder(String... arguments) {
    PackagedJvm.selectForChildProcesses();
    return new ProcessBuilder(
        Commands.buildJavaCommand(PackagedJvm.OPTIONS, Main.class.getName(), arguments));
  }

  /** Runs the command in a new JVM. */
  public static CommandResult runRowship(String... arguments) throws IOException {
    return runProcess(createRowshipBuilder(arguments));
  }

  public static CommandResult runProcess(ProcessBuilder builder) throws IOException {
    Path errorFile = Files.createTempFile("rowship-stderr-", ".txt");
    try {
      Process process = builder.redirectError(errorFile.toFile()).start();
      process.getOutputStream().close();
      String stdout = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      int exitCode = process.onExit().join().exitValue();
      return new CommandResult(exitCode, stdout, Files.readString(errorFile));
    } finally {
      Files.delete(errorFile);
    }
  }

  public CommandResult assertSuccess() {
    assertThat(exitCode).as("exit code, with output:%n%s%s", stdout, stderr).isZero();
    return this;
  }

  public CommandResult assertFailure(String expectedError) {
    assertThat(exitCode).as("exit code, with output:%n%s%s", stdout, stderr).isNotZero();
    assertThat(stderr).contains(expectedError).doesNotContain("\tat ");
    return this;
  }

  public JsonNode parseJson() throws IOException {
    return Json.MAPPER.readTree(stdout);
  }

  public static Process startAgent(Path directory, Path logFile) throws IOException {
    return createRowshipBuilder("run", "--directory", directory.toString())
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }
}
