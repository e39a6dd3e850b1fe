package org.rowship.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.topology.Office;

class NetworkConfigTest {
  private static final String VALID =
      """
      offices:
        head: {id: 1, address: "hq.example:7480", database: "postgresql://u:secret@db/freight"}
        "no": {id: 2, parent: head}
      tables:
        shipment:
        '"Rate Card"': {token: true, token_condition: "zone = 'a'"}
      """;

  @TempDir Path directory;

  @BeforeEach
  void enableFeature() {
    System.setProperty(UnreleasedFeature.SETTING_NAME, "TABLE_WRITERS");
  }

  @AfterEach
  void disableFeature() {
    System.clearProperty(UnreleasedFeature.SETTING_NAME);
  }

  @Test
  void readsOfficesAndTables() throws IOException {
    NetworkConfig config = readConfig(VALID);
    assertThat(config.topology().offices())
        .containsExactly(
            new Office(1, "head", Office.NONE, "hq.example:7480", false),
            new Office(2, "no", 1, null, false));
    assertThat(config.tables())
        .containsExactly(
            new TableConfig("shipment", false, null),
            new TableConfig("\"Rate Card\"", true, "zone = 'a'"));
    assertThat(config.databaseUrls()).containsOnlyKeys("head");
  }

  @Test
  void acceptsByteOrderMarkCrlfAndBlankLines() throws IOException {
    assertThat(readConfig("\uFEFF" + VALID.replace("\n", "\r\n\r\n"))).isEqualTo(readConfig(VALID));
  }

  @Test
  void writesEverythingButDatabaseUrls() throws IOException {
    NetworkConfig config = readConfig(VALID);
    Path copy = directory.resolve("copy.yaml");
    config.write(copy);
    assertThat(Files.readString(copy)).doesNotContain("secret");
    assertThat(NetworkConfig.read(copy))
        .isEqualTo(new NetworkConfig(config.topology(), config.tables()));
  }

  /** Each case follows the two lines that define the office {@code head}; a slash ends a line. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "  a: {id: 2, parnet: head}"                       | line 3: unknown key 'parnet'
          "table: {}"                                        | line 3: unknown key 'table'
          "  a: {id: 1, parent: head}"                       | line 3: duplicate id 1
          "  head: {id: 2}"                                  | line 3: duplicate key 'head'
          "  a: {id: 2}"                                     | line 3: second root
          "  a: {id: 2, parent: b}/  b: {id: 3, parent: a}"  | line 3: cycle of parents: a -> b -> a
          "  a: {id: 2, parent: c}"                          | line 3: office 'a' has the unknown parent 'c'
          "  a: {parent: head}"                              | line 3: office 'a' has no 'id'
          "  a: {id: 0, parent: head}"                       | line 3: 'id' of office 'a' must be an integer
          "  a: {id: 2, parent: head, address: host}"        | line 3: 'address' of office 'a' must be host:port
          "  a: {id: 2, parent: head, database: db}"         | line 3: the database URL must look like
          "  ..: {id: 2, parent: head}"                      | line 3: office name '..' must be
          "tables: [a]"                                      | line 3: 'tables' must be a mapping
          "tables:/  a: {token: maybe}"                      | line 4: 'token' of table 'a' must be true or false
          "tables:/  a:/    token:"                          | line 5: 'token' of table 'a' has no value
          "tables:/  a: {token: null}"                       | line 4: 'token' of table 'a' has no value
          "tables:/  a: {token: true, token_condition: ' '}" | line 4: 'token_condition' of table 'a' has no value
          "tables:/  a: {token_condition: x}"                | line 4: 'token_condition' of table 'a' requires
          "tables:/  a:/    writers: [haed]"                 | line 5: the writer 'haed' is no office; the offices are [head]
          "tables:/  a: {writers: []}"                       | line 4: the list of writers is empty
          "tables:/  a: {writers: head}"                     | line 4: 'writers' of table 'a' must be a list
          "  a: {id: 2]"                                     | line 3: invalid YAML
          """)
  void refusesWithLineAndCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readConfig("offices:\n  head: {id: 1}\n" + lines.replace('/', '\n')))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("network.yaml: " + expectedMessage);
  }

  private NetworkConfig readConfig(String text) throws IOException {
    return NetworkConfig.read(Files.writeString(directory.resolve("network.yaml"), text));
  }
}
