package org.rowship.app.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that runs at an office and prints its result as text or JSON. */
abstract class ReportCommand implements Callable<Integer> {
  @Mixin OfficeOptions office;
  @Mixin JsonOption json;
}
