package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship conflict} group. */
@Command(
    name = "conflict",
    description = "Lists and resolves conflicts.",
    footer = "  rowship conflict list",
    subcommands = {
      ConflictListCommand.class,
      ConflictShowCommand.class,
      ConflictResolveCommand.class,
      ConflictMergeCommand.class,
      ConflictSetAsideCommand.class
    })
final class ConflictCommand {}
