package org.rowship.task;

/**
 * Spaces small transactions in proportion to their cost. An idle office handles a change at once,
 * and a loaded one collects larger batches instead of spending its CPU on commits.
 */
public final class Pacer {
  private static final long MAX_PAUSE_NANOS = 8_000_000;
  private static final int PAUSE_PER_WORK = 2;

  private volatile long nextStartNanos = System.nanoTime();

  /** Records a transaction that started at {@code startNanos} and has just ended. */
  public void recordWork(long startNanos) {
    long now = System.nanoTime();
    nextStartNanos = now + Math.min(MAX_PAUSE_NANOS, PAUSE_PER_WORK * (now - startNanos));
  }

  /** Returns the time until the next transaction may start, which is not positive if it may now. */
  public long getRemainingNanos() {
    return nextStartNanos - System.nanoTime();
  }
}
