package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship office} group. */
@Command(
    name = "office",
    description = "Shows and changes the membership of the network.",
    footer = "  rowship office move depot-1 --parent hub-2",
    subcommands = {
      OfficeListCommand.class,
      InviteCommand.class,
      ExportCopyCommand.class,
      ImportCopyCommand.class,
      MoveCommand.class,
      FallbackCommand.class,
      RetireCommand.class,
      PromoteCommand.class,
      AdoptCommand.class,
      RecoverCommand.class,
      VouchCommand.class,
    })
final class OfficeCommand {}
