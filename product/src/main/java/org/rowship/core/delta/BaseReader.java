package org.rowship.core.delta;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;

/** Reads the bases of deltas from this office's tables, while the link's thread goes on. */
@FunctionalInterface
public interface BaseReader {
  /** A read that ends within seconds, and does not wait for a lock. */
  @FunctionalInterface
  interface Lookup {
    /**
     * Returns null until the read has ended. Then it returns, for each delta, the values of its
     * base if that is the stored row, and else null. Only the {@link Change#unchangedColumns} need
     * their values, and any base may be missing.
     */
    @Nullable List<byte @Nullable []> pollBases();
  }

  /**
   * Starts to read at most {@code maxBytes} of bases.
   *
   * @param endListener runs on any thread once the result is ready
   */
  Lookup startLookup(List<Change> deltas, long maxBytes, Runnable endListener);
}
