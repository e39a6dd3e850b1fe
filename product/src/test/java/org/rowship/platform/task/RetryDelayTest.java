package org.rowship.platform.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryDelayTest {
  private final RetryDelay delay = new RetryDelay(Duration.ofSeconds(1));

  @Test
  void growsWithDurationOfAttemptsUntilSuccess() {
    Duration attempt = Duration.ofSeconds(25);
    assertThat(Stream.generate(() -> delay.recordFailure(attempt).toSeconds()).limit(5))
        .containsExactly(1L, 25L, 50L, 60L, 60L);
    delay.recordSuccess();
    assertThat(delay.recordFailure(attempt)).hasSeconds(1);
  }

  @Test
  void keepsCheapAttemptsFrequent() {
    assertThat(Stream.generate(() -> delay.recordFailure(Duration.ofMillis(20))).limit(100))
        .containsOnly(Duration.ofSeconds(1));
  }
}
