package org.rowship.simulation;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;

/** Simulated time. Each read takes {@code readNanos}, so that time slices can expire. */
final class FakeTicker extends Ticker {
  private final long readNanos;
  private long nowNanos;

  FakeTicker(long startNanos, long readNanos) {
    nowNanos = startNanos;
    this.readNanos = readNanos;
  }

  void advanceMillis(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  @Override
  public long read() {
    nowNanos += readNanos;
    return nowNanos;
  }
}
