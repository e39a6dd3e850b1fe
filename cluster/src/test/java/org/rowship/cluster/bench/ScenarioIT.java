package org.rowship.cluster.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;

/** The commands {@code demo} and {@code bench}, and that their checks can fail. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScenarioIT {
  @TempDir Path directory;

  @AfterEach
  void destroyCluster() throws IOException {
    LocalCluster.destroyIfPresent(directory);
  }

  @Test
  void demoPassesAndItsCheckerDetectsEachKindOfWrongResult() throws Exception {
    CommandResult demo =
        CommandResult.runRowship(buildArguments("demo", 5, "--keep", "--json")).assertSuccess();
    assertThat(demo.stderr())
        .contains(
            "rowship verify: ",
            "One of the conflicts",
            "depot-1 set status 'delivered'",
            "'rerouted'");
    JsonNode result = demo.parseJson();
    assertThat(result.get("catch_up_seconds").asDouble()).isPositive();
    assertThat(result.at("/before/latency/probe_count").asLong()).isPositive();
    assertThat(result.at("/before/offices/3/commit_latency/mean_ms").asDouble()).isPositive();
    assertThat(result.at("/during/offices/0/usage/wal_bytes").asLong()).isPositive();
    assertThat(result.get("depot_peak_rss_bytes").asLong()).isPositive();
    assertThat(result.at("/wire/up_bytes_per_row").asDouble()).isPositive();

    LocalCluster cluster = LocalCluster.open(directory);
    List<BenchOffice> offices = new LocalDeployment(cluster).getOffices();
    Totals saved = Json.MAPPER.treeToValue(result.get("saved_totals"), Totals.class);
    // Ten shipments, and the parcel that the demo merges.
    int conflictCount = 11;
    assertThat(ResultChecker.findProblems(offices, Workload.HEAVY, saved, conflictCount)).isEmpty();
    assertThat(ResultChecker.findProblems(offices, Workload.HEAVY, saved, conflictCount + 1))
        .contains("head has 11 conflicts, expected 12");
    assertThat(
            ResultChecker.findProblems(
                offices, Workload.HEAVY, saved.add(new Totals(0, 1, 0, 0)), conflictCount))
        .hasSize(5)
        .allMatch(problem -> problem.contains("but the saved edits give"));
    try (Connection connection = cluster.getOffice("hub-2").connectAsAdmin()) {
      Sql.execute(
          connection,
          "SET session_replication_role = replica; UPDATE shipment SET note = 'x' WHERE id = (SELECT min(id) FROM shipment)");
    }
    assertThat(ResultChecker.findProblems(offices, Workload.HEAVY, saved, conflictCount))
        .containsExactly("hub-2 differs from head in table shipment");
  }

  @Test
  void realisticWorkloadMakesTheChangesThatItCounts() throws Exception {
    String[] arguments =
        buildArguments(
            "bench",
            2,
            "--workload=realistic",
            "--backlog-rows=1000",
            "--missed-rows=100",
            "--conflict-share=0.01",
            "--transaction-rows=2",
            "--keep");
    assertThat(CommandResult.runRowship(arguments).assertSuccess().stdout())
        .contains("3,800 backlog rows, 500 missed rows and 10 conflicts");

    try (Connection connection = LocalCluster.open(directory).getHead().connect()) {
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM scan")).isEqualTo(2 * (600 + 100));
      assertThat(Sql.queryLong(connection, "SELECT sum(transaction_count) FROM depot_summary"))
          .isEqualTo(500 + 50);
    }
  }

  @Test
  void scopedWorkloadChecksEachDepotAgainstItsOwnRows() throws Exception {
    String[] arguments =
        buildArguments("bench", 6, "--workload=scoped", "--backlog-rows=500", "--keep", "--json");
    JsonNode result = CommandResult.runRowship(arguments).assertSuccess().parseJson();
    Totals saved = Json.MAPPER.treeToValue(result.get("saved_totals"), Totals.class);

    LocalCluster cluster = LocalCluster.open(directory);
    // Anti-entropy would repair the row.
    cluster.getOffice("depot-2").kill(ProcessKind.AGENT);
    try (Connection connection = cluster.getOffice("depot-2").connectAsAdmin()) {
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM shipment"))
          .isBetween(1L, saved.shipmentCount() - 1);
      Sql.execute(
          connection,
          "SET session_replication_role = replica; DELETE FROM shipment WHERE id = (SELECT min(id) FROM shipment)");
    }
    assertThat(
            ResultChecker.findProblems(
                new LocalDeployment(cluster).getOffices(), Workload.SCOPED, saved, 0))
        .contains("depot-2 differs from head in table shipment")
        .allMatch(problem -> problem.contains("depot-2") || problem.contains("hub-2"));
  }

  @Test
  void benchFailsWhenASeededRowIsLostEverywhere() throws Exception {
    Process bench = startUntilLiveTraffic("bench");
    try (Connection connection = LocalCluster.open(directory).getHead().connect()) {
      // The backlog itself deletes only a few of these.
      Sql.execute(connection, "DELETE FROM shipment WHERE id <= 3");
    }
    String output =
        bench.inputReader(StandardCharsets.UTF_8).lines().collect(Collectors.joining("\n"));
    assertThat(bench.waitFor()).as(output).isEqualTo(1);
    assertThat(output).contains("rowship: wrong result", "but the saved edits give");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void terminatedDemoLeavesNothingBehind() throws Exception {
    Process demo = startUntilLiveTraffic("demo");
    List<ProcessHandle> processes = demo.descendants().toList();
    LocalOffice head = LocalCluster.open(directory).getHead();
    assertThat(processes)
        .extracting(ProcessHandle::pid)
        .contains(head.getAgent().getPid(), head.getServer().process().getPid());
    demo.toHandle().destroy();
    demo.waitFor();
    // A process that has ended but has not been reaped has no command.
    assertThat(processes).allMatch(process -> process.info().commandLine().isEmpty());
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void nativeComparisonTimesBothSystemsInEachRun() throws Exception {
    JsonNode result =
        CommandResult.runRowship(
                "bench",
                "native",
                "--directory=" + directory,
                "--base-port=" + PortRange.reservePorts(9),
                "--workload=hot-row-audit",
                "--rows=4000",
                "--runs=2",
                "--json")
            .assertSuccess()
            .parseJson();
    assertThat(result.at("/rowship/1/seconds").asDouble()).isPositive();
    assertThat(result.at("/native_replication/1/seconds").asDouble()).isPositive();
  }

  @Test
  void writeBenchmarkTimesEachKindOfWrite() throws Exception {
    JsonNode result =
        CommandResult.runRowship(
                "bench",
                "writes",
                "--directory=" + directory,
                "--base-port=" + PortRange.reservePorts(9),
                "--workload=unique",
                "--rows=2000",
                "--transactions=10",
                "--json")
            .assertSuccess()
            .parseJson();
    assertThat(result.get("measurements"))
        .hasSize(9)
        .allMatch(measurement -> measurement.get("rows_per_second").asDouble() > 0);
  }

  private Process startUntilLiveTraffic(String command) throws IOException {
    Process process =
        CommandResult.createRowshipBuilder(buildArguments(command, 2))
            .redirectErrorStream(true)
            .start();
    BufferedReader reader = process.inputReader(StandardCharsets.UTF_8);
    List<String> lines = new ArrayList<>();
    assertThat(reader.lines().peek(lines::add).anyMatch(line -> line.startsWith("Warming up")))
        .as("%s", lines)
        .isTrue();
    return process;
  }

  private String[] buildArguments(String command, int officeCount, String... flags)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                command,
                "--directory=" + directory,
                "--base-port=" + PortRange.reservePorts(1 + 4 * officeCount),
                "--offices=" + officeCount,
                "--rows=5000",
                "--rate=100",
                "--delay-ms=2",
                "--live-duration=3s",
                "--timeout=2m"));
    arguments.addAll(List.of(flags));
    return arguments.toArray(String[]::new);
  }
}
