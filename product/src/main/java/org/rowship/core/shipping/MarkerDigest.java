package org.rowship.core.shipping;

import java.util.Map;
import java.util.TreeMap;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Identifies a set of one creator's markers by their count and the XOR of their random bits. */
public record MarkerDigest(long count, long hash) {
  public static final MarkerDigest EMPTY = new MarkerDigest(0, 0);

  private static final long HASH_MASK = (1L << ChangeId.INCARNATION_BITS) - 1;

  public MarkerDigest {
    hash &= HASH_MASK;
  }

  public MarkerDigest addMarker(Marker marker) {
    return new MarkerDigest(count + 1, hash ^ marker.id());
  }

  /** A hello carries the digests as its third version vector. */
  static VersionVector toVersionVector(Map<Integer, MarkerDigest> digestsByCreatorId) {
    VersionVector.Builder vector = new VersionVector.Builder();
    digestsByCreatorId.forEach(
        (creatorId, digest) ->
            vector.add(
                (long) creatorId << ChangeId.INCARNATION_BITS | digest.hash,
                CounterSet.of(digest.count + 1)));
    return vector.build();
  }

  static Map<Integer, MarkerDigest> fromVersionVector(VersionVector vector) {
    Map<Integer, MarkerDigest> digests = new TreeMap<>();
    vector.forEach(
        (origin, counters) ->
            digests.put(
                ChangeId.getOfficeId(origin),
                new MarkerDigest(Math.max(0, counters.getMax() - 1), origin)));
    return digests;
  }
}
