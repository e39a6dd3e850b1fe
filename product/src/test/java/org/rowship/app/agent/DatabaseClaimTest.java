package org.rowship.app.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.platform.database.SqlStates;

final class DatabaseClaimTest {
  @Test
  void lockTimeoutOfAnotherStatementIsNoRefusal() {
    assertThat(DatabaseClaim.isRefusal(SqlStates.createLockTimeout("canceling statement")))
        .isFalse();
  }
}
