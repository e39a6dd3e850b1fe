package org.rowship.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.topology.FallbackRow;

class FallbackEntriesTest {
  private static final String OFFICES =
      """
      offices:
        head: {id: 1}
        a: {id: 2, parent: head}
        b: {id: 3, parent: head}
      """;

  @TempDir Path directory;

  @Test
  void readsAndWritesListsAndStandbys() throws IOException {
    NetworkConfig config =
        readConfig(
            "c: {id: 4, parent: a, fallbacks: [e, b]}/d: {id: 5, parent: a, fallbacks: []}/e: {id: 6, parent: head, standby: true}");
    Path copy = directory.resolve("copy.yaml");
    config.write(copy);

    assertThat(config.topology().fallbacks().getRows())
        .containsExactly(
            FallbackRow.ofList(4, List.of(6, 3)),
            FallbackRow.ofList(5, List.of()),
            FallbackRow.ofDefault(6).withStandby(true));
    assertThat(NetworkConfig.read(copy)).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          c: {id: 4, parent: a, fallbacks: b}      | 'fallbacks' of office 'c' must be a list
          c: {id: 4, parent: a, fallbacks: }       | 'fallbacks' of office 'c' must be a list
          c: {id: 4, parent: a, fallbacks: [[b]]}  | 'fallbacks' of office 'c' must be a list
          c: {id: 4, parent: a, fallbacks: [x]}    | office 'c' has the unknown fallback 'x'
          c: {id: 4, parent: a, fallbacks: [a]}    | c cannot have a as a fallback; name an office other
          c: {id: 4, parent: a, fallbacks: [c]}    | c cannot have c as a fallback; name an office other
          c: {id: 4, parent: a, fallbacks: [b, b]} | the fallbacks of c name b twice
          c: {id: 4, parent: a, fallbacks: [d]}/d: {id: 5, parent: c} | c cannot have d as a fallback, which is below it
          c: {id: 4, parent: a, standby: true}     | c cannot be a standby
          c: {id: 4, parent: head, standby: true}/d: {id: 5, parent: c} | c cannot be a standby
          c: {id: 4, parent: head, standby: maybe} | 'standby' of office 'c' must be true or false
          """)
  void refusesWithLineAndCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(lines))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("network.yaml: line 5: " + expectedMessage);
  }

  /** A slash in {@code lines} ends a line. */
  private NetworkConfig readConfig(String lines) throws IOException {
    return NetworkConfig.read(
        Files.writeString(
            directory.resolve("network.yaml"), OFFICES + lines.replace('/', '\n').indent(2)));
  }
}
