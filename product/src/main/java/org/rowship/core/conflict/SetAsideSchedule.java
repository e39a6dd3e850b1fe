package org.rowship.core.conflict;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when an office sets rejected rows aside by itself. A source is a channel, a snapshot or
 * the next migration. Its origin or an operator first gets time to correct the cause.
 */
public final class SetAsideSchedule {
  /**
   * A source that is blocked again within this time of a set-aside has more such rows, which need
   * not wait.
   */
  private static final Duration EXPIRY = Duration.ofSeconds(10);

  /** A source counts as blocked until its next attempt has committed. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

  private static final Duration MIN_BACKOFF = Duration.ofSeconds(5);
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(10);

  private static final class Blockage {
    private final long startNanos;
    private long id;
    private boolean hasFoundRows;
    private long seenAtNanos;
    private long nextSearchNanos;
    private long backoffNanos = MIN_BACKOFF.toNanos();

    Blockage(long nowNanos) {
      startNanos = nowNanos;
      nextSearchNanos = nowNanos;
    }
  }

  private final Map<Integer, Blockage> blockagesBySourceId = new HashMap<>();

  /**
   * Takes the sources that a row blocks now, each with an ID that is new for each blockage, and
   * returns those to search. The other offices wait a third longer than the head office, whose
   * replacement can keep the row's earlier version.
   */
  public List<Integer> findDueSources(
      Map<Integer, Long> blockageIdsBySourceId,
      Duration delay,
      boolean isHeadOffice,
      long nowNanos) {
    blockageIdsBySourceId.forEach(
        (sourceId, blockageId) -> {
          Blockage blockage = blockagesBySourceId.get(sourceId);
          if (blockage == null || (blockage.id != blockageId && !blockage.hasFoundRows)) {
            blockage = new Blockage(nowNanos);
            blockagesBySourceId.put(sourceId, blockage);
          }
          blockage.id = blockageId;
          blockage.seenAtNanos = nowNanos;
        });
    blockagesBySourceId
        .values()
        .removeIf(blockage -> nowNanos - blockage.seenAtNanos > EXPIRY.toNanos());
    long delayNanos = (isHeadOffice ? delay : delay.plus(delay.dividedBy(3))).toNanos();
    return blockagesBySourceId.entrySet().stream()
        .filter(entry -> blockageIdsBySourceId.containsKey(entry.getKey()))
        .filter(entry -> nowNanos - entry.getValue().startNanos >= delayNanos)
        .filter(entry -> nowNanos - entry.getValue().nextSearchNanos >= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A search pauses apply or locks tables, so one without a result is repeated less and less. */
  public void recordSearch(int sourceId, boolean hasFoundRows, long nowNanos) {
    Blockage blockage = blockagesBySourceId.get(sourceId);
    if (blockage == null) {
      return;
    }
    blockage.seenAtNanos = nowNanos;
    blockage.hasFoundRows = hasFoundRows;
    blockage.nextSearchNanos =
        nowNanos + (hasFoundRows ? MIN_PAUSE.toNanos() : blockage.backoffNanos);
    blockage.backoffNanos =
        hasFoundRows
            ? MIN_BACKOFF.toNanos()
            : Math.min(MAX_BACKOFF.toNanos(), 2 * blockage.backoffNanos);
  }
}
