package org.rowship.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;

/**
 * One office's database from a start to the next: its applications' transactions, their row locks
 * and the capture triggers.
 */
final class Server {
  /** The row counts of a backlog for the apply scheduler, and of one that a snapshot replaces. */
  private static final List<Integer> LARGE_ROW_COUNTS = List.of(2_000, 2_000, 5_000_000);

  final long origin;
  final FakeDatabase database;
  final Environment environment;
  private final List<OpenTransaction> openTransactions = new ArrayList<>();

  /** They keep their row locks until they are visible. */
  private final Deque<List<Change>> invisibleTransactions = new ArrayDeque<>();

  private long lastCounter;

  private static final class OpenTransaction {
    final List<Change> changes = new ArrayList<>();
  }

  Server(long origin, Disk disk, Environment environment) {
    this.origin = origin;
    this.environment = environment;
    database = new FakeDatabase(disk);
    lastCounter = disk.lastCounter;
  }

  int getOfficeId() {
    return ChangeId.getOfficeId(origin);
  }

  /** Returns what a query sees. */
  Disk getDisk() {
    return database.visible;
  }

  Stream<Change> streamUncommittedChanges() {
    return openTransactions.stream().flatMap(transaction -> transaction.changes.stream());
  }

  boolean isLocked(RowKey key) {
    return Stream.concat(
            streamUncommittedChanges(), invisibleTransactions.stream().flatMap(List::stream))
        .anyMatch(change -> change.key().equals(key));
  }

  boolean isWritable(RowKey key) {
    return getDisk().hasRows && !isLocked(key);
  }

  /** Writes a row in a new or an open transaction, unless another one has locked it. */
  void writeRow(RowKey key) {
    if (openTransactions.isEmpty() || environment.isOneIn(2)) {
      openTransactions.add(new OpenTransaction());
    }
    List<Change> changes = environment.pickItem(openTransactions).changes;
    Optional<Change> previous =
        changes.stream().filter(change -> change.key().equals(key)).reduce((first, last) -> last);
    if (previous.isPresent() || isWritable(key)) {
      Change base = previous.orElseGet(() -> findWinner(key));
      changes.add(
          createChange(key, base, base != null && !base.isDelete() && environment.isOneIn(5)));
    }
  }

  /** Commits one change of a row that {@link #isWritable}. */
  Change commitRow(RowKey key, boolean isDelete) {
    Change change = createChange(key, findWinner(key), isDelete);
    commitChanges(List.of(change), 0);
    return change;
  }

  /** Commits or rolls back one transaction, and returns whether there was one. */
  boolean endTransaction() {
    if (openTransactions.isEmpty()) {
      return false;
    }
    OpenTransaction transaction = environment.pickItem(openTransactions);
    openTransactions.remove(transaction);
    if (!transaction.changes.isEmpty() && !environment.isOneIn(5)) {
      commitChanges(
          transaction.changes, environment.isOneIn(8) ? environment.pickItem(LARGE_ROW_COUNTS) : 0);
    }
    return true;
  }

  /** Makes the oldest invisible commit visible, and returns whether there was one. */
  boolean publishCommit() {
    if (invisibleTransactions.poll() == null) {
      return false;
    }
    database.publishCommit();
    return true;
  }

  private Change findWinner(RowKey key) {
    Row row = getDisk().rows.get(key);
    return row == null ? null : row.winner();
  }

  private Change createChange(RowKey key, Change base, boolean isDelete) {
    Random random = environment.random();
    // The edit times are random, as with clocks that disagree. They do not repeat after a rollback.
    EditHistory edits = environment.history().edits;
    Stamp stamp =
        new Stamp(
            new ChangeId(origin, ++lastCounter),
            base == null ? 1 : base.stamp().version() + 1,
            random.nextInt(4) + (edits.hasRollback() ? 4 : 0),
            0,
            0);
    Change change =
        new Change(key, key.tableId(), null, stamp, base == null ? ChangeId.NONE : base.id());
    if (!isDelete) {
      change = addValues(change, base, (byte) random.nextInt());
    }
    if (base != null) {
      edits.recordBase(change, base);
    }
    return change;
  }

  /** Most updates keep the second column. One in 16 claims that falsely. */
  private static Change addValues(Change change, Change base, byte value) {
    byte[] values = Samples.createImage(new byte[] {value}, new byte[] {value});
    boolean isUpdate = base != null && !base.isDelete();
    long mask = isUpdate && value % 4 != 0 ? 2 : 0;
    if (mask != 0 && (value & 15) != 1) {
      values = ColumnMask.fillColumns(values, base.values(), mask);
    }
    return change.withValues(change.schemaVersionId(), values).withUnchangedColumns(mask);
  }

  private void commitChanges(List<Change> changes, int extraRowCount) {
    CounterSet counters =
        Segment.collectCounters(changes)
            .union(CounterSet.ofRange(lastCounter + 1, lastCounter + extraRowCount));
    lastCounter += extraRowCount;
    long storedCounter = lastCounter;
    environment.history().recordCommit(changes, database.durable.lastTransaction);
    database.commitInvisibly(
        transactionId ->
            disk -> {
              for (Change change : changes) {
                disk.rows.merge(
                    change.key(), Row.create(change), (row, unused) -> row.withWinner(change));
                disk.visibleIds.add(change.id());
              }
              disk.outbox.add(new Transaction(transactionId, changes, counters));
              disk.lastTransaction = changes;
              disk.lastCounter = storedCounter;
            });
    invisibleTransactions.add(changes);
    if (!environment.isOneIn(3)) {
      publishCommit();
    }
  }
}
