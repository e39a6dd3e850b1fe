package org.rowship;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Gap closing could declare a counter unused that was drawn without {@code draw_counter()}. */
final class CounterArchitectureTest {
  @Test
  void onlyTheCounterFunctionsUseTheSequence() throws IOException {
    List<String> users = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(Path.of("src/main"))) {
      for (Path path : paths.filter(file -> file.toString().matches(".*\\.(java|sql)")).toList()) {
        if (Files.readString(path).contains("nextval('rowship.change_counter')")) {
          users.add(path.getFileName().toString());
        }
      }
    }
    assertThat(users).as("use rowship.draw_counter()").containsExactly("25_counter.sql");
  }
}
