package org.rowship.coordination.token;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Transfer;
import org.rowship.platform.task.Signal;
import org.rowship.storage.catalog.TokenSql;

/**
 * Waits in the lock queues of the rows that a batch skipped, one row at a time and in a thread of
 * its own. Otherwise overlapping transactions could keep a recalled row locked forever.
 */
final class BlockedTransfers {
  private static final int ROUND_MILLIS = 500;
  private static final int MIN_LOCK_TIMEOUT_MILLIS = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(5);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final Object stepLock;
  private final Signal signal = new Signal();
  private volatile List<Transfer> transfers = List.of();

  /**
   * The worker holds {@code stepLock} from its reading of the tokens to {@link #retainTransfers}.
   */
  BlockedTransfers(Object stepLock) {
    this.stepLock = stepLock;
  }

  /**
   * Withdraws the transfers that a step no longer decides, before it grants their tokens locally.
   */
  void retainTransfers(List<Transfer> decided) {
    if (!transfers.isEmpty()) {
      Multimap<RowKey, Transfer> decidedByKey = Multimaps.index(decided, Transfer::key);
      transfers =
          transfers.stream()
              .filter(transfer -> isListed(decidedByKey.get(transfer.key()), transfer))
              .toList();
    }
  }

  List<Transfer> getTransfers() {
    return transfers;
  }

  /** Replaces the list, so a transfer that is no longer decided is not started. */
  void setTransfers(List<Transfer> blocked) {
    transfers = blocked;
    if (!blocked.isEmpty()) {
      signal.notifyWaiter();
    }
  }

  /** Keeps a connection only while transfers are blocked, and for {@link #IDLE_TIMEOUT} after. */
  void run(TokenContext context, FailedTransfers failures, Runnable onTransfer)
      throws SQLException, InterruptedException {
    while (true) {
      signal.await(IDLE_TIMEOUT);
      if (!transfers.isEmpty()) {
        try (TokenStore store = new TokenStore(context, failures, this::tryCommit)) {
          transferUntilIdle(store, onTransfer);
        }
      }
    }
  }

  private void transferUntilIdle(TokenStore store, Runnable onTransfer)
      throws SQLException, InterruptedException {
    Stopwatch idleTime = Stopwatch.createStarted();
    TableLockDelays delays = new TableLockDelays(RETRY_DELAY);
    while (idleTime.elapsed().compareTo(IDLE_TIMEOUT) < 0) {
      signal.await(transfers.isEmpty() ? IDLE_TIMEOUT : RETRY_DELAY);
      List<Transfer> round = new ArrayList<>(transfers);
      if (round.isEmpty()) {
        continue;
      }
      idleTime.reset().start();
      store.setLockTimeout(
          Duration.ofMillis(Math.max(MIN_LOCK_TIMEOUT_MILLIS, ROUND_MILLIS / round.size())));
      for (Transfer transfer : round) {
        // During its delay, a table token still waits for an instant without an open insert.
        boolean isDue = delays.isDue(transfer);
        if (isListed(transfers, transfer)
            && (isDue || transfer.key().tableId() == TokenSql.TABLE_TOKEN_ID)) {
          Stopwatch attemptTime = Stopwatch.createStarted();
          if (!store.transferTokens(List.of(transfer), isDue).isEmpty()) {
            delays.recordSuccess(transfer);
            onTransfer.run();
          } else if (isDue) {
            delays.recordFailure(transfer, attemptTime.elapsed());
          }
        }
      }
      Thread.sleep(RETRY_DELAY.toMillis());
    }
  }

  /** A recall can be cancelled while its transfer waits for the lock. */
  private boolean tryCommit(Connection connection, List<Transfer> written) throws SQLException {
    synchronized (stepLock) {
      boolean isDecided = written.stream().allMatch(transfer -> isListed(transfers, transfer));
      if (isDecided) {
        connection.commit();
      }
      return isDecided;
    }
  }

  private static boolean isListed(Collection<Transfer> listed, Transfer transfer) {
    return listed.stream().anyMatch(current -> isSame(current, transfer));
  }

  /** The row's version may differ, because applications keep writing it. */
  private static boolean isSame(Transfer first, Transfer second) {
    return first.key().equals(second.key())
        && first.token().epoch() == second.token().epoch()
        && first.newHolderId() == second.newHolderId();
  }
}
