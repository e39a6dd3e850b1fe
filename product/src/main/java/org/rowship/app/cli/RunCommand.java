package org.rowship.app.cli;

import java.util.concurrent.Callable;
import org.rowship.app.agent.Agent;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship run}. */
@Command(
    name = RunCommand.NAME,
    description = "Runs one office's agent until it is stopped.",
    footer = "  rowship run --directory /var/lib/rowship")
final class RunCommand implements Callable<Integer> {
  static final String NAME = "run";

  @Mixin private OfficeOptions office;

  @Override
  public Integer call() throws Exception {
    new Agent(office.open()).run();
    return 0;
  }
}
