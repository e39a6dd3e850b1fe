package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.testing.CommandResult;

/** Runs the fault test in torture/. After a failure, its record and the logs stay on disk. */
class TortureIT {
  private static final String PYTHON =
      System.getenv().getOrDefault("ROWSHIP_PYTHON", "/usr/bin/python3");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void checkerCatchesPlantedFaults() throws Exception {
    assertThat(runPython("unittest discover -s torture/tests -t .")).containsPattern("Ran [1-9]");
  }

  @Test
  void promisesHoldUnderRandomFaults() throws Exception {
    String report =
        runFaultTest(
            "--seed 1 --offices 5 --seconds 45 --fault-gap 2.5 --edit-rate 300"
                + " --token-rate 30 --cell-rate 500 --audit-interval 1 --processes 2");
    assertThat(report)
        .contains(
            "\"restore\":", "\"wipe\":", "\"granted\":", "\"concurrent_edit\":", "\"in_place\":");
  }

  /** The plan rebuilds three offices that have no replica trigger. */
  @Test
  void promisesHoldAcrossExchangesAndEvictions() throws Exception {
    String report =
        runFaultTest(
            "--seed 7 --offices 5 --seconds 45 --fault-gap 3 --faults wipe,log_expiry,row_lock,cut"
                + " --edit-rate 200 --token-rate 30 --cell-rate 200 --shared-label-rate 100"
                + " --backlog-office depot-1 --backlog-rows 90000 --audit-interval 5 --processes 2");
    assertThat(report)
        .containsPattern("\"exchanges_after_setup\": [1-9]")
        .containsPattern("\"shared_label_edits\": [1-9]")
        .contains("\"unique_violation\":");
  }

  @Test
  void promisesHoldAcrossAPromotion() throws Exception {
    String report =
        runFaultTest(
            "--seed 4 --offices 5 --seconds 45 --fault-gap 8 --faults kill,pause,migration,move"
                + " --promote hub-1 --edit-rate 100 --token-rate 20 --cell-rate 100 --processes 2");
    assertThat(report).contains("\"promotion\": 1", "\"granted\":");
  }

  /** Returns the report of a run without violations. */
  private String runFaultTest(String options) throws IOException, InterruptedException {
    String rowshipCommand =
        CommandResult.createRowshipBuilder().command().stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(Collectors.joining(" "));
    return runPython(
        "torture local " + options + " --rowship",
        rowshipCommand,
        directory.resolve("run").toString());
  }

  /** Returns the output of a module that exits with 0. */
  private String runPython(String moduleAndOptions, String... arguments)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output.txt");
    ProcessBuilder builder = new ProcessBuilder(PYTHON, "-B", "-m");
    builder.command().addAll(List.of(moduleAndOptions.split(" ")));
    builder.command().addAll(List.of(arguments));
    int exitCode =
        builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start().waitFor();
    String output = Files.readString(outputFile);
    assertThat(exitCode).as("the exit code in %s, after:%n%s", directory, output).isZero();
    return output;
  }
}
