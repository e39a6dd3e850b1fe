package org.rowship.replication.exchange;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides when an exchange pauses all channels. It needs two passes and its lock without a write
 * that the mirror gets wrong, and replay can make such writes for as long as it has a backlog. If
 * applications make them, the pause does not help and ends early. Thread-safe.
 */
public final class ApplyPause {
  /** The first pass also has the writes from before the mirror was enabled. */
  private static final int MIN_DIRTY_PASS_COUNT = 3;

  /** Replay's last writes, and the evictions that follow them, take fewer passes. */
  private static final int MAX_PAUSED_DIRTY_PASS_COUNT = 8;

  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(16);

  /** The channels run at least this many times as long as the last pause has lasted. */
  private static final int MIN_RUN_TO_PAUSE_RATIO = 3;

  /** Restarts when a pause begins. */
  private final Stopwatch sinceStart;

  private boolean isPaused;
  private int dirtyPassCount;
  private Duration timeout = FIRST_TIMEOUT;
  private Duration lastDuration = Duration.ZERO;

  public ApplyPause(Ticker ticker) {
    sinceStart = Stopwatch.createStarted(ticker);
  }

  public synchronized boolean isActive() {
    if (isPaused && sinceStart.elapsed().compareTo(timeout) >= 0) {
      resumeApply();
      timeout = Comparators.min(timeout.multipliedBy(2), MAX_TIMEOUT);
    }
    return isPaused;
  }

  /** Records a pass that found a write which was not mirrored correctly. */
  synchronized void recordDirtyPass() {
    boolean wasActive = isActive();
    dirtyPassCount++;
    if (wasActive && dirtyPassCount >= MAX_PAUSED_DIRTY_PASS_COUNT) {
      resumeApply();
    } else if (!wasActive
        && dirtyPassCount >= MIN_DIRTY_PASS_COUNT
        && sinceStart.elapsed().compareTo(lastDuration.multipliedBy(1 + MIN_RUN_TO_PAUSE_RATIO))
            >= 0) {
      isPaused = true;
      dirtyPassCount = 0;
      sinceStart.reset().start();
    }
  }

  /** Must follow each attempt to exchange. */
  synchronized void resumeApply() {
    if (isPaused) {
      isPaused = false;
      lastDuration = Comparators.min(sinceStart.elapsed(), timeout);
    }
  }
}
