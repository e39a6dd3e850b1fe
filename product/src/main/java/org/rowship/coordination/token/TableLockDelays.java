package org.rowship.coordination.token;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.rowship.core.token.Transfer;
import org.rowship.platform.task.RetryDelay;
import org.rowship.storage.catalog.TokenSql;

/**
 * Delays the retries of the transfers whose waiting lock request blocks the writers of a whole
 * table. Other transfers are always due.
 */
final class TableLockDelays {
  private final Duration minDelay;
  private final Map<Integer, Retry> retriesByTableId = new HashMap<>();

  private record Retry(RetryDelay delay, long dueAtNanos) {}

  TableLockDelays(Duration minDelay) {
    this.minDelay = minDelay;
  }

  boolean isDue(Transfer transfer) {
    Retry retry = retriesByTableId.get(getTableId(transfer));
    return retry == null || !locksTable(transfer) || System.nanoTime() - retry.dueAtNanos() >= 0;
  }

  void recordFailure(Transfer transfer, Duration attemptDuration) {
    if (locksTable(transfer)) {
      Retry previous = retriesByTableId.get(getTableId(transfer));
      RetryDelay delay = previous == null ? new RetryDelay(minDelay) : previous.delay();
      long dueAtNanos = System.nanoTime() + delay.recordFailure(attemptDuration).toNanos();
      retriesByTableId.put(getTableId(transfer), new Retry(delay, dueAtNanos));
    }
  }

  void recordSuccess(Transfer transfer) {
    if (locksTable(transfer)) {
      retriesByTableId.remove(getTableId(transfer));
    }
  }

  private static boolean locksTable(Transfer transfer) {
    return transfer.key().tableId() == TokenSql.TABLE_TOKEN_ID || transfer.revokesUnwrittenKey();
  }

  private static int getTableId(Transfer transfer) {
    return TableTokens.getProtectedTableId(transfer.key());
  }
}
