package org.rowship.replication.constraint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.constraint.CollisionRule;
import org.rowship.core.constraint.DependencyVectorWaits.Decision;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.ConstraintRechecks;

/**
 * Keeps the constraints that span rows in one apply transaction, which runs in the replica role.
 */
public final class TransactionChecks {

  /** Beyond 64 subtransactions in one transaction, every snapshot on the server gets slower. */
  private static final int MAX_SAVEPOINT_COUNT = 32;

  private final Constraints constraints;
  private final Connection connection;
  private final Constraints.Definitions definitions;
  private final VersionVector versionVector;
  private final DependencyVector dependencyVector;
  private final Set<Integer> channels;
  private final Map<Long, TableConstraints> deferredChecks = new HashMap<>();
  private final Map<Integer, Evictor> evictors = new HashMap<>();

  /** The keys of the part that is being applied with evictions. */
  private Set<RowKey> evictingKeys = Set.of();

  private boolean expectsCollision;
  private boolean hasCollided;
  private boolean isDryRun;
  private boolean followsDependencies;
  private int savepointCount;

  /** Applies a part of a list of changes or rows. */
  @FunctionalInterface
  public interface Step<T> {
    void apply(List<T> items) throws SQLException;
  }

  TransactionChecks(
      Constraints constraints,
      Connection connection,
      Constraints.Definitions definitions,
      VersionVector versionVector,
      DependencyVector dependencyVector) {
    this.constraints = constraints;
    this.connection = connection;
    this.definitions = definitions;
    this.versionVector = versionVector;
    this.dependencyVector = dependencyVector;
    channels = definitions.isEmpty() ? Set.of() : Constraints.getChannels(versionVector);
    expectsCollision = !Collections.disjoint(channels, constraints.getCollidingChannels());
  }

  /** Returns whether a recent attempt of one of the transaction's channels met a collision. */
  public boolean expectsCollision() {
    return expectsCollision;
  }

  /** Makes a job that is not retried resolve its collisions in its first attempt. */
  public void expectCollision() {
    expectsCollision = true;
  }

  /**
   * Makes no collision wait, because the transaction follows or contains the changes of its
   * dependency vector, except those that depend on it in turn.
   */
  public void skipDependencyWaits() {
    expectCollision();
    followsDependencies = true;
  }

  /** Prepares for writes that are rolled back, in which no collision may count as a rejection. */
  public void beginDryRun() {
    expectCollision();
    isDryRun = true;
  }

  public boolean hasConstraints() {
    return !definitions.isEmpty();
  }

  /** Returns whether the order of one statement's rows decides if they collide. */
  public boolean dependsOnRowOrder(int tableId) {
    TableConstraints table = definitions.tables().get(tableId);
    return table != null && !table.indexes().isEmpty();
  }

  /** Returns whether each winner must pass {@link #evictCollisions} before it is written. */
  public boolean isEvicting() {
    return !evictingKeys.isEmpty();
  }

  /**
   * Applies {@code items} in order, in parts that are as large as collisions allow. A part that
   * collides with other rows causes evictions. One that collides with its own rows is split,
   * because the net effect of a swap collides although its single changes do not.
   */
  public <T> void applyBisecting(List<T> items, Function<T, RowKey> toKey, Step<T> step)
      throws SQLException {
    applyBisecting(items, toKey, step, null);
  }

  /**
   * Like {@link #applyBisecting(List, Function, Step)}.
   *
   * @param orderedStep if not null, writes each item by itself, which spares swaps the splitting
   */
  public <T> void applyBisecting(
      List<T> items, Function<T, RowKey> toKey, Step<T> step, @Nullable Step<T> orderedStep)
      throws SQLException {
    if (items.isEmpty()) {
      return;
    } else if (definitions.isEmpty()
        || (savepointCount == MAX_SAVEPOINT_COUNT && !expectsCollision && !hasCollided)) {
      step.apply(items);
      return;
    } else if (tryStep(items, step) == null) {
      return;
    }
    Set<RowKey> keys = items.stream().map(toKey).collect(Collectors.toSet());
    if (orderedStep != null && keys.size() < items.size() && tryStep(items, orderedStep) == null) {
      return;
    }
    evictingKeys = keys;
    SQLException collision;
    try {
      collision = tryStep(items, step);
    } finally {
      evictingKeys = Set.of();
    }
    if (collision != null && items.size() == 1) {
      throw collision;
    } else if (collision != null) {
      for (List<T> half : Lists.partition(items, (items.size() + 1) / 2)) {
        applyBisecting(half, toKey, step, orderedStep);
      }
    }
  }

  /** Applies {@code items} unless they collide, and returns whether it has. */
  public <T> boolean tryApply(List<T> items, Step<T> step) throws SQLException {
    return tryStep(items, step) == null;
  }

  /** Returns the collision for which the step was rolled back, or null. */
  private <T> @Nullable SQLException tryStep(List<T> items, Step<T> step) throws SQLException {
    Sql.execute(connection, "SAVEPOINT collision");
    try {
      step.apply(items);
    } catch (SQLException e) {
      if (!isCollision(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO collision; RELEASE collision");
      hasCollided = true;
      return e;
    }
    if (savepointCount < MAX_SAVEPOINT_COUNT) {
      savepointCount++;
      Sql.execute(connection, "RELEASE collision");
    } else {
      // A subtransaction that is rolled back does not count, so the step is repeated outside it.
      Sql.execute(connection, "ROLLBACK TO collision; RELEASE collision");
      step.apply(items);
    }
    return null;
  }

  /** Queues the checks for changes that are about to be written. */
  public void recordWrites(List<Change> changes) throws SQLException {
    if (definitions.isEmpty()) {
      return;
    }
    PendingChecks checks = new PendingChecks(connection);
    for (List<Change> group : Change.groupByTable(changes)) {
      TableConstraints table = definitions.tables().get(group.get(0).key().tableId());
      if (table == null || table.isEmpty()) {
        continue;
      }
      checks.addRemovedReferences(table, group, dependencyVector);
      List<Change> rows = group.stream().filter(change -> !change.isDelete()).toList();
      if (!rows.isEmpty() && table.hasDeferrableIndex()) {
        deferredChecks.put(checks.addRows(rows, dependencyVector), table);
        if (!isDryRun) {
          // PostgreSQL's checks must follow the evictions of finishChecks.
          Sql.execute(connection, "SET CONSTRAINTS ALL DEFERRED");
          ConstraintRechecks.enableForTransaction(connection);
        }
      } else if (!rows.isEmpty() && table.needsRowChecks()) {
        checks.addRows(rows, dependencyVector);
      }
    }
  }

  /**
   * Evicts the colliders of each winner, or else the winner itself and removes it from the list.
   *
   * @param hasRows whether each winner's base is in the table
   */
  public void evictCollisions(List<Change> winners, boolean hasRows) throws SQLException {
    Set<RowKey> evictedKeys = new HashSet<>();
    for (List<Change> group : Change.groupByTable(winners)) {
      TableConstraints table = getTable(group.get(0));
      List<Colliders> colliders =
          Colliders.findColliders(connection, table, table.getIndexes(false), group);
      List<Change> blocked = new ArrayList<>();
      Map<RowKey, Change> outranked = new HashMap<>();

      for (int index = 0; index < group.size(); index++) {
        Change winner = group.get(index);
        List<Change> rows = colliders.get(index).getRows();
        if (rows.stream().anyMatch(row -> evictingKeys.contains(row.key()))) {
          throw new SQLException(
              "the changes collide with each other's rows", SqlStates.UNIQUE_VIOLATION);
        } else if (CollisionRule.isBlocked(winner, rows)) {
          blocked.add(hasRows ? winner : winner.withBase(ChangeId.NONE));
        } else {
          rows.forEach(row -> outranked.put(row.key(), row));
        }
      }
      if (!blocked.isEmpty()) {
        awaitDependencyVector(table).storeEvicted(blocked);
        blocked.forEach(winner -> evictedKeys.add(winner.key()));
      }
      if (!outranked.isEmpty()) {
        awaitDependencyVector(table).evictRows(List.copyOf(outranked.values()));
      }
    }
    winners.removeIf(winner -> evictedKeys.contains(winner.key()));
  }

  /** Returns the newly evicted rows that nothing blocks, and throws if the table refuses one. */
  public void returnEvictedRows() throws SQLException {
    for (Evictor evictor : evictors.values()) {
      SQLException refusal = settleNewEvictions(evictor);
      if (refusal != null) {
        throw refusal;
      }
    }
  }

  private @Nullable SQLException settleNewEvictions(Evictor evictor) throws SQLException {
    return evictor.settleEvictions(
        ViolationStore.Scope.NEW, constraints.getApplied().union(versionVector));
  }

  /** Checks the deferrable constraints and reports the evictions. Call it before the commit. */
  public void finishChecks() throws SQLException {
    for (Map.Entry<Long, TableConstraints> check : deferredChecks.entrySet()) {
      TableConstraints table = check.getValue();
      List<Change> duplicates =
          new Evictor(connection, table, dependencyVector)
              .findDuplicates(
                  new PendingChecks(connection).readKeys(table.schemaVersion(), check.getKey()));
      if (!duplicates.isEmpty()) {
        awaitDependencyVector(table).evictDuplicates(duplicates);
      }
    }
    for (Evictor evictor : evictors.values()) {
      settleNewEvictions(evictor);
    }
    lockReinsertedTables();
  }

  /**
   * A writer that reaches a row that this transaction evicts and inserts again would find it
   * deleted. So the transaction locks out writers until its commit. If it does not get the lock,
   * the next attempt locks the table first.
   */
  private void lockReinsertedTables() throws SQLException {
    Set<Integer> tableIds = new TreeSet<>();
    for (Map.Entry<Integer, Evictor> evictor : evictors.entrySet()) {
      if (evictor.getValue().mayHaveReinserted()) {
        tableIds.add(evictor.getKey());
      }
    }
    if (!tableIds.isEmpty()) {
      // Writers need not wait for the deferred triggers.
      Sql.execute(connection, "SET CONSTRAINTS ALL IMMEDIATE");
      channels.forEach(channel -> constraints.getLockedTableIdsByChannel().put(channel, tableIds));
      lockTables(tableIds);
    }
  }

  /** Returns the tables whose locks the last attempt of the transaction's channels has needed. */
  public Set<Integer> getRepeatedLockTableIds() {
    Set<Integer> tableIds = new TreeSet<>();
    for (int channel : channels) {
      tableIds.addAll(constraints.getLockedTableIdsByChannel().getOrDefault(channel, Set.of()));
    }
    return tableIds;
  }

  /** Locks out the tables' writers until the transaction ends. */
  public void lockTables(Set<Integer> tableIds) throws SQLException {
    for (int tableId : tableIds) {
      TableConstraints table = definitions.tables().get(tableId);
      if (table != null) {
        table.lockOutWriters(connection);
      }
    }
  }

  public void recordCommit() {
    if (!channels.isEmpty()) {
      constraints.recordCommit(channels);
      constraints.getLockedTableIdsByChannel().keySet().removeAll(channels);
      if (expectsCollision && !hasCollided) {
        constraints.recordBatchWithoutCollision(channels);
      } else if (expectsCollision && channels.size() == 1) {
        constraints.recordCollision(channels);
      }
    }
  }

  /**
   * Returns the table's evictor, or throws if the collision may exist only because this channel has
   * overtaken another. The applier then retries each channel alone, in smaller batches.
   */
  private Evictor awaitDependencyVector(TableConstraints table) throws SQLException {
    Set<Integer> awaitedChannels =
        new HashSet<>(dependencyVector.getMissingCounts(constraints.getApplied()).keySet());
    Decision decision = Decision.EVICT;
    if (!awaitedChannels.isEmpty() && !followsDependencies) {
      decision =
          channels.size() == 1
              ? constraints.decideWait(channels.iterator().next(), dependencyVector)
              : Decision.WAIT;
    }
    if (decision == Decision.WAIT) {
      throw new DependencyWaitException(
          "a row of %s collides with another, and waits for earlier changes of the offices with IDs %s"
              .formatted(table.schemaVersion().tableName(), awaitedChannels));
    }
    return evictors.computeIfAbsent(
        table.schemaVersion().tableId(), id -> new Evictor(connection, table, dependencyVector));
  }

  private TableConstraints getTable(Change change) {
    return requireNonNull(definitions.tables().get(change.key().tableId()));
  }

  static boolean isCollision(SQLException failure) {
    return SqlStates.hasState(failure, "23505|23P01");
  }
}
