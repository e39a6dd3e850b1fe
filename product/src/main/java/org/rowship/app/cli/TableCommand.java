package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship table} group. */
@Command(
    name = "table",
    description = "Adds and removes replicated tables.",
    footer = "  rowship table add invoice",
    subcommands = {TableAddCommand.class, TableRemoveCommand.class})
final class TableCommand {}
