package org.rowship.simulation;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

final class FakeStorageTest extends StorageContract {
  private static final long ORIGIN = (long) OFFICE_ID << ChangeId.INCARNATION_BITS;

  private FakeDatabase database;

  @BeforeEach
  void openEmptyDisk() {
    openDisk(new Disk());
  }

  private void openDisk(Disk disk) {
    database = new FakeDatabase(disk);
    FakeLogStorage storage = new FakeLogStorage(database);
    segments = storage;
    appender = storage;
    snapshots = storage;
    Membership membership = new Membership(1, new Random(0));
    resumption = new FakeResumptionStore(database, ORIGIN, membership);
    history = new FakeHistoryStore(database, membership, null);
  }

  @Override
  VersionVector readApplied() {
    return database.visible.applied;
  }

  @Override
  void crashDatabase() {
    openDisk(database.recoverDisk(database.getUnflushedCount() / 2));
  }

  @Override
  int commitInvisibly() {
    return database.commitInvisibly(
        id -> disk -> disk.outbox.add(new Transaction(id, List.of(), CounterSet.EMPTY)));
  }

  @Override
  void publishCommit() {
    database.publishCommit();
  }

  @Override
  boolean isDecoded(int transactionId) {
    return hasTransaction(database.durable, transactionId);
  }

  @Override
  boolean isRowVisible(int transactionId) {
    return hasTransaction(database.visible, transactionId);
  }

  private static boolean hasTransaction(Disk disk, int transactionId) {
    return disk.outbox.stream().anyMatch(transaction -> transaction.id() == transactionId);
  }
}
