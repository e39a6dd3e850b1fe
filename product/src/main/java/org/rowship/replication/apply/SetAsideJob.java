package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyDryRun.Rejection;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.OutboxStore;

/**
 * Turns changes into losers. For each, this office saves a concurrent change that outranks it, so
 * every office logs it as an ordinary conflict and never has to write it to the table.
 *
 * @param rejections the change of each is either the stored winner or not applied yet
 */
public record SetAsideJob(List<Rejection> rejections) implements LocalJob {
  @Override
  public void apply(ApplyTransaction transaction) throws SQLException {
    Connection connection = transaction.getConnection();
    // One row at a time bounds the memory, and the rows that block replication are few.
    transaction.getChecks().expectCollision();
    for (Rejection rejection : rejections) {
      ChangeId id = OutboxStore.drawChangeId(connection);
      transaction
          .getChecks()
          .applyBisecting(
              List.of(rejection.change()),
              Change::key,
              unused -> saveReplacement(transaction, rejection, id));
    }
  }

  /**
   * A replacement that repeats the stored values is no edit, so no replica trigger sees or refuses
   * it. One that repeats an unapplied change overtakes it, and its earlier changes are then no
   * losers.
   */
  private static void saveReplacement(
      ApplyTransaction transaction, Rejection rejection, ChangeId id) throws SQLException {
    Change change = rejection.change();
    Change predecessor = rejection.predecessor();
    SchemaVersion schemaVersion =
        transaction.getCatalog().getTable(change.key().tableId()).schemaVersion();
    List<Change> storedRows =
        transaction.getRowStore(schemaVersion).readStamps(List.of(change), true);
    Change unapplied =
        predecessor != null
                && !transaction.getKnownChanges().test(predecessor.id())
                && storedRows.stream()
                    .allMatch(stored -> stored.stamp().compareTo(predecessor.stamp()) < 0)
            ? predecessor
            : null;
    List<Change> replacements = new ArrayList<>();
    Sql.Action merge =
        () ->
            SlowPath.mergeRows(
                transaction,
                List.of(change),
                (key, heads, isKnown) -> {
                  Change kept =
                      Stream.concat(heads.getHeads().stream(), Stream.ofNullable(unapplied))
                          .max(Comparator.comparing(Change::stamp))
                          .orElse(null);
                  Change replacement = SetAsideRule.createReplacement(change, kept, id);
                  if (replacement != null) {
                    heads.applyChange(replacement, isKnown);
                    replacements.add(replacement);
                  }
                });
    if (unapplied == null
        && storedRows.stream().anyMatch(stored -> !stored.id().equals(change.id()))) {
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
