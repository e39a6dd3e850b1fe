package org.rowship.app.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationConverterTest {
  @ParameterizedTest
  @CsvSource({"90,90000", "1.5s,1500", "20ms,20", "2m,120000", "2 min,120000", "30d,2592000000"})
  void parsesUnits(String text, long expectedMillis) {
    assertThat(new DurationConverter().convert(text).toMillis()).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "5y", "s", "99999999999999999999d"})
  void refusesInvalidText(String text) {
    assertThatThrownBy(() -> new DurationConverter().convert(text))
        .hasMessageContaining("expected a duration");
  }
}
