package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.LogEntry;

/**
 * Takes the entries of one batch from several channels, so that each follows the logged changes on
 * which it depends. An entry depends on the bases of its changes and, after a collision, on its
 * dependency vector. Joined segments can depend on each other. The batch then grows until it has
 * all of them, or reaches its limit.
 *
 * <p>The order only saves work: any order of whole entries gives the same rows. An instance serves
 * one scheduling decision. See journal/interleaved-backlogs.md.
 */
final class CausalBatcher {
  /** If fewer of an entry's changes overtake their bases, waiting costs more than it saves. */
  private static final int MAX_CHANGES_PER_MISSING_BASE = 16;

  record Limit(long rowCount, long imageBytes) {}

  /** A log entry, and what it needs that is not applied, running or taken. */
  private final class Candidate {
    final ApplyChannel channel;
    final LogEntry entry;
    final DependencyReader.Bases bases;
    final Set<Integer> neededChannels = new TreeSet<>();
    long missingDependencyCount;
    double missingBaseShare;

    Candidate(ApplyChannel channel, LogEntry entry) throws SQLException {
      this.channel = channel;
      this.entry = entry;
      bases = reader.readBases(entry.segment());
    }

    void updateNeeds() throws SQLException {
      neededChannels.clear();
      long missingBaseCount = 0;

      for (Map.Entry<Long, CounterSet> ids : bases.ids().asMap().entrySet()) {
        int baseChannel = ChangeId.getOfficeId(ids.getKey());
        long count = ids.getValue().subtract(scheduled.getCounters(ids.getKey())).getCount();
        // A base that has not arrived, or whose channel is blocked, delays nothing.
        if (count > 0 && findCandidate(baseChannel) != null) {
          missingBaseCount += count;
          neededChannels.add(baseChannel);
        }
      }
      if (missingBaseCount * MAX_CHANGES_PER_MISSING_BASE < bases.changeCount()) {
        neededChannels.clear();
        missingBaseCount = 0;
      }
      missingBaseShare = (double) missingBaseCount / Math.max(1, bases.ids().getCount());

      missingDependencyCount = 0;
      DependencyVector vector = entry.segment().dependencyVector();
      for (int index = 0; followsDependencyVectors && index < vector.getEntryCount(); index++) {
        long count =
            vector.getCount(index) - scheduledCounts.getOrDefault(vector.getChannel(index), 0L);
        if (count > 0) {
          missingDependencyCount += count;
          neededChannels.add(vector.getChannel(index));
        }
      }
    }
  }

  /** The channel that is furthest behind lacks the least. */
  private static final Comparator<Candidate> CYCLE_ORDER =
      Comparator.<Candidate>comparingLong(candidate -> candidate.missingDependencyCount)
          .thenComparingDouble(candidate -> candidate.missingBaseShare);

  private final Map<Integer, ApplyChannel> channels;
  private final DependencyReader reader;
  private final boolean followsDependencyVectors;
  private final VersionVector applied;
  private final long nowNanos;
  private final VersionVector.Builder scheduled;
  private final Map<Integer, Long> scheduledCounts;
  private final Set<Integer> queuedChannels = new HashSet<>();
  private final Set<Integer> busyChannels = new HashSet<>();
  private final Map<Integer, Optional<Candidate>> candidates = new HashMap<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private final Set<Integer> takenChannels = new HashSet<>();
  private boolean hasCycle;
  private boolean isBlockedBriefly;

  CausalBatcher(
      Map<Integer, ApplyChannel> channels,
      List<ScheduledBatch> running,
      DependencyReader reader,
      boolean followsDependencyVectors,
      VersionVector applied,
      long nowNanos) {
    this.channels = channels;
    this.reader = reader;
    this.followsDependencyVectors = followsDependencyVectors;
    this.applied = applied;
    this.nowNanos = nowNanos;
    scheduled = applied.toBuilder();

    for (ScheduledBatch batch : running) {
      // No batch may depend on one that can wait without a limit, or that is likely to roll back.
      if (batch.getLockPolicy().isQueued()) {
        queuedChannels.addAll(batch.getChannelEnds().keySet());
      } else if (followsDependencyVectors && batch.mayAwaitDependencies(applied)) {
        busyChannels.addAll(batch.getChannelEnds().keySet());
      } else {
        scheduled.add(batch.collectVersionVector());
      }
    }
    scheduledCounts = new TreeMap<>(scheduled.build().countByOffice());
  }

  /** Returns whether the next entry of {@code channel} can be part of a batch with others. */
  boolean hasCandidate(ApplyChannel channel) throws SQLException {
    return findCandidate(channel.getId()) != null;
  }

  /**
   * Returns the first entry on the way to the next one of {@code target}, or null if that one needs
   * changes that cannot start.
   */
  @Nullable LogEntry findFirstEntry(ApplyChannel target) throws SQLException {
    Candidate first = findNextCandidate(List.of(target.getId()));
    return first == null ? null : first.entry;
  }

  /**
   * Returns whether the last {@link #findFirstEntry} met a channel that can start soon. A batch
   * that overtakes it would fail, and be in the way of the others in turn.
   */
  boolean isBlockedBriefly() {
    return isBlockedBriefly;
  }

  /**
   * Takes entries on the way to those of {@code target}, starting with {@link #findFirstEntry}'s.
   *
   * @param cycleLimit replaces {@code limit} while a taken entry lacks what it needs
   */
  List<LogEntry> takeEntries(ApplyChannel target, Limit limit, Limit cycleLimit)
      throws SQLException {
    List<Candidate> incomplete = new ArrayList<>();
    Set<Integer> neededChannels = new TreeSet<>();
    long rowCount = 0;
    long imageBytes = 0;

    while (true) {
      Limit current = incomplete.isEmpty() ? limit : cycleLimit;
      Candidate next =
          rowCount >= current.rowCount()
              ? null
              : findNextCandidate(incomplete.isEmpty() ? List.of(target.getId()) : neededChannels);
      if (next == null) {
        return entries;
      }
      Segment segment = next.entry.segment();
      imageBytes += segment.imageBytes();

      if (!entries.isEmpty()
          && (imageBytes > current.imageBytes() || ScheduledBatch.isStreamed(segment))) {
        return entries;
      }
      rowCount += Math.max(1, segment.rowCount());
      takeCandidate(next);
      if (ScheduledBatch.isStreamed(segment)) {
        return entries;
      }
      hasCycle |= !next.neededChannels.isEmpty();
      incomplete.add(next);
      neededChannels.clear();

      for (Candidate candidate : incomplete) {
        candidate.updateNeeds();
        neededChannels.addAll(candidate.neededChannels);
      }
      incomplete.removeIf(candidate -> candidate.neededChannels.isEmpty());
    }
  }

  /** Returns whether an entry was taken before one that it needs. */
  boolean hasCycle() {
    return hasCycle;
  }

  private void takeCandidate(Candidate candidate) {
    Segment segment = candidate.entry.segment();
    int channel = segment.getChannel();
    candidate.channel.takeEntry(takenChannels.add(channel));
    candidates.remove(channel);
    entries.add(candidate.entry);

    long newCount = segment.counters().subtract(scheduled.getCounters(segment.origin())).getCount();
    scheduledCounts.merge(channel, newCount, Long::sum);
    scheduled.add(segment.origin(), segment.counters());
  }

  /**
   * Searches {@code startChannels} and the channels that they need for an entry that needs nothing.
   * If they only need each other, it returns the earliest entry.
   */
  private @Nullable Candidate findNextCandidate(Collection<Integer> startChannels)
      throws SQLException {
    Set<Integer> visited = new HashSet<>(startChannels);
    Deque<Integer> unvisited = new ArrayDeque<>(startChannels);
    Candidate earliest = null;
    boolean isBlocked = false;
    isBlockedBriefly = false;

    for (Integer id; (id = unvisited.poll()) != null; ) {
      Candidate candidate = findCandidate(id);
      Set<Integer> neededChannels;

      if (candidate == null) {
        // A token transfer, or a change under a replica trigger, needs a commit of its base.
        int blockingId = reader.getBlockingChannel(id);
        boolean isBusy = isBusyBriefly(id) || isBusyBriefly(blockingId);
        neededChannels = isBusy || blockingId == id ? Set.of() : Set.of(blockingId);
        isBlocked |= neededChannels.isEmpty();
        isBlockedBriefly |= isBusy;
      } else {
        candidate.updateNeeds();
        neededChannels = candidate.neededChannels;
        if (neededChannels.isEmpty()) {
          return candidate;
        }
        earliest =
            earliest == null || CYCLE_ORDER.compare(candidate, earliest) < 0 ? candidate : earliest;
      }
      neededChannels.stream().filter(visited::add).forEach(unvisited::add);
    }
    return isBlocked ? null : earliest;
  }

  private boolean isBusyBriefly(int id) {
    ApplyChannel channel = channels.get(id);
    return channel != null
        && !queuedChannels.contains(id)
        && (channel.isRunning() || channel.isFirstRetryDue(nowNanos));
  }

  private @Nullable Candidate findCandidate(int id) throws SQLException {
    Optional<Candidate> candidate = candidates.get(id);
    if (candidate == null) {
      ApplyChannel channel =
          queuedChannels.contains(id) || busyChannels.contains(id) ? null : channels.get(id);
      LogEntry entry = null;
      if (channel != null) {
        entry =
            takenChannels.contains(id)
                ? channel.peekFollowingEntry(applied)
                : channel.peekSharedEntry(applied, followsDependencyVectors, nowNanos);
      }
      candidate =
          channel == null || entry == null
              ? Optional.empty()
              : Optional.of(new Candidate(channel, entry));
      candidates.put(id, candidate);
    }
    return candidate.orElse(null);
  }
}
