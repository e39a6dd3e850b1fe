package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.rowship.core.constraint.DependencyVectorWaits;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.log.AppliedVersionVector;

/**
 * An office's constraints that span rows, and the channels that have met a collision. Thread-safe.
 */
public final class Constraints {
  /** An unexpected collision rolls back about this many running batches of its channel. */
  private static final int ORDERED_BATCH_COUNT = 8;

  private final int officeId;
  private final AppliedVersionVector applied;
  private final Map<Integer, Integer> orderedBatchCountsByChannel = new ConcurrentHashMap<>();
  private final Map<Integer, Set<Integer>> lockedTableIdsByChannel = new ConcurrentHashMap<>();
  private final DependencyVectorWaits waits = new DependencyVectorWaits();
  private final CheckRelaxer relaxer = new CheckRelaxer();
  private volatile Definitions definitions;

  /** When they change, the monitor examines all evictions again. */
  record Definitions(Catalog catalog, Map<Integer, TableConstraints> tables, boolean isEmpty) {
    static Definitions read(Connection connection, Catalog catalog) throws SQLException {
      Map<Integer, TableConstraints> tables =
          ApplicationSettings.callWithFixedSettings(
              connection, fixed -> ConstraintReader.readConstraints(fixed, catalog));
      return new Definitions(
          catalog, tables, tables.values().stream().allMatch(TableConstraints::isEmpty));
    }
  }

  public Constraints(
      int officeId, AppliedVersionVector applied, Connection connection, Catalog catalog)
      throws SQLException {
    this.officeId = officeId;
    this.applied = applied;
    definitions = Definitions.read(connection, catalog);
  }

  /** Returns whether a segment with a change of this table needs a dependency vector. */
  public boolean isConstrained(int tableId) {
    TableConstraints table = definitions.tables().get(tableId);
    return table == null || !table.isEmpty();
  }

  /**
   * Returns a dependency vector that covers each applied change that a committed transaction has
   * seen.
   */
  public DependencyVector getDependencyVector() {
    return DependencyVector.of(applied.getAfterCommits(), officeId);
  }

  /**
   * Starts the checks of one apply transaction.
   *
   * @param versionVector what the transaction applies
   * @param dependencyVector what the origins of those changes had applied
   */
  public TransactionChecks beginChecks(
      Connection connection,
      Catalog catalog,
      VersionVector versionVector,
      DependencyVector dependencyVector)
      throws SQLException {
    if (!dependencyVector.isEmpty()) {
      AwaitedDependencies.addMissing(
          connection, dependencyVector, applied.get().union(versionVector));
    }
    return new TransactionChecks(
        this, connection, getDefinitions(connection, catalog), versionVector, dependencyVector);
  }

  public CheckRelaxer getRelaxer() {
    return relaxer;
  }

  /** After a collision, the next batches of the same channels are applied in order. */
  public void recordFailure(VersionVector versionVector, Exception failure) {
    relaxer.recordFailure(failure);
    if (failure instanceof SQLException sql && TransactionChecks.isCollision(sql)) {
      recordCollision(getChannels(versionVector));
    }
  }

  void recordCollision(Set<Integer> channels) {
    channels.forEach(channel -> orderedBatchCountsByChannel.put(channel, ORDERED_BATCH_COUNT));
  }

  void recordBatchWithoutCollision(Set<Integer> channels) {
    for (int channel : channels) {
      orderedBatchCountsByChannel.computeIfPresent(
          channel, (key, batchCount) -> batchCount > 1 ? batchCount - 1 : null);
    }
  }

  static Set<Integer> getChannels(VersionVector versionVector) {
    return versionVector.countByOffice().keySet();
  }

  int getOfficeId() {
    return officeId;
  }

  @SuppressWarnings("ReferenceEquality") // The catalog is replaced whenever it changes.
  Definitions getDefinitions(Connection connection, Catalog catalog) throws SQLException {
    Definitions current = definitions;
    if (current.catalog() != catalog) {
      current = Definitions.read(connection, catalog);
      definitions = current;
    }
    return current;
  }

  Definitions getDefinitions() {
    return definitions;
  }

  void refreshDefinitions(Connection connection, Catalog catalog) throws SQLException {
    definitions = Definitions.read(connection, catalog);
  }

  boolean isEmpty() {
    return definitions.isEmpty();
  }

  VersionVector getApplied() {
    return applied.get();
  }

  /** Returns the channels whose next batch is applied in order. */
  Set<Integer> getCollidingChannels() {
    return orderedBatchCountsByChannel.keySet();
  }

  /** Returns the tables that each channel's next batch locks before it writes. */
  Map<Integer, Set<Integer>> getLockedTableIdsByChannel() {
    return lockedTableIdsByChannel;
  }

  /** See {@link DependencyVectorWaits#setBlockingChannels}. */
  public synchronized void setBlockingChannels(IntUnaryOperator operator) {
    waits.setBlockingChannels(operator);
  }

  /** See {@link DependencyVectorWaits#setBlockingChannels}. */
  public synchronized int getBlockingChannel(int channel) {
    return waits.getBlockingChannel(channel);
  }

  synchronized DependencyVectorWaits.Decision decideWait(
      int channel, DependencyVector dependencyVector) {
    return waits.decideWait(channel, dependencyVector, applied.get(), System.nanoTime());
  }

  synchronized void recordCommit(Set<Integer> channels) {
    channels.forEach(waits::recordCommit);
  }
}
