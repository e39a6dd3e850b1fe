package org.rowship.core.token;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;

/**
 * Delays the grant of a recently transferred token to an office with a backlog in either direction.
 * The grant or the release would follow that backlog, so every other requester would wait for it
 * too. Safety does not depend on this class.
 */
final class GrantAdmission {
  /** A shorter lag is no backlog. */
  static final int MIN_LAG_MILLIS = 1000;

  /** How long a transfer delays an office that lacks it. */
  static final int MAX_TRANSFER_AGE_MILLIS = 120_000;

  /** How long a transfer delays an office with an outgoing backlog, which could use the token. */
  static final int CONTENTION_MILLIS = 10_000;

  private static final int MAX_KEY_COUNT = 10_000;

  /** The number of one channel's changes at a time. */
  record Sample(long atMillis, long changeCount) {}

  /**
   * What a request waits for. Later changes do not raise it, so an office with a constant lag gets
   * its turn.
   *
   * @param transfer the head office's channel at a transfer of the key, which the requester must
   *     reach
   * @param requesterChangeCount how many of the requester's changes the head office must apply
   */
  record Barrier(@Nullable Sample transfer, long requesterChangeCount) {}

  /** {@code previous} is at least {@link #MIN_LAG_MILLIS} older than {@code latest}. */
  private record History(Sample latest, @Nullable Sample previous) {}

  /** In the order of {@link History#latest}. */
  private final Map<RowKey, History> histories = new LinkedHashMap<>();

  private final Map<Integer, Long> reachedCountsByOffice = new HashMap<>();

  /** What the head office had logged of each channel. A sample stays until it is applied. */
  private final Map<Integer, Sample> loggedSamplesByOffice = new HashMap<>();

  /** Records an office's {@link ManagerChannel#changeCount}. */
  void recordProgress(int officeId, long changeCount) {
    reachedCountsByOffice.put(officeId, changeCount);
  }

  /** Samples all channels, so that an office's first request during its backlog is delayed too. */
  void sampleChannels(Observation observation) {
    loggedSamplesByOffice
        .entrySet()
        .removeIf(entry -> isApplied(entry.getKey(), entry.getValue().changeCount, observation));
    observation
        .logged()
        .countByOffice()
        .forEach(
            (officeId, changeCount) -> {
              if (!isApplied(officeId, changeCount, observation)) {
                loggedSamplesByOffice.putIfAbsent(
                    officeId, new Sample(observation.nowMillis(), changeCount));
              }
            });
  }

  void recordTransfer(RowKey key, Observation observation) {
    long nowMillis = observation.nowMillis();
    History history = histories.get(key);
    if (history == null || nowMillis - history.latest.atMillis >= MIN_LAG_MILLIS) {
      Sample sample = new Sample(nowMillis, observation.managerChannel().changeCount());
      histories.remove(key);
      histories.put(key, new History(sample, history == null ? null : history.latest));
    }
    Iterator<History> oldest = histories.values().iterator();
    while (nowMillis - oldest.next().latest.atMillis >= MAX_TRANSFER_AGE_MILLIS
        || histories.size() > MAX_KEY_COUNT) {
      oldest.remove();
    }
  }

  Barrier createBarrier(RowKey key, int officeId, Observation observation) {
    long nowMillis = observation.nowMillis();
    History history = histories.get(key);
    Sample transfer = null;
    if (history != null) {
      transfer =
          nowMillis - history.latest.atMillis >= MIN_LAG_MILLIS ? history.latest : history.previous;
    }
    Sample logged = loggedSamplesByOffice.get(officeId);
    boolean hasBacklog = logged != null && nowMillis - logged.atMillis >= MIN_LAG_MILLIS;
    return new Barrier(
        transfer, hasBacklog ? observation.logged().filterOffice(officeId).getCount() : 0);
  }

  /** The head office and offices of format 4 report no progress, so they lack no transfer. */
  boolean lacksTransfer(int officeId, Barrier barrier, long nowMillis) {
    return barrier.transfer != null
        && nowMillis - barrier.transfer.atMillis < MAX_TRANSFER_AGE_MILLIS
        && reachedCountsByOffice.getOrDefault(officeId, Long.MAX_VALUE)
            < barrier.transfer.changeCount;
  }

  /** Returns whether a release of the contended {@code key} would follow a backlog. */
  boolean hasOutgoingBacklog(RowKey key, int officeId, Barrier barrier, Observation observation) {
    History history = histories.get(key);
    return history != null
        && observation.nowMillis() - history.latest.atMillis < CONTENTION_MILLIS
        && !isApplied(officeId, barrier.requesterChangeCount, observation);
  }

  private static boolean isApplied(int officeId, long changeCount, Observation observation) {
    return observation.applied().filterOffice(officeId).getCount() >= changeCount;
  }
}
