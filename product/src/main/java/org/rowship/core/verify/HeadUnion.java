package org.rowship.core.verify;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Merges two offices' heads of one row, when each office claims all of the other's changes and one
 * claim is false. Stored heads have no base, so ancestry follows from the stamps. The result does
 * not depend on which office computes it.
 */
public final class HeadUnion {
  private HeadUnion() {}

  /**
   * Returns the heads of both, except those of which only the other office has a possible
   * successor. Of two changes with one ID, the earlier edit remains, and otherwise that of {@code
   * local}.
   *
   * @param unproven IDs that may have been reused, so that an office's claim to them proves nothing
   */
  public static List<Change> mergeHeads(
      List<Change> local, List<Change> remote, VersionVector unproven) {
    Map<ChangeId, Change> merged = new TreeMap<>();
    for (Change head :
        Iterables.concat(
            removeAncestors(local, remote, unproven), removeAncestors(remote, local, unproven))) {
      merged.merge(
          head.id(),
          head,
          BinaryOperator.minBy(
              Comparator.comparingLong(change -> change.stamp().editedAtMicros())));
    }
    return List.copyOf(merged.values());
  }

  private static List<Change> removeAncestors(
      List<Change> heads, List<Change> otherHeads, VersionVector unproven) {
    Set<ChangeId> ids = collectIds(heads);
    Set<ChangeId> otherIds = collectIds(otherHeads);
    List<Stamp> successors =
        otherHeads.stream().filter(head -> !ids.contains(head.id())).map(Change::stamp).toList();
    return heads.stream()
        .filter(
            head ->
                otherIds.contains(head.id())
                    || unproven.contains(head.id())
                    || successors.stream()
                        .noneMatch(successor -> canSucceed(successor, head.stamp())))
        .toList();
  }

  private static boolean canSucceed(Stamp successor, Stamp ancestor) {
    return successor.version() > ancestor.version()
        && successor.tokenEpoch() >= ancestor.tokenEpoch();
  }

  private static Set<ChangeId> collectIds(List<Change> changes) {
    return changes.stream().map(Change::id).collect(Collectors.toSet());
  }
}
