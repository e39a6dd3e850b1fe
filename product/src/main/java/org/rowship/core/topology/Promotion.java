package org.rowship.core.topology;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Comparator;
import java.util.Set;
import org.rowship.core.version.VersionVector;

/**
 * One attempt of {@code office} to replace the head office. Only that office changes its state.
 *
 * @param term exceeds that of each attempt that {@code office} knew
 * @param retiredIds the old head office, and the other offices that the operator has declared
 *     destroyed
 * @param acceptedChanges once committed, the old head office's changes that keep their full rank
 * @param migrationVersion once committed, the old head office's last migration that counts
 */
public record Promotion(
    long term,
    Office office,
    int oldHeadId,
    Set<Integer> retiredIds,
    State state,
    VersionVector acceptedChanges,
    int migrationVersion) {
  /** The later of two attempts has precedence. */
  static final Comparator<Promotion> ORDER =
      Comparator.comparingLong(Promotion::term).thenComparingInt(attempt -> attempt.office.id());

  /** Of two copies of an attempt, the one with the later state is current. */
  public enum State {
    /** Each office that knows it refuses the links of {@code retiredIds}. */
    FENCED,
    CANCELLED,
    /** {@code office} is the head office, also where {@code rowship.office} does not say so yet. */
    COMMITTED
  }

  public Promotion {
    retiredIds = ImmutableSortedSet.copyOf(retiredIds);
  }

  public Promotion toCancelled() {
    return new Promotion(
        term, office, oldHeadId, retiredIds, State.CANCELLED, VersionVector.EMPTY, 0);
  }

  /** {@code applied} and {@code lastVersion} are the new head office's changes and migration. */
  public Promotion toCommitted(VersionVector applied, int lastVersion) {
    return new Promotion(
        term,
        office,
        oldHeadId,
        retiredIds,
        State.COMMITTED,
        applied.filterOffice(oldHeadId),
        lastVersion);
  }
}
