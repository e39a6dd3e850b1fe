package org.rowship.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.rowship.core.token.ResumptionState;
import org.rowship.platform.database.MvccSnapshot;

/**
 * PostgreSQL's durability and visibility. A write is a function that is run on the visible disk
 * and, when it is flushed, on the durable one, so it must depend on nothing that changes meanwhile.
 */
final class FakeDatabase {
  final Disk visible;
  final Disk durable;

  /** By origin. The table is unlogged, so a crash empties it. */
  final Map<Long, ResumptionState> resumptionStates = new TreeMap<>();

  private final List<Consumer<Disk>> unflushedWrites = new ArrayList<>();
  private final TreeMap<Integer, Consumer<Disk>> invisibleWrites = new TreeMap<>();

  FakeDatabase(Disk disk) {
    visible = disk.copy();
    durable = disk.copy();
  }

  /** Makes {@code write} visible before it is durable. */
  void commitAsynchronously(Consumer<Disk> write) {
    write.accept(visible);
    unflushedWrites.add(write);
  }

  /**
   * Makes a write durable before it is visible. {@code createWrite} takes the returned transaction
   * ID.
   */
  int commitInvisibly(IntFunction<Consumer<Disk>> createWrite) {
    flushCommits();
    int transactionId = ++durable.lastTransactionId;
    Consumer<Disk> write = createWrite.apply(transactionId);
    write.accept(durable);
    invisibleWrites.put(transactionId, write);
    return transactionId;
  }

  /** Makes the oldest invisible commit visible. */
  void publishCommit() {
    invisibleWrites.pollFirstEntry().getValue().accept(visible);
  }

  MvccSnapshot readMvccSnapshot() {
    return new MvccSnapshot(durable.lastTransactionId + 1, Set.copyOf(invisibleWrites.keySet()));
  }

  void flushCommits() {
    unflushedWrites.forEach(write -> write.accept(durable));
    unflushedWrites.clear();
  }

  int getUnflushedCount() {
    return unflushedWrites.size();
  }

  /**
   * Returns the disk after a crash that the first {@code survivingCount} unflushed writes survive.
   */
  Disk recoverDisk(int survivingCount) {
    Disk disk = durable.copy();
    unflushedWrites.subList(0, survivingCount).forEach(write -> write.accept(disk));
    return disk;
  }
}
