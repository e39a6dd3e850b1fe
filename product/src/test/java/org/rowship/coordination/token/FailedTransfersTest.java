package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Token;
import org.rowship.core.token.Transfer;

class FailedTransfersTest {
  private long nowNanos;
  private final FailedTransfers failures =
      new FailedTransfers(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void failedTransferIsRetriedAloneAfterADelay() {
    Transfer transfer = createTransfer(1, 1);
    failures.recordFailure(List.of(transfer));
    assertThat(failures.isDue(transfer, 1)).isFalse();
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(failures.isDue(transfer, 1)).isTrue();
    assertThat(failures.isDue(transfer, 2)).isFalse();
  }

  @Test
  void correctedRowHasNoDelay() {
    failures.recordFailure(List.of(createTransfer(1, 1)));
    assertThat(failures.isDue(createTransfer(1, 2), 2)).isTrue();
  }

  @Test
  void failedBatchMarksNoTransfer() {
    failures.recordFailure(List.of(createTransfer(1, 1), createTransfer(2, 1)));
    assertThat(failures.getTransfers()).isEmpty();
  }

  private static Transfer createTransfer(int rowId, long version) {
    return new Transfer(
        new RowKey(1, new byte[] {(byte) rowId}),
        new Token(1, 0, version, 1, true, true),
        2,
        false);
  }
}
