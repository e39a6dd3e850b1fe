package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.rowship.core.version.VersionVector;

/**
 * Remembers what this office had when each link last ended. It cannot have sent a neighbor anything
 * beyond that baseline. If the neighbor claims such a change, this office has gone back in time,
 * and the two have their copies from different deliveries. It is thread-safe.
 */
final class LinkBaselines {
  private final HistoryContext context;

  /** Has no entry for an open link. */
  private final Map<Integer, VersionVector> baselines = new TreeMap<>();

  /** What this office had acknowledged, and so compared, before it lost it. */
  private VersionVector redelivered = VersionVector.EMPTY;

  /** What each neighbor had got from this office before this office lost it. */
  private final Map<Integer, VersionVector> returnedByPeerId = new TreeMap<>();

  private boolean isLoaded;

  LinkBaselines(HistoryContext context) {
    this.context = context;
  }

  /** Must precede each hello. The first call stores a baseline for each neighbor that has none. */
  synchronized void loadBaselines() throws SQLException {
    if (isLoaded) {
      return;
    }
    baselines.putAll(context.stores().call(HistoryStore::readBaselines));
    for (int peerId : context.office().getNeighborIds()) {
      if (!baselines.containsKey(peerId)) {
        storeBaseline(peerId, context.log().getLogged());
      }
    }
    isLoaded = true;
  }

  /** Also has the changes that this office has got back in the version that it once relayed. */
  synchronized VersionVector getBaseline(int peerId) {
    return Maps.filterKeys(returnedByPeerId, id -> id != peerId).values().stream()
        .reduce(
            baselines.getOrDefault(peerId, context.log().getLogged()).union(redelivered),
            VersionVector::union);
  }

  synchronized VersionVector getRedeliveredChanges() {
    return redelivered;
  }

  synchronized void addRedeliveredChanges(VersionVector changes) throws SQLException {
    redelivered = redelivered.union(changes);
    storeExtendedBaselines();
  }

  synchronized void addReturnedChanges(int peerId, VersionVector changes) throws SQLException {
    returnedByPeerId.merge(peerId, changes, VersionVector::union);
    storeExtendedBaselines();
  }

  synchronized void recordOpenedLink(int peerId) throws SQLException {
    if (baselines.remove(peerId) != null) {
      context.stores().run(store -> store.deleteBaseline(peerId));
    }
  }

  synchronized void recordClosedLink(int peerId) {
    baselines.putIfAbsent(peerId, context.log().getLogged());
  }

  private void storeExtendedBaselines() throws SQLException {
    for (int peerId : List.copyOf(baselines.keySet())) {
      VersionVector extended = getBaseline(peerId);
      if (!Objects.equals(extended, baselines.get(peerId))) {
        storeBaseline(peerId, extended);
      }
    }
  }

  private void storeBaseline(int peerId, VersionVector baseline) throws SQLException {
    context.stores().run(store -> store.writeBaseline(peerId, baseline));
    baselines.put(peerId, baseline);
  }
}
