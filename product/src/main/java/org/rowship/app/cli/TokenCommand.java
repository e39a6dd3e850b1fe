package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship token} group. */
@Command(
    name = "token",
    description = "Acquires and shows edit tokens.",
    footer = "  rowship token show rate 7",
    subcommands = {TokenAcquireCommand.class, TokenShowCommand.class})
final class TokenCommand {}
