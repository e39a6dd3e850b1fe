package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a segment until the bases of its changes are applied, if their table has a replica
 * trigger. A base that its successor has overtaken is never written, so the trigger would miss it.
 *
 * <p>A base was logged before its successor was made, so these waits form no cycle, unless a sender
 * has joined segments before it knew of the trigger. The wait ends for such a cycle, and for a base
 * that was destroyed.
 */
public final class BaseGate implements SegmentGate {
  private static final Logger LOG = LoggerFactory.getLogger(BaseGate.class);

  private record Wait(VersionVector changes, ChangeId base) {}

  /**
   * A base of one of the {@code examined} changes is destroyed unless it is in {@code surviving}.
   */
  private record Survey(VersionVector examined, VersionVector surviving) {}

  private final long localOrigin;
  private final Supplier<Catalog> catalogs;
  private final SegmentStore store;
  private final Map<Integer, Wait> waitsByChannel = new ConcurrentHashMap<>();
  private volatile Survey survey = new Survey(VersionVector.EMPTY, VersionVector.EMPTY);

  /** The segments that have passed under the catalog of {@link #catalogVersion}. */
  private VersionVector.Builder passed = new VersionVector.Builder();

  private long catalogVersion;

  BaseGate(long localOrigin, Supplier<Catalog> catalogs, SegmentStore store) {
    this.localOrigin = localOrigin;
    this.catalogs = catalogs;
    this.store = store;
  }

  /** Returns the bases for which channels wait. Thread-safe. */
  public Set<ChangeId> getAwaitedBases() {
    return waitsByChannel.values().stream().map(Wait::base).collect(Collectors.toSet());
  }

  /** Returns the channel of the base for which {@code channel} waits, or else its argument. */
  int getBlockingChannel(int channel) {
    Wait wait = waitsByChannel.get(channel);
    return wait == null ? channel : wait.base().getOfficeId();
  }

  /** Lets the {@code examined} changes pass without the bases that {@code surviving} lacks. */
  public void recordSurvivingChanges(VersionVector examined, VersionVector surviving) {
    survey = new Survey(examined, surviving);
  }

  @Override
  public @Nullable String findWaitCause(Segment next, VersionVector applied) throws SQLException {
    Catalog catalog = catalogs.get();
    if (catalog.getVersion() != catalogVersion) {
      catalogVersion = catalog.getVersion();
      passed = new VersionVector.Builder();
      waitsByChannel.clear();
    }
    if (!catalog.observesEachChange()
        || passed.getCounters(next.origin()).containsAll(next.counters())) {
      return null;
    }
    VersionVector changes = next.getVersionVector();
    Predicate<ChangeId> isAwaited = getAwaitedTest(changes, applied);
    Wait previous = waitsByChannel.remove(next.getChannel());
    ChangeId base =
        previous != null && previous.changes().equals(changes) && isAwaited.test(previous.base())
            ? previous.base()
            : findLastBase(next, catalog, isAwaited);
    if (base != null && leadsToChannel(base, next.getChannel(), applied)) {
      LOG.warn(
          "changes of office {} and their bases wait for each other, so a replica trigger can miss those bases",
          next.getChannel());
    } else if (base != null) {
      waitsByChannel.put(next.getChannel(), new Wait(changes, base));
      return "a change of a table with a replica trigger waits for its base from the office with ID "
          + base.getOfficeId();
    }
    passed.add(changes);
    return null;
  }

  private Predicate<ChangeId> getAwaitedTest(VersionVector changes, VersionVector applied) {
    Survey current = survey;
    boolean isExamined = current.examined().containsAll(changes);
    return base ->
        base.origin() != localOrigin
            && !applied.contains(base)
            && (!isExamined || current.surviving().contains(base));
  }

  /** The highest counter of an origin is usually its last, so a segment is seldom read again. */
  private @Nullable ChangeId findLastBase(
      Segment segment, Catalog catalog, Predicate<ChangeId> isAwaited) throws SQLException {
    List<ChangeId> lastBases = new ArrayList<>();
    try {
      ChunkReader.forEachBlock(
          store,
          segment,
          block ->
              block.stream()
                  // A token transfer has a gate of its own.
                  .filter(change -> change.hasForeignBase() && !change.mayBeTransfer())
                  .filter(change -> catalog.observesEachChange(change.key().tableId()))
                  .map(Change::base)
                  .filter(isAwaited)
                  .max(Comparator.comparingLong(ChangeId::counter))
                  .ifPresent(lastBases::add));
    } catch (MalformedDataException e) {
      LOG.debug("apply will report a malformed segment", e);
    }
    return lastBases.stream().max(Comparator.comparingLong(ChangeId::counter)).orElse(null);
  }

  /** Returns whether {@code base} waits for {@code channel}, directly or through other channels. */
  private boolean leadsToChannel(ChangeId base, int channel, VersionVector applied) {
    Set<Integer> visitedChannels = new HashSet<>();
    ChangeId awaited = base;
    while (!applied.contains(awaited)
        && !passed.getCounters(awaited.origin()).contains(awaited.counter())
        && visitedChannels.add(awaited.getOfficeId())) {
      Wait wait = waitsByChannel.get(awaited.getOfficeId());
      if (wait == null) {
        return awaited.getOfficeId() == channel;
      }
      awaited = wait.base();
    }
    return false;
  }
}
