package org.rowship.core.change;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.knowledge.ChangeId;

/** The changes of one row within one apply transaction, in arrival order. */
public final class RowEdit {
  private final List<Change> changes = new ArrayList<>(1);
  private boolean isChain = true;

  private RowEdit() {}

  public static Map<RowKey, RowEdit> groupByRow(List<Change> changes) {
    Map<RowKey, RowEdit> edits = new LinkedHashMap<>(changes.size() * 2);
    for (Change change : changes) {
      RowEdit edit = edits.computeIfAbsent(change.key(), key -> new RowEdit());
      edit.isChain &= edit.changes.isEmpty() || edit.getLast().id().equals(change.base());
      edit.changes.add(change);
    }
    return edits;
  }

  public List<Change> getChanges() {
    return changes;
  }

  /**
   * Returns whether each change replaces the one before it. If the stored row is then {@link
   * #getBase()}, writing {@link #getLast()} has the effect of merging all the changes.
   */
  public boolean isChain() {
    return isChain;
  }

  public ChangeId getBase() {
    return changes.get(0).base();
  }

  public Change getLast() {
    return changes.get(changes.size() - 1);
  }

  public RowKey getKey() {
    return changes.get(0).key();
  }
}
