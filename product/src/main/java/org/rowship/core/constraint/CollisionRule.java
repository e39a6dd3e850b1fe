package org.rowship.core.constraint;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rowship.core.change.Change;

/**
 * Decides which winners a table holds when they collide in a unique or exclusion constraint. Taken
 * in descending rank, each winner is in the table unless it collides with one that already is; the
 * others are evicted. That is the only collision-free state in which each evicted row has a
 * collider of higher rank in the table, so the steps below reach it in any order.
 */
public final class CollisionRule {
  /** Moving a token changes no rank. Seeded rows share a stamp, so the key breaks ties. */
  public static final Comparator<Change> RANK =
      Comparator.comparing((Change change) -> change.stamp().withoutTransfers())
          .thenComparing(change -> change.key().image(), Arrays::compare);

  private CollisionRule() {}

  /** The storage of one table's winners. */
  public interface Rows<X extends Exception> {

    /** Returns the rows in the table that have other keys and collide with {@code row}. */
    List<Change> findColliders(Change row) throws X;

    /** Removes a row from the table, and keeps its stamp and values. */
    void evictRow(Change row) throws X;

    /** Moves an evicted row into the table. */
    void reinstateRow(Change row) throws X;
  }

  public static boolean isBlocked(Change row, List<Change> colliders) {
    return colliders.stream().anyMatch(collider -> RANK.compare(collider, row) > 0);
  }

  /** Returns whether {@code row} may be in the table, and if so evicts its colliders. */
  public static <X extends Exception> boolean tryAdmit(Rows<X> rows, Change row) throws X {
    List<Change> colliders = rows.findColliders(row);
    if (isBlocked(row, colliders)) {
      return false;
    }
    for (Change collider : colliders) {
      rows.evictRow(collider);
    }
    return true;
  }

  /**
   * Reinstates each row of {@code evicted} that is not blocked, and returns whether there was one.
   * That can unblock other evicted rows, so the caller repeats it until it returns false.
   */
  public static <X extends Exception> boolean reinstateRows(Rows<X> rows, List<Change> evicted)
      throws X {
    boolean hasChanged = false;
    for (Change row : evicted.stream().sorted(RANK.reversed()).toList()) {
      if (tryAdmit(rows, row)) {
        rows.reinstateRow(row);
        hasChanged = true;
      }
    }
    return hasChanged;
  }
}
