package org.rowship.app.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatabaseHealthTest {
  /** After a restart or a lost connection, the children may return at once. */
  @ParameterizedTest
  @CsvSource({"53100, false", "58030, false", "25006, false", "57P01, true", "08006, true"})
  void onlyARefusedWriteOutlastsItsSession(String sqlState, boolean isUsable) {
    DatabaseHealth health = new DatabaseHealth();
    health.recordFailure(new IOException(new SQLException("failure", sqlState)));
    assertThat(health.isUsable()).isEqualTo(isUsable);
  }
}
