package org.rowship.cluster.cli;

import picocli.CommandLine.Command;

/** The {@code rowship cluster} group. */
@Command(
    name = "cluster",
    description = "Runs a network on this machine, with links that can be slowed, cut and healed.",
    footer = "  rowship cluster up --directory /tmp/net --config network.yaml --schema schema.sql",
    subcommands = {
      UpCommand.class,
      StatusCommand.class,
      LinkCommand.class,
      KillCommand.class,
      StartCommand.class,
      AddCommand.class,
      PauseCommand.class,
      ResumeCommand.class,
      DownCommand.class,
    })
public final class ClusterCommand {}
