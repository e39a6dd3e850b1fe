package org.rowship.platform.routing;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the recent calls that this session has received, so that a repeated request runs its
 * handler at most once. It is thread-safe.
 */
final class ReceivedCalls {
  private static final Duration ID_RETENTION = Duration.ofMinutes(2);
  private static final Duration RESPONSE_RETENTION = Duration.ofSeconds(30);

  /** A repetition's stated age omits its own time in transit. */
  private static final Duration MAX_TRANSIT_TIME = Duration.ofSeconds(5);

  record CallKey(int officeId, long callId) {}

  /** What to do with a request. */
  enum Admission {
    RUN,
    /** Its handler is running, and will respond. */
    IGNORE,
    /** Its handler has run, or may have. Only {@link #findResponse} can answer it. */
    RESPOND
  }

  /** The answer to an inquiry about a call. */
  enum CallState {
    RUNNING,
    /** A repetition would run the handler, or get the stored response. */
    REPEATABLE,
    /** Its handler has run, or may have, and no response is stored. */
    LOST
  }

  private final Ticker ticker;
  private final long startNanos;
  private final Set<CallKey> runningKeys = new HashSet<>();
  private final Cache<CallKey, Boolean> completedKeys;
  private final Cache<CallKey, byte[]> responses;

  ReceivedCalls(Ticker ticker) {
    this.ticker = ticker;
    startNanos = ticker.read();
    completedKeys = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(ID_RETENTION).build();
    responses =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .expireAfterWrite(RESPONSE_RETENTION)
            .concurrencyLevel(1)
            .maximumWeight(Router.MAX_BODY_BYTES)
            .<CallKey, byte[]>weigher((key, body) -> body.length)
            .build();
  }

  /** {@code age} is the time since the first request, or null if this is the first. */
  synchronized Admission admitRequest(CallKey key, @Nullable Duration age) {
    if (runningKeys.contains(key)) {
      return Admission.IGNORE;
    }
    if (mayHaveRun(key, age)) {
      return Admission.RESPOND;
    }
    runningKeys.add(key);
    return Admission.RUN;
  }

  synchronized CallState getState(CallKey key, Duration age) {
    if (runningKeys.contains(key)) {
      return CallState.RUNNING;
    }
    return mayHaveRun(key, age) && findResponse(key) == null
        ? CallState.LOST
        : CallState.REPEATABLE;
  }

  private boolean mayHaveRun(CallKey key, @Nullable Duration age) {
    long knownNanos = Math.min(ID_RETENTION.toNanos(), ticker.read() - startNanos);
    return completedKeys.getIfPresent(key) != null
        || (age != null && age.plus(MAX_TRANSIT_TIME).toNanos() > knownNanos);
  }

  synchronized void recordResponse(CallKey key, byte[] body) {
    runningKeys.remove(key);
    completedKeys.put(key, true);
    responses.put(key, body);
  }

  byte @Nullable [] findResponse(CallKey key) {
    return responses.getIfPresent(key);
  }
}
