package org.rowship.apply;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.catalog.Shape;
import org.rowship.core.change.Change;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.store.RowStore;

/** A BEFORE trigger that fires for applied changes can store other values than the origin has. */
public final class TriggerCheck {
  private TriggerCheck() {}

  /** Fails if a table holds one of {@code changes} with other values. */
  public static void checkUnmodified(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    for (Map.Entry<Shape, List<Change>> group : transaction.groupByShape(changes).entrySet()) {
      Map<ChangeId, Change> changesById = new HashMap<>();
      group.getValue().forEach(change -> changesById.put(change.id(), change));
      for (Change stored :
          new RowStore(transaction.getConnection(), group.getKey())
              .readRows(group.getValue(), false)) {
        Change change = changesById.get(stored.id());
        if (change != null
            && change.key().equals(stored.key())
            && !Arrays.equals(stored.values(), change.values())) {
          throw new SQLException(
              "an ENABLE ALWAYS or ENABLE REPLICA trigger modified a row of "
                  + group.getKey().tableName()
                  + " while it was applied; make it an ordinary trigger");
        }
      }
    }
  }
}
