package org.rowship.cluster.cli;

import picocli.CommandLine.Command;

/** {@code rowship bench}. */
@Command(
    name = "bench",
    description = {
      "Times a depot's catch-up and the delay of live edits on a local cluster.",
      "Fails if copies differ, a saved edit is missing or the number of conflicts is wrong."
    },
    footer = "  rowship bench --offices 7 --rows 1000000 --delay-ms 10 --mbit-s 100 --json")
public final class BenchCommand extends ScenarioCommand {}
