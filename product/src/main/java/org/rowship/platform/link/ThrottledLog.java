package org.rowship.platform.link;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct message at most {@code maxCount} times in each {@code interval}. */
final class ThrottledLog {
  private static final Logger LOG = LoggerFactory.getLogger(LinkManager.class);

  private final int maxCount;
  private final Cache<String, AtomicLong> countsByMessage;

  ThrottledLog(int maxCount, Duration interval) {
    this.maxCount = maxCount;
    countsByMessage =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(1000)
            .expireAfterWrite(interval)
            .build();
  }

  void logMessage(String message) {
    if (countsByMessage
            .asMap()
            .computeIfAbsent(message, unused -> new AtomicLong())
            .incrementAndGet()
        <= maxCount) {
      LOG.info("{}", message);
    }
  }
}
