package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/**
 * Without {@link UnreleasedFeature#SETTING_NAME}, each unreleased feature is refused and hidden.
 */
class UnreleasedFeatureIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id bigint PRIMARY KEY)");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "partition expire item",
        "table set-writers item --writers head",
        "table add other --writers head",
        "table add other --scope site",
        "office invite depot-9 --id 9 --parent head --subscription 1",
        "office invite --config network.yaml --output invitations --dry-run",
        "office export-copy depot-1 --output depot-1.copy",
        "office import-copy depot-1.copy",
        "cluster add depot-9 --parent head"
      })
  void refusesCommand(String command) throws IOException {
    runCommand(command.split(" ", -1)).assertFailure("this release does not support");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX CONCURRENTLY item_index ON item (id)",
        "DROP INDEX CONCURRENTLY item_index"
      })
  void refusesConcurrentIndex(String script) throws IOException {
    Path file = Files.writeString(directory.resolve("index.sql"), script);

    runCommand("schema", "apply", file.toString()).assertFailure("does not support CONCURRENTLY");
  }

  @ParameterizedTest
  @CsvSource({"writers, [head]", "scope, [id]"})
  void refusesTableKey(String key, String value) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("network.yaml"),
            "offices: {head: {id: 1}}\ntables: {item: {%s: %s}}".formatted(key, value));

    runCommand("office", "invite", "--config", file.toString(), "--output", directory.toString())
        .assertFailure("unknown key '" + key + "'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--help",
        "table --help",
        "table add --help",
        "office --help",
        "office invite --help",
        "schema apply --help"
      })
  void hidesFeaturesInHelp(String command) throws IOException {
    assertThat(runCommand(command.split(" ", -1)).assertSuccess().stdout())
        .doesNotContain("partition", "writers", "scope", "subscription", "-copy", "CONCURRENTLY");
  }

  private static CommandResult runCommand(String... arguments) throws IOException {
    ProcessBuilder builder = CommandResult.createRowshipBuilder(arguments);
    builder.environment().remove(UnreleasedFeature.SETTING_NAME);
    builder.environment().put("ROWSHIP_DIRECTORY", cluster.getDirectory().toString());
    return CommandResult.runProcess(builder);
  }
}
