package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowEdit;
import org.rowship.core.change.RowKey;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.store.CommitLock;

/**
 * Takes the decoded changes of a batch, or of one chunk of a large transaction, through the stages
 * of apply. Each concern has one owner:
 *
 * <ol>
 *   <li><b>Group</b> the changes by row: {@link RowEdit}.
 *   <li><b>Order</b> each row after the earlier batches that have it: {@link RowOrder}.
 *   <li><b>Write</b> the rows whose base is stored: their net effect in the {@link FastPath}, or
 *       each change in the {@link ObservedWriter} if a trigger can tell the difference.
 *   <li><b>Merge</b> the other rows, which detects conflicts: {@link SlowPath}.
 *   <li><b>Check</b> the constraints that span rows: {@link TransactionChecks}.
 *   <li><b>Commit</b>, or roll back when a lock is not granted: {@link ApplyWorker}.
 * </ol>
 */
final class ApplyPipeline {
  /** A renumbering evicts each of its rows in turn, while the transaction keeps their locks. */
  private static final int MAX_NET_EFFECT_CHANGE_COUNT = 1000;

  /** A collision makes several attempts at its whole part. */
  private static final int CYCLE_PART_CHANGE_COUNT = 2000;

  private ApplyPipeline() {}

  /** Handles edits that no earlier batch can still change. */
  @FunctionalInterface
  interface EditWriter {
    void writeEdits(List<RowEdit> edits) throws SQLException;
  }

  /** Writes beside the preceding batches of the same channel. */
  interface EarlyWriter {
    /** See {@link ObservedWriter#canQueue}. */
    boolean canQueue(RowEdit edit) throws SQLException;

    /** See {@link ObservedWriter#writeAhead}. */
    void writeAhead(CommitLock lock, List<RowEdit> sharedEdits) throws SQLException;
  }

  /** The order among transactions that run at the same time. */
  @FunctionalInterface
  interface RowOrder {
    RowOrder EXCLUSIVE = (edits, writer, earlyWriter) -> writer.writeEdits(edits);

    /**
     * Passes each edit to {@code writer}, and returns when this transaction may commit.
     *
     * @param earlyWriter if not null, it may be asked to write ahead of the preceding commit
     */
    void releaseEdits(List<RowEdit> edits, EditWriter writer, @Nullable EarlyWriter earlyWriter)
        throws SQLException, InterruptedException;

    /** Returns whether this is a backlog's batch, which usually runs beside others. */
    default boolean isPipelined() {
      return false;
    }
  }

  /** Applies changes that the office does not have yet, given in their origins' order. */
  static void applyChanges(ApplyTransaction transaction, List<Change> changes, RowOrder order)
      throws SQLException, InterruptedException {
    List<RowEdit> edits = RowEdit.groupByRow(changes);
    List<Change> unobserved = new ArrayList<>(changes.size());
    List<Change> observed = new ArrayList<>();
    Catalog catalog = transaction.getCatalog();
    for (Change change : changes) {
      (catalog.observesEachChange(change.key().tableId()) ? observed : unobserved).add(change);
    }
    if (transaction.getChecks().expectsCollision()) {
      applyWithCollisions(transaction, edits, unobserved, observed, order);
      return;
    }
    transaction.beginSequence(unobserved);
    if (observed.isEmpty()) {
      ObservedWriter unused = new ObservedWriter(transaction, observed);
      order.releaseEdits(edits, released -> writeEdits(transaction, released, unused), null);
    } else {
      new ObservedBatch(transaction, edits, observed).apply(order);
    }
  }

  /**
   * Finding a collision rolls back and splits the changes, which needs all rows at once. The rows
   * that cannot collide are written once, beside the earlier batches.
   */
  private static void applyWithCollisions(
      ApplyTransaction transaction,
      List<RowEdit> edits,
      List<Change> unobserved,
      List<Change> observed,
      RowOrder order)
      throws SQLException, InterruptedException {
    TransactionChecks checks = transaction.getChecks();
    Catalog catalog = transaction.getCatalog();
    Predicate<RowKey> isIndependent =
        key ->
            !checks.dependsOnRowOrder(key.tableId()) && !catalog.observesEachChange(key.tableId());
    List<Change> independent = new ArrayList<>();
    List<Change> ordered = new ArrayList<>();
    for (Change change : unobserved) {
      (isIndependent.test(change.key()) ? independent : ordered).add(change);
    }
    transaction.beginSequence(independent);
    ObservedWriter unused = new ObservedWriter(transaction, List.of());
    order.releaseEdits(
        edits,
        released ->
            writeEdits(
                transaction,
                released.stream().filter(edit -> isIndependent.test(edit.getKey())).toList(),
                unused),
        null);
    if (transaction.isLookahead() && ordered.size() <= MAX_NET_EFFECT_CHANGE_COUNT) {
      applyNetEffects(transaction, RowEdit.groupByRow(ordered));
    } else {
      applyBisecting(transaction, ordered, false);
    }
    applyBisecting(transaction, observed, true);
  }

  private static void applyBisecting(
      ApplyTransaction transaction, List<Change> changes, boolean areObserved) throws SQLException {
    transaction.beginSequence(changes);
    TransactionChecks checks = transaction.getChecks();
    TransactionChecks.Step<Change> orderedStep = part -> writeInOrder(transaction, part);
    if (areObserved) {
      checks.applyBisecting(changes, Change::key, orderedStep);
      return;
    }
    TransactionChecks.Step<Change> netStep =
        part -> {
          transaction.setSequencePosition(part.get(0));
          writeEdits(transaction, RowEdit.groupByRow(part), new ObservedWriter(transaction, part));
        };
    List<List<Change>> parts = List.of(changes);

    if (transaction.hasCycle() && changes.size() > 2 * CYCLE_PART_CHANGE_COUNT) {
      // Such a batch collides at its end, where some channels lack their next entries. The net
      // effect of its first half also spans the collisions at the end of the previous batch.
      int middle = changes.size() / 2;
      int startIndex = checks.tryApply(changes.subList(0, middle), netStep) ? middle : 0;
      parts = Lists.partition(changes.subList(startIndex, changes.size()), CYCLE_PART_CHANGE_COUNT);
    }
    for (List<Change> part : parts) {
      checks.applyBisecting(part, Change::key, netStep, orderedStep);
    }
  }

  /**
   * Splits {@code edits} only between rows, so that no invalid state is written that a later change
   * corrects. A swap of unique values then evicts one of its rows, which returns before any trigger
   * runs.
   */
  private static void applyNetEffects(ApplyTransaction transaction, List<RowEdit> edits)
      throws SQLException {
    transaction.beginSequence(edits.stream().flatMap(edit -> edit.getChanges().stream()).toList());
    transaction
        .getChecks()
        .applyBisecting(
            edits,
            RowEdit::getKey,
            part -> {
              transaction.setSequencePosition(part.get(0).getChanges().get(0));
              writeEdits(transaction, part, new ObservedWriter(transaction, List.of()));
            });
    transaction.getChecks().returnEvictedRows();
  }

  private static void writeInOrder(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    transaction.setSequencePosition(changes.get(0));
    ObservedWriter writer = new ObservedWriter(transaction, changes);
    writer.lockRows(RowEdit.groupByRow(changes));
    writer.writeRemaining();
  }

  /** Writes the net effect of each edit, but only locks the rows that a trigger observes. */
  static void writeEdits(
      ApplyTransaction transaction, List<RowEdit> edits, ObservedWriter observedWriter)
      throws SQLException {
    List<Change> netChanges = new ArrayList<>(edits.size());
    List<Change> mismatches = new ArrayList<>();
    List<RowEdit> observed = new ArrayList<>();
    for (RowEdit edit : edits) {
      if (transaction.getCatalog().observesEachChange(edit.getKey().tableId())) {
        observed.add(edit);
      } else {
        (edit.isChain() ? netChanges : mismatches).add(edit.getLast().withBase(edit.getBase()));
      }
    }
    mismatches.addAll(FastPath.writeChanges(transaction, netChanges));
    if (!mismatches.isEmpty()) {
      Map<RowKey, RowEdit> editsByKey = Maps.uniqueIndex(edits, RowEdit::getKey);
      SlowPath.applyChanges(
          transaction, mismatches, key -> requireNonNull(editsByKey.get(key)).getChanges());
    }
    observedWriter.lockRows(observed);
  }
}
