package org.rowship.app.cli;

import picocli.CommandLine.Command;

/** The {@code rowship schema} group. */
@Command(
    name = "schema",
    description = "Changes the schema at all offices.",
    footer = "  rowship schema apply add-column.sql",
    subcommands = {SchemaApplyCommand.class, SchemaListCommand.class, SchemaExportCommand.class})
final class SchemaCommand {}
