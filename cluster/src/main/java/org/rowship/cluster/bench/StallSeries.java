package org.rowship.cluster.bench;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/** The waits of one probe. It keeps the longest of those that begin in each second. */
final class StallSeries {
  private static final Comparator<Stall> BY_DURATION = Comparator.comparing(Stall::computeSeconds);

  private final NavigableMap<Long, Stall> stallsBySecond = new TreeMap<>();

  /** The times are values of {@link System#nanoTime}. */
  record Stall(long startNanos, long endNanos) {
    double computeSeconds() {
      return (endNanos - startNanos) / 1e9;
    }
  }

  synchronized void addStall(long startNanos, long endNanos) {
    stallsBySecond.merge(
        TimeUnit.NANOSECONDS.toSeconds(startNanos),
        new Stall(startNanos, endNanos),
        BinaryOperator.maxBy(BY_DURATION));
  }

  /** Returns the longest stall that began in the interval, or an empty one. */
  synchronized Stall findLongestStall(long fromNanos, long toNanos) {
    return stallsBySecond.values().stream()
        .filter(stall -> stall.startNanos() >= fromNanos && stall.startNanos() < toNanos)
        .max(BY_DURATION)
        .orElse(new Stall(fromNanos, fromNanos));
  }

  /** Returns whether a stall has both begun and ended since {@code nanos}. */
  synchronized boolean hasStallSince(long nanos) {
    return !stallsBySecond.isEmpty() && stallsBySecond.lastEntry().getValue().startNanos() >= nanos;
  }
}
