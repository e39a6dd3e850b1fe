package org.rowship.core.route;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.rowship.core.version.VersionVector;

/** Tells which candidates are current, from the version vectors that they state. */
final class StatedVectors {
  /** A candidate's last statement can be one interval old, and a change needs time to reach it. */
  private static final Duration MAX_LAG = RouteSelector.STATEMENT_INTERVAL.multipliedBy(2);

  private final Map<Integer, NavigableMap<Duration, VersionVector>> statementsByPeerId =
      new HashMap<>();
  private Duration now = Duration.ZERO;

  /** Forgets each candidate that is not in {@code flushedByPeerId}. */
  void recordVectors(Map<Integer, VersionVector> flushedByPeerId, Duration newNow) {
    now = newNow;
    statementsByPeerId.keySet().retainAll(flushedByPeerId.keySet());
    flushedByPeerId.forEach(
        (peerId, flushed) -> {
          NavigableMap<Duration, VersionVector> statements =
              statementsByPeerId.computeIfAbsent(peerId, id -> new TreeMap<>());
          if (statements.isEmpty() || !statements.lastEntry().getValue().equals(flushed)) {
            statements.put(now, flushed);
          }
          statements
              .headMap(
                  Objects.requireNonNullElse(
                      statements.floorKey(now.minus(MAX_LAG)), statements.firstKey()))
              .clear();
        });
  }

  /** Returns whether {@code peerId} has all that the others stated {@link #MAX_LAG} ago. */
  boolean isCurrent(int peerId) {
    NavigableMap<Duration, VersionVector> own = statementsByPeerId.get(peerId);
    return own != null
        && statementsByPeerId.values().stream()
            .map(statements -> statements.floorEntry(now.minus(MAX_LAG)))
            .allMatch(old -> old == null || own.lastEntry().getValue().containsAll(old.getValue()));
  }
}
