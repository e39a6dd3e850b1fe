package org.rowship.core.segment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;

/**
 * What a change in a snapshot transfer stands for. Such a change has no base, so that field carries
 * the role. The heads and missing bases of one row are consecutive.
 */
public enum SnapshotRole {
  HEAD(0),
  MISSING_BASE(1),
  SUPERSEDED_LOSER(2);

  private final int number;

  SnapshotRole(int number) {
    this.number = number;
  }

  public static SnapshotRole of(Change change) {
    for (SnapshotRole role : values()) {
      if (change.base().origin() == 0 && change.base().counter() == role.number) {
        return role;
      }
    }
    throw new MalformedDataException("a snapshot has the unknown role " + change.base());
  }

  /** Returns the heads and missing bases among the changes of one row, which may be repeated. */
  public static RowHeads toHeads(List<Change> changes) {
    Map<ChangeId, Change> heads = new HashMap<>();
    Map<ChangeId, Long> missingBases = new HashMap<>();
    for (Change change : changes) {
      if (of(change) == HEAD) {
        heads.put(change.id(), change);
      } else if (of(change) == MISSING_BASE) {
        missingBases.put(change.id(), change.stamp().version());
      }
    }
    return new RowHeads(heads.values(), missingBases);
  }

  public Change assignTo(Change change) {
    return change.withBase(new ChangeId(0, number));
  }

  /** Omits the entries of a snapshot's {@code changes} that only name a missing base. */
  public static List<Change> removeMissingBases(List<Change> changes) {
    return changes.stream().filter(change -> of(change) != MISSING_BASE).toList();
  }
}
