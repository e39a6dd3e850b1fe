package org.rowship.core.token;

import java.util.Map;
import org.rowship.core.change.RowKey;

/**
 * An office's progress in the channel of the head office, which carries the grants.
 *
 * @param changeCount the number of its changes that the office has applied or deferred
 * @param deferredEpochs the epochs of the deferred grants, for the observed keys that have any
 */
public record ManagerChannel(long changeCount, Map<RowKey, EpochRange> deferredEpochs) {
  /** Both bounds are inclusive. */
  public record EpochRange(long min, long max) {}
}
