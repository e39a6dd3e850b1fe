package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.coordination.token.CounterClients.Increment;

class CounterClientsTest {
  @Test
  void checkerRejectsForksAndLosses() {
    CounterClients.checkHistory(createHistory(1, 3), createHistory(1, 2, 3), createHistory(3));
    assertRejected(createHistory(1, 1), createHistory(1), 1, "same value");
    assertRejected(createHistory(1, 2), createHistory(1), 1, "missing");
    assertRejected(createHistory(1, 2), createHistory(1, 2, 2), 2, "values written");
    assertRejected(createHistory(1, 2), createHistory(1, 2), 1, "values written");
  }

  private static void assertRejected(
      List<Increment> saved, List<Increment> ledger, long finalValue, String expectedMessage) {
    assertThatThrownBy(() -> CounterClients.checkHistory(saved, ledger, createHistory(finalValue)))
        .hasMessageContaining(expectedMessage);
  }

  private static List<Increment> createHistory(long... values) {
    return Arrays.stream(values).mapToObj(value -> new Increment(1, value)).toList();
  }
}
