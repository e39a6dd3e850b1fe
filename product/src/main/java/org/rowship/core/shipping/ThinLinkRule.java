package org.rowship.core.shipping;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.Queue;

/**
 * Decides whether a link is thin: so slow that fewer bytes are worth more CPU. A host that pauses
 * delays frames as a slow link does, and the encodings would slow it further. But its delays are
 * irregular, and some frames pass at the link's speed. See journal/thin-links.md.
 */
public final class ThinLinkRule {
  /** A faster link delivers whole rows about as fast as an office applies them. */
  private static final double MAX_THIN_BYTES_PER_SECOND = 4e6;

  private static final double MIN_FAST_BYTES_PER_SECOND = 6e6;

  private static final double MIN_SATURATED_UTILIZATION = 0.75;

  /** A saturated link delivers at least this share of the highest speed that it has proven. */
  private static final double MIN_PROVEN_SHARE = 0.6;

  private static final long PROOF_LIFETIME_NANOS = 3_000_000_000L;

  /** This many consecutive intervals must be saturated, at speeds within the ratio. */
  private static final int MIN_SATURATED_INTERVAL_COUNT = 3;

  private static final double MAX_STEADY_RATIO = 1.3;

  /**
   * A traffic shaper passes a burst after each idle time, which proves a false speed. Unlike a busy
   * host, it then delays every frame, and delivers at rates within the ratio for this many
   * intervals.
   */
  private static final int MIN_SHAPED_INTERVAL_COUNT = 5;

  private static final double MAX_SHAPED_RATIO = 1.2;

  /** The encodings end if whole rows would take less than this share of a higher proven speed. */
  private static final double MAX_WHOLE_ROW_UTILIZATION = 0.7;

  private static final long MIN_HOLD_NANOS = 1_000_000_000L;
  private static final int HOLD_FACTOR = 8;
  private static final long MAX_HOLD_NANOS = 128_000_000_000L;

  /** They also end if whole rows would take less than this share of the speed at saturation. */
  private static final double MAX_LIGHT_UTILIZATION = 0.5;

  private static final long MIN_LIGHT_NANOS = 5_000_000_000L;

  /** If a backlog waited meanwhile, the encoder or the decoder is too slow, and gets this pause. */
  private static final long CODEC_PAUSE_NANOS = 20_000_000_000L;

  /**
   * What one interval has measured, in bytes a second.
   *
   * @param speed the bytes divided by the time in which they seemed to be transmitted
   * @param provenSpeed a lower bound of the link's speed, which no delay can raise
   * @param wholeRowRate what {@code deliveryRate} would have been without the encodings
   */
  record Interval(
      long startNanos,
      long endNanos,
      double speed,
      double provenSpeed,
      double deliveryRate,
      double wholeRowRate,
      boolean wasWindowFull,
      boolean wasSenderLate) {}

  private final Deque<Interval> recentIntervals = new ArrayDeque<>();
  private final Deque<Double> saturatedSpeeds = new ArrayDeque<>();
  private final Queue<Interval> lastIntervals = EvictingQueue.create(MIN_SHAPED_INTERVAL_COUNT);
  private double provenSpeed;
  private double saturatedSpeed;
  private boolean isThin;

  /** For how long the encodings have been needless, and for how long they then continue. */
  private long needlessNanos;

  private long holdNanos = MIN_HOLD_NANOS;

  private long lightNanos;
  private long lightBacklogNanos;
  private long remainingPauseNanos;

  public boolean isThin() {
    return isThin;
  }

  /** Returns whether the link is thin, and was the bottleneck in the last interval. */
  public boolean isSaturated() {
    return isThin && !saturatedSpeeds.isEmpty();
  }

  /** Returns the speed when the link was last saturated, or 0 unless it is thin. */
  public long getBytesPerSecond() {
    return isThin ? (long) saturatedSpeed : 0;
  }

  /** Returns a lower bound of the link's speed in the last seconds. */
  public long getProvenBytesPerSecond() {
    return (long) provenSpeed;
  }

  void recordInterval(Interval interval) {
    recentIntervals.add(interval);
    recentIntervals.removeIf(old -> interval.endNanos - old.endNanos > PROOF_LIFETIME_NANOS);
    provenSpeed = recentIntervals.stream().mapToDouble(Interval::provenSpeed).max().orElseThrow();

    lastIntervals.add(interval);

    if (isSaturatedAt(interval, provenSpeed)) {
      recordSaturation(interval.speed);
    } else if (isShaped()) {
      lastIntervals.forEach(shaped -> recordSaturation(shaped.speed));
      holdNanos = Math.max(holdNanos, HOLD_FACTOR * MIN_HOLD_NANOS);
      needlessNanos = 0;
    } else {
      saturatedSpeeds.clear();
    }

    long elapsedNanos = interval.endNanos - interval.startNanos;
    remainingPauseNanos = Math.max(0, remainingPauseNanos - elapsedNanos);
    checkProvenSpeed(interval, elapsedNanos);
    checkLightLoad(interval, elapsedNanos);
  }

  private static boolean isSaturatedAt(Interval interval, double provenSpeed) {
    return interval.wasWindowFull
        && interval.deliveryRate >= MIN_SATURATED_UTILIZATION * interval.speed
        && interval.deliveryRate >= MIN_PROVEN_SHARE * provenSpeed;
  }

  private boolean isShaped() {
    DoubleSummaryStatistics rates =
        lastIntervals.stream()
            .filter(interval -> isSaturatedAt(interval, interval.provenSpeed))
            .mapToDouble(Interval::deliveryRate)
            .summaryStatistics();
    return rates.getCount() == MIN_SHAPED_INTERVAL_COUNT
        && rates.getMax() < MAX_SHAPED_RATIO * rates.getMin();
  }

  private void checkProvenSpeed(Interval interval, long elapsedNanos) {
    boolean isNeedless =
        provenSpeed > MIN_FAST_BYTES_PER_SECOND
            || (provenSpeed > MAX_STEADY_RATIO * saturatedSpeed
                && interval.wholeRowRate < MAX_WHOLE_ROW_UTILIZATION * provenSpeed);
    needlessNanos = isThin && isNeedless ? needlessNanos + elapsedNanos : 0;
    isThin &= needlessNanos < holdNanos;
  }

  private void checkLightLoad(Interval interval, long elapsedNanos) {
    if (!isThin || interval.wholeRowRate >= MAX_LIGHT_UTILIZATION * saturatedSpeed) {
      lightNanos = 0;
      lightBacklogNanos = 0;
      return;
    }
    // One long interval is a stall of the link.
    long nanos = Math.min(elapsedNanos, MIN_LIGHT_NANOS / 5);
    lightNanos += nanos;
    lightBacklogNanos += interval.wasWindowFull || interval.wasSenderLate ? nanos : 0;
    if (lightNanos >= MIN_LIGHT_NANOS) {
      isThin = false;
      remainingPauseNanos = lightBacklogNanos > 0.8 * lightNanos ? CODEC_PAUSE_NANOS : 0;
    }
  }

  private void recordSaturation(double speed) {
    while (!saturatedSpeeds.stream().allMatch(earlier -> isSteady(earlier, speed))
        || saturatedSpeeds.size() == MIN_SATURATED_INTERVAL_COUNT) {
      saturatedSpeeds.remove();
    }
    saturatedSpeeds.add(speed);
    if (saturatedSpeeds.size() < MIN_SATURATED_INTERVAL_COUNT
        || speed >= MAX_THIN_BYTES_PER_SECOND
        || remainingPauseNanos > 0) {
      return;
    } else if (!isThin) {
      // A traffic shaper passes bursts at once, so it seems fast until whole rows saturate it
      // again. Unlike a busy host, it then has the same speed as before.
      holdNanos =
          isSteady(saturatedSpeed, speed)
              ? Math.min(MAX_HOLD_NANOS, HOLD_FACTOR * holdNanos)
              : MIN_HOLD_NANOS;
      isThin = true;
    }
    saturatedSpeed = speed;
  }

  private static boolean isSteady(double firstSpeed, double secondSpeed) {
    return Math.max(firstSpeed, secondSpeed) < MAX_STEADY_RATIO * Math.min(firstSpeed, secondSpeed);
  }
}
