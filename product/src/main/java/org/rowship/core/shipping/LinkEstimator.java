package org.rowship.core.shipping;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Measures one direction of a link from the acknowledgements of its frames. A frame's delay beyond
 * the shortest round trip is the time in which the link transmitted it and the frames before it,
 * plus any pause of the two hosts.
 */
final class LinkEstimator {
  private static final long MIN_INTERVAL_NANOS = 200_000_000L;
  private static final long MIN_INTERVAL_BYTES = 16 << 10;
  private static final long MAX_INTERVAL_NANOS = 5_000_000_000L;
  private static final int MAX_RECENT_FRAME_COUNT = 32;

  /** Allows for a shortest round trip that is itself this much too long. */
  private static final long PROOF_SLACK_NANOS = 1_000_000L;

  /** The shortest round trip is replaced after this long without a queue, for a changed path. */
  private static final long RENEWAL_NANOS = 10_000_000_000L;

  private record Frame(int byteCount, long sentAtNanos) {}

  /** {@code byteCount} were sent together, so their transmission is part of {@code nanos}. */
  private record RoundTrip(long nanos, long byteCount) {
    static final RoundTrip UNKNOWN = new RoundTrip(Long.MAX_VALUE / 2, 0);

    RoundTrip selectShorter(RoundTrip other) {
      if (Math.abs(other.nanos - nanos) <= PROOF_SLACK_NANOS) {
        return new RoundTrip(Math.min(nanos, other.nanos), Math.min(byteCount, other.byteCount));
      }
      return other.nanos < nanos ? other : this;
    }
  }

  private final Consumer<ThinLinkRule.Interval> listener;

  /** The newest is first. */
  private final Deque<Frame> recentFrames = new ArrayDeque<>();

  /** How many of them belong to the acknowledgement that is being recorded. */
  private int newFrameCount;

  private RoundTrip shortest = RoundTrip.UNKNOWN;
  private RoundTrip renewed = RoundTrip.UNKNOWN;
  private long renewalStartNanos;

  /** When the previous acknowledgement would have arrived if the agents took no time. */
  private long previousArrivalNanos;

  private long intervalStartNanos;
  private long deliveredBytes;
  private long wholeRowBytes;
  private long sampledBytes;
  private long sampledNanos;
  private double provenSpeed;
  private boolean wasWindowFull;
  private boolean wasSenderLate;

  LinkEstimator(Consumer<ThinLinkRule.Interval> listener) {
    this.listener = listener;
  }

  void recordLateSender() {
    wasSenderLate = true;
  }

  /**
   * Records an acknowledged frame.
   *
   * @param wholeRowByteCount its size without the encodings for a thin link
   * @param isWindowFull the window's state after its send
   */
  void recordFrame(int byteCount, long wholeRowByteCount, long sentAtNanos, boolean isWindowFull) {
    if (recentFrames.isEmpty()) {
      intervalStartNanos = sentAtNanos;
      previousArrivalNanos = sentAtNanos;
      renewalStartNanos = sentAtNanos;
    } else if (recentFrames.size() == MAX_RECENT_FRAME_COUNT) {
      recentFrames.removeLast();
    }
    recentFrames.addFirst(new Frame(byteCount, sentAtNanos));
    newFrameCount++;
    deliveredBytes += byteCount;
    wholeRowBytes += wholeRowByteCount;
    wasWindowFull |= isWindowFull;
  }

  /**
   * Records the acknowledgement of the frames since the last call, of which there is at least one.
   *
   * @param arrivalNanos when it arrived, minus the time that the agents spent on its last frame
   */
  void recordAcknowledgement(long arrivalNanos) {
    recordRoundTrip(arrivalNanos);
    addSample(arrivalNanos);
    newFrameCount = 0;
    previousArrivalNanos = arrivalNanos;

    long elapsedNanos = arrivalNanos - intervalStartNanos;
    if (elapsedNanos
        < (deliveredBytes >= MIN_INTERVAL_BYTES ? MIN_INTERVAL_NANOS : MAX_INTERVAL_NANOS)) {
      return;
    }
    listener.accept(
        new ThinLinkRule.Interval(
            intervalStartNanos,
            arrivalNanos,
            1e9 * sampledBytes / sampledNanos,
            provenSpeed,
            1e9 * deliveredBytes / elapsedNanos,
            1e9 * wholeRowBytes / elapsedNanos,
            wasWindowFull,
            wasSenderLate));
    intervalStartNanos = arrivalNanos;
    deliveredBytes = 0;
    wholeRowBytes = 0;
    sampledBytes = 0;
    sampledNanos = 0;
    provenSpeed = 0;
    wasWindowFull = false;
    wasSenderLate = false;
  }

  private void recordRoundTrip(long arrivalNanos) {
    long sentAtNanos = recentFrames.getFirst().sentAtNanos;
    long burstBytes = 0;
    for (Frame frame : recentFrames) {
      burstBytes += sentAtNanos - frame.sentAtNanos <= PROOF_SLACK_NANOS ? frame.byteCount : 0;
    }
    RoundTrip roundTrip = new RoundTrip(arrivalNanos - sentAtNanos, burstBytes);
    shortest = shortest.selectShorter(roundTrip);
    renewed = renewed.selectShorter(roundTrip);
    if (wasWindowFull || arrivalNanos - renewalStartNanos > RENEWAL_NANOS) {
      shortest = wasWindowFull ? shortest : renewed;
      renewed = RoundTrip.UNKNOWN;
      renewalStartNanos = arrivalNanos;
    }
  }

  /**
   * Each run of frames up to the newest gives a lower bound of the speed. Without a pause of the
   * hosts, the highest bound is exact, because the link was busy throughout that run.
   */
  private void addSample(long arrivalNanos) {
    long bestBytes = 0;
    long bestNanos = 1;
    long byteCount = 0;
    int frameCount = 0;
    for (Frame frame : recentFrames) {
      byteCount += frame.byteCount;
      long delayNanos = Math.max(0, arrivalNanos - frame.sentAtNanos - shortest.nanos);
      provenSpeed =
          Math.max(
              provenSpeed,
              1e9 * (byteCount - shortest.byteCount) / (delayNanos + PROOF_SLACK_NANOS));
      long nanos = Math.max(1, Math.min(delayNanos, arrivalNanos - previousArrivalNanos));
      if (++frameCount <= newFrameCount
          && (double) byteCount / nanos >= (double) bestBytes / bestNanos) {
        bestBytes = byteCount;
        bestNanos = nanos;
      }
    }
    sampledBytes += bestBytes;
    sampledNanos += bestNanos;
  }
}
