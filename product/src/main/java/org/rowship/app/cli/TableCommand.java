package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship table} group. */
@Command(
    name = "table",
    description = "Lists, adds and removes replicated tables.",
    footer = "  rowship table add invoice",
    subcommands = {
      TableListCommand.class,
      TableAddCommand.class,
      TableSetWritersCommand.class,
      TableRemoveCommand.class
    })
final class TableCommand {}
