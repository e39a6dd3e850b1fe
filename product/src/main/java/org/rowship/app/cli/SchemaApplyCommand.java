package org.rowship.app.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.Placeholders;
import org.rowship.coordination.migration.SchemaChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowship schema apply}. */
@Command(
    name = "apply",
    description =
        "Runs a file of DDL in one transaction at the head office, and then at every other office.",
    footer = "  rowship schema apply add-column.sql")
final class SchemaApplyCommand implements Callable<Integer> {
  @Mixin private MigrationOptions migration;

  @Parameters(paramLabel = "FILE", description = "SQL statements in UTF-8, at most 256 KiB.")
  private Path file;

  @Option(
      names = "--role",
      paramLabel = "NAME",
      description = "The role that runs the file. Default: the owner of the replicated tables.")
  private @Nullable String role;

  @Option(
      names = "--allow-constraints",
      description =
          "Accepts CHECK and NOT NULL on existing columns. A violating row that an office has already saved stays in its table, as an open conflict.")
  private boolean allowsConstraints;

  @Option(
      names = "--placeholder",
      paramLabel = "NAME=VALUE",
      description = "Replaces a Flyway placeholder in the file. Repeat it for each placeholder.")
  private Map<String, String> placeholderValues = new HashMap<>();

  @Option(
      names = "--keep-placeholders",
      description = "Treats text that has the form of a Flyway placeholder as ordinary text.")
  private boolean keepsPlaceholders;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    if (keepsPlaceholders && !placeholderValues.isEmpty()) {
      throw new IllegalArgumentException("pass either --placeholder or --keep-placeholders");
    }
    String script =
        keepsPlaceholders
            ? readScript()
            : Placeholders.replacePlaceholders(readScript(), placeholderValues);
    return migration.issueMigration(
        SchemaChange.ofScript(String.valueOf(file.getFileName()), script, role), allowsConstraints);
  }

  private String readScript() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(SchemaChange.MAX_SCRIPT_BYTES + 1);
      if (bytes.length > SchemaChange.MAX_SCRIPT_BYTES) {
        throw new IllegalArgumentException(
            file + " has more than " + SchemaChange.MAX_SCRIPT_BYTES + " bytes; split it");
      }
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text", e);
    }
  }
}
