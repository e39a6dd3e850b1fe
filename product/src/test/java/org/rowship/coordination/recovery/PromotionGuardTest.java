package org.rowship.coordination.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.replication.ship.HistoryCheck;

class PromotionGuardTest {
  /** An inherited default method would switch that check of {@link HistoryGuard} off. */
  @Test
  void forwardsEachHistoryCheck() {
    assertThat(PromotionGuard.class.getMethods())
        .noneMatch(method -> method.getDeclaringClass() == HistoryCheck.class);
  }
}
