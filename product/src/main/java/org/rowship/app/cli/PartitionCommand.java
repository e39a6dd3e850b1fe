package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship partition} group. */
@Command(
    name = "partition",
    hidden = true,
    description = "Drops old partitions of replicated tables.",
    footer = "  rowship partition expire scan_2026_01",
    subcommands = PartitionExpireCommand.class)
final class PartitionCommand {}
