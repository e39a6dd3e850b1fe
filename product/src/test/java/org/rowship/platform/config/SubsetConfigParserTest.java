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

class SubsetConfigParserTest {
  @TempDir Path directory;

  @BeforeEach
  void enableSubsets() {
    System.setProperty(UnreleasedFeature.SETTING_NAME, "SUBSETS");
  }

  @AfterEach
  void disableSubsets() {
    System.clearProperty(UnreleasedFeature.SETTING_NAME);
  }

  @Test
  void readsAndWritesSubscriptionsAndScopes() throws IOException {
    NetworkConfig config =
        readConfig(
            "b: {id: 3, parent: a, subscription: [11, 010, 'no']}", "t: {scope: [site, '\"To\"']}");
    Path copy = directory.resolve("copy.yaml");
    config.write(copy);

    Office office = config.getOffice("b");
    TableConfig table = config.tables().get(0);
    assertThat(office.subscription().getValues()).containsExactly("010", "11", "no");
    assertThat(office.subscription().getIntegers()).containsExactly(10L, 11L);
    assertThat(table.scope().getColumnNames()).containsExactly("site", "\"To\"");
    assertThat(table.scope().describeError("cause")).endsWith("network.yaml: line 6: cause");
    assertThat(NetworkConfig.read(copy)).isEqualTo(config);
    assertThat(Json.decode(Json.encode(office), Office.class)).isEqualTo(office);
    assertThat(Json.decode(Json.encode(table), TableConfig.class)).isEqualTo(table);
  }

  @Test
  void omitsBothFromTheJsonOfFullReplication() throws IOException {
    NetworkConfig config = readConfig("b: {id: 3, parent: a}", "t: {}");

    assertThat(Json.encodeText(config.getOffice("b"))).doesNotContain("subscription", "partial");
    assertThat(Json.encodeText(config.tables())).doesNotContain("scope");
    assertThat(Json.decode(Json.encode(config.getOffice("b")), Office.class).isPartial()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          b: {id: 3, parent: a, subscription: []}      | t: {}            | line 4: 'subscription' is empty; list one
          b: {id: 3, parent: a, subscription: 10}      | t: {}            | line 4: 'subscription' of office 'b' must be a list
          b: {id: 3, parent: a, subscription: ['1,2']} | t: {}            | line 4: the subscription value '1,2' must be
          b: {id: 3, parent: a, subscription: ['']}    | t: {}            | line 4: the subscription value '' must be
          b: {id: 3, parent: a}                        | t: {scope: []}   | line 6: 'scope' is empty; list one
          b: {id: 3, parent: a}                        | t: {scope: site} | line 6: 'scope' of table 't' must be a list
          b: {id: 3, parent: a, subscription: [1]}/c: {id: 4, parent: b} | t: {} | line 4: office 'b' must hold all rows, because it is the parent of 'c'; remove
          """)
  void refusesABadEntryWithItsLine(String offices, String tables, String expectedError) {
    assertThatThrownBy(() -> readConfig(offices, tables)).hasMessageContaining(expectedError);
  }

  @Test
  void refusesAPartialHeadOffice() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("network.yaml"), "offices:\n  head: {id: 1, subscription: [1]}");

    assertThatThrownBy(() -> NetworkConfig.read(file))
        .hasMessageContaining("line 2: the head office 'head' must hold all rows");
  }

  @Test
  void refusesBothKeysWhileTheFeatureIsOff() {
    disableSubsets();

    assertThatThrownBy(() -> readConfig("b: {id: 3, parent: a, subscription: [1]}", "t: {}"))
        .hasMessageContaining("unknown key 'subscription'");
    assertThatThrownBy(() -> readConfig("b: {id: 3, parent: a}", "t: {scope: [site]}"))
        .hasMessageContaining("unknown key 'scope'");
  }

  /** A slash separates the lines of {@code offices}. */
  private NetworkConfig readConfig(String offices, String tables) throws IOException {
    String text =
        "offices:\n  head: {id: 1}\n  a: {id: 2, parent: head}\n  %s\ntables:\n  %s\n"
            .formatted(offices.replace("/", "\n  "), tables);
    return NetworkConfig.read(Files.writeString(directory.resolve("network.yaml"), text));
  }
}
