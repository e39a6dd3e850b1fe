package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.OutboxStore;

/**
 * Turns changes into losers. For each, this office saves a concurrent change that outranks it, so
 * every office logs it as an ordinary conflict and never has to write it to the table.
 *
 * @param changes each is either the stored winner or not applied yet
 */
public record SetAsideJob(List<Change> changes) implements LocalJob {
  @Override
  public void apply(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    // One row at a time bounds the memory, and the rows that block replication are few.
    transaction.getChecks().expectCollision();
    for (Change change : changes) {
      ChangeId id = OutboxStore.drawChangeId(connection);
      transaction
          .getChecks()
          .applyBisecting(
              List.of(change), Change::key, unused -> saveReplacement(transaction, change, id));
    }
  }

  /**
   * A replacement with values repeats the stored ones, so no replica trigger sees or refuses it.
   */
  private static void saveReplacement(ApplyTransaction transaction, Change change, ChangeId id)
      throws SQLException {
    List<Change> replacements = new ArrayList<>();
    Sql.Action merge =
        () ->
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
    SchemaVersion schemaVersion =
        transaction.getCatalog().getTable(change.key().tableId()).schemaVersion();
    if (transaction.getRowStore(schemaVersion).lockRows(List.of(change)).values().stream()
        .anyMatch(stored -> !stored.id().equals(change.id()))) {
      InternalWrite.STAMP.runMarked(transaction.getConnection(), merge);
    } else {
      merge.run();
    }
    for (Change replacement : replacements) {
      if (replacement.stamp().tokenHolder() == id.getOfficeId()) {
        Sql.execute(
            transaction.getConnection(),
            "SELECT setval('rowship.unproven_origin', rowship.get_origin()) WHERE NOT rowship.are_tokens_resumed()");
      }
    }
    OutboxStore.appendChanges(transaction.getConnection(), replacements);
  }
}
