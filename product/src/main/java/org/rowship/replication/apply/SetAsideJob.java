package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.store.OutboxStore;

/**
 * Turns changes into losers. For each, this office saves a concurrent change that outranks it, so
 * every office logs it as an ordinary conflict and never has to write it to the table.
 *
 * @param changes of distinct rows; each is either the stored winner or not applied yet
 */
public record SetAsideJob(List<Change> changes) implements LocalJob {
  @Override
  public void apply(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    // One row at a time bounds the memory, and the rows that block replication are few.
    for (Change change : changes) {
      ChangeId id = OutboxStore.drawChangeId(connection);
      List<Change> replacements = new ArrayList<>();
      SlowPath.mergeRows(
          transaction,
          List.of(change),
          (key, heads, isKnown) -> {
            Change replacement =
                SetAsideRule.createReplacement(
                    change, heads.getHeads().isEmpty() ? null : heads.getWinner(), id);
            if (replacement != null) {
              heads.applyChange(replacement, isKnown);
              replacements.add(replacement);
            }
          });
      OutboxStore.appendChanges(connection, replacements);
    }
  }
}
