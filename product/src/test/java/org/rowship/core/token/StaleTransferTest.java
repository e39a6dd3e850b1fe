package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

class StaleTransferTest {
  /** Office 3 releases version 4, which was edited at time 100 in epoch 1, to office 1. */
  private static final Stamp RELEASE = new Stamp(new ChangeId(3L << 48, 9), 5, 100, 1, 2);

  @ParameterizedTest
  @CsvSource({
    "3, 5, 200, true",
    "3, 4, 200, true",
    "3, 4, 50, false",
    "3, 3, 200, false",
    "4, 5, 200, false"
  })
  void restoresOnlyAnEditOfTheSameOfficeThatWouldHaveWon(
      int officeId, long version, long editedAtMicros, boolean isExpected) {
    Stamp edit =
        new Stamp(
            new ChangeId(((long) officeId << 48) + 1, 9), version, editedAtMicros, officeId, 1);
    assertThat(StaleTransfer.hidesEdit(RELEASE, edit)).isEqualTo(isExpected);
    if (isExpected) {
      Change change = new Change(new RowKey(2, new byte[1]), 0, null, edit, ChangeId.NONE);
      Stamp repeated =
          StaleTransfer.repeatTransfer(RELEASE, change, new ChangeId(1L << 48, 1)).stamp();
      assertThat(repeated).isGreaterThan(RELEASE);
      assertThat(repeated.withoutTransfers()).isEqualTo(edit.withoutTransfers());
    }
  }
}
