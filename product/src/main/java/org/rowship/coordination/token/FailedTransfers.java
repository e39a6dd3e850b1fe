package org.rowship.coordination.token;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.core.token.Transfer;
import org.rowship.platform.database.SqlStates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transfers whose last attempt raised an error other than a lock failure. A corrected row has
 * another version, so its transfer is a new one. Thread-safe.
 */
final class FailedTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(FailedTransfers.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY_PER_TRANSFER = Duration.ofMillis(20);
  private static final Duration RETENTION_TIME = Duration.ofMinutes(10);

  private final Ticker ticker;
  private final Cache<Transfer, Long> retryAtNanos;
  private final Cache<String, Boolean> loggedErrors;

  FailedTransfers(Ticker ticker) {
    this.ticker = ticker;
    CacheBuilder<Object, Object> builder =
        CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(RETENTION_TIME);
    retryAtNanos = builder.build();
    loggedErrors = builder.build();
  }

  /** Returns a live view. */
  Set<Transfer> getTransfers() {
    return retryAtNanos.asMap().keySet();
  }

  /** A failed transfer is retried only after its delay and alone, since it would abort a batch. */
  boolean isDue(Transfer transfer, int batchSize) {
    Long dueAtNanos = retryAtNanos.getIfPresent(transfer);
    return dueAtNanos == null || (batchSize == 1 && ticker.read() - dueAtNanos >= 0);
  }

  /** Ignores a {@code batch} of several transfers, whose error does not identify one of them. */
  void recordFailure(List<Transfer> batch) {
    if (batch.size() == 1) {
      long delayNanos =
          MIN_RETRY_DELAY.toNanos() + RETRY_DELAY_PER_TRANSFER.toNanos() * retryAtNanos.size();
      retryAtNanos.put(batch.get(0), ticker.read() + delayNanos);
    }
  }

  void clearFailures(List<Transfer> batch) {
    retryAtNanos.invalidateAll(batch);
  }

  /** Omits repetitions. It ignores the error's detail, which has the row's new counter. */
  void logError(String tableName, SQLException failure) {
    ServerErrorMessage error = SqlStates.getServerError(failure);
    String key = tableName + ": " + (error == null ? failure.getMessage() : error.getMessage());
    if (loggedErrors.asMap().putIfAbsent(key, true) == null) {
      LOG.warn(
          "the tokens of {} cannot move, and will be retried: {}", tableName, failure.getMessage());
    }
  }
}
