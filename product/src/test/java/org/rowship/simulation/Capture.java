package org.rowship.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.GapRule;

/** The open transactions of one incarnation, their triggers and the segment writer. */
final class Capture {
  private final long origin;
  private final Disk disk;
  private final Environment environment;
  private final List<Transaction> transactions = new ArrayList<>();

  private static final class Transaction {
    final List<Change> changes = new ArrayList<>();
  }

  Capture(long origin, Disk disk, Environment environment) {
    this.origin = origin;
    this.disk = disk;
    this.environment = environment;
  }

  boolean isLocked(RowKey key) {
    return transactions.stream()
        .flatMap(transaction -> transaction.changes.stream())
        .anyMatch(change -> change.key().equals(key));
  }

  /** Writes a row in a new or an open transaction, unless another one has locked it. */
  void writeRow(RowKey key) {
    Random random = environment.random();
    if (transactions.isEmpty() || random.nextBoolean()) {
      transactions.add(new Transaction());
    }
    Transaction transaction = environment.pick(transactions);
    Change base =
        transaction.changes.stream()
            .filter(change -> change.key().equals(key))
            .reduce((first, last) -> last)
            .orElse(null);
    if (!disk.hasRows || (base == null && isLocked(key))) {
      return;
    }
    base = base == null && disk.rows.containsKey(key) ? disk.rows.get(key).winner() : base;
    boolean isDelete = base != null && !base.isDelete() && random.nextInt(5) == 0;
    // The edit times are random, as with clocks that disagree.
    Stamp stamp =
        new Stamp(
            new ChangeId(origin, ++disk.lastCounter),
            base == null ? 1 : base.stamp().version() + 1,
            random.nextInt(4),
            0,
            0);
    byte[] values = isDelete ? null : Samples.createImage(new byte[] {(byte) random.nextInt()});
    transaction.changes.add(
        new Change(key, 1, values, stamp, base == null ? ChangeId.NONE : base.id()));
  }

  /** Commits or rolls back one transaction, and returns whether there was one. */
  boolean endTransaction() {
    if (transactions.isEmpty()) {
      return false;
    }
    Transaction transaction = environment.pick(transactions);
    transactions.remove(transaction);
    if (!transaction.changes.isEmpty() && environment.random().nextInt(5) > 0) {
      commitChanges(transaction.changes);
    }
    return true;
  }

  void commitChanges(List<Change> changes) {
    for (Change change : changes) {
      disk.rows.merge(change.key(), Row.create(change), (row, unused) -> row.withWinner(change));
      disk.visibleIds.add(change.id());
    }
    environment.history().recordCommit(changes, disk.lastTransaction);
    disk.lastTransaction = changes;
    disk.outbox.add(changes);
  }

  /** Captures up to {@code maxCount} transactions as one segment. */
  void captureTransactions(int maxCount) {
    if (environment.fault() == Fault.CAPTURE_IN_COUNTER_ORDER) {
      disk.outbox.sort(Comparator.comparing(changes -> changes.get(0).id()));
    }
    List<List<Change>> captured = disk.outbox.subList(0, Math.min(maxCount, disk.outbox.size()));
    List<Change> changes = captured.stream().flatMap(List::stream).toList();
    captured.clear();
    if (!changes.isEmpty()) {
      appendCaptured(
          Segment.ofChanges(
              changes.get(0).id().origin(), Segment.collectCounters(changes), changes));
    }
  }

  void closeGaps() {
    Stream<Change> open =
        transactions.stream()
            .filter(transaction -> environment.fault() != Fault.CLOSE_OPEN_GAPS)
            .flatMap(transaction -> transaction.changes.stream());
    CounterSet owned =
        Segment.collectCounters(
            Stream.concat(open, disk.outbox.stream().flatMap(List::stream)).toList());
    CounterSet unused =
        GapRule.findClosableGaps(disk.logged.getCounters(origin), true).subtract(owned);
    if (!unused.isEmpty()) {
      appendCaptured(Segment.ofChanges(origin, unused, List.of()));
    }
  }

  private void appendCaptured(Segment segment) {
    disk.appendSegment(segment);
    disk.applied = disk.applied.union(segment.getVersionVector());
  }
}
