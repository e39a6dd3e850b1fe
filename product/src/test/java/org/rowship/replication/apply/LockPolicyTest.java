package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockPolicyTest {
  @Test
  void lockThatIsHeldForHoursRarelyMakesOtherWritersWait() {
    assertThat(IntStream.range(0, 8).filter(count -> LockPolicy.forStream(count).locksTables()))
        .isNotEmpty();
    assertThat(
            IntStream.range(100, 1100)
                .filter(count -> LockPolicy.forStream(count).locksTables())
                .count())
        .isBetween(1L, 50L);
  }

  @Test
  void everyTimeoutEndsBeforeTheDefaultDeadlockCheck() {
    for (int count = 0; count < 1000; count++) {
      assertThat(LockPolicy.forBatch(count).timeoutMillis()).isBetween(1, 500);
      assertThat(LockPolicy.forStream(count).timeoutMillis()).isBetween(1, 500);
    }
  }
}
