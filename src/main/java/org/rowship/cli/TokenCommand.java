package org.rowship.cli;

import org.rowship.cli.cluster.TokenBenchCommand;
import picocli.CommandLine.Command;

/** The {@code rowship token} group. */
@Command(
    name = "token",
    description = "Acquires and shows edit tokens.",
    footer = "  rowship token show rate '{\"id\": 7}'",
    subcommands = {TokenAcquireCommand.class, TokenShowCommand.class, TokenBenchCommand.class})
final class TokenCommand {}
