package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.change.KeyOrder;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.task.Pipeline;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.LateValues;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/** One open apply transaction, and what its statements need to know. */
public final class ApplyTransaction {
  private final Connection connection;
  private final Catalog catalog;
  private final Topology topology;
  private final TransactionChecks checks;
  private final ApplyJob job;
  private final KnownChanges knownChanges;
  private final LockPolicy lockPolicy;
  private final boolean overlapsStream;
  private final List<List<Change>> pendingSequences = new ArrayList<>();

  private Pipeline.Turn turn = () -> {};

  /** The rest of PostgreSQL's cache of 64 subtransactions is for the {@link TransactionChecks}. */
  private int freeSavepointCount = 8;

  /**
   * @param overlapsStream whether a streamed transaction, whose keys the scheduler cannot see, may
   *     be running beside this one
   */
  ApplyTransaction(
      Connection connection,
      Catalog catalog,
      Topology topology,
      TransactionChecks checks,
      ApplyJob job,
      KnownChanges knownChanges,
      LockPolicy lockPolicy,
      boolean overlapsStream) {
    this.connection = connection;
    this.catalog = catalog;
    this.topology = topology;
    this.checks = checks;
    this.job = job;
    this.knownChanges = knownChanges;
    this.lockPolicy = lockPolicy;
    this.overlapsStream = overlapsStream;
  }

  /** Returns a view that waits for {@code stepTurn} before it hands out any shared state. */
  ApplyTransaction withTurn(Pipeline.Turn stepTurn) {
    ApplyTransaction step =
        new ApplyTransaction(
            connection, catalog, topology, checks, job, knownChanges, lockPolicy, overlapsStream);

    step.turn = stepTurn;
    step.freeSavepointCount = 0;
    return step;
  }

  public Connection getConnection() {
    turn.await();
    return connection;
  }

  int getOfficeId() {
    return knownChanges.getOfficeId();
  }

  Topology getTopology() {
    return topology;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Keeps the values that {@link Catalog#upgradeChanges} discards from {@code changes}. */
  public void saveLateValues(List<Change> changes) throws SQLException {
    new LateValues(this::getConnection, catalog, changes).saveValues();
  }

  public TransactionChecks getChecks() {
    // Without constraints, the checks have no state and run no statement.
    if (checks.hasConstraints()) {
      turn.await();
    }
    return checks;
  }

  /** Returns which changes are in the tables. It is exact for the rows that are locked by now. */
  public Predicate<ChangeId> getKnownChanges() {
    awaitTurn();
    return knownChanges.toPredicate();
  }

  public Map<SchemaVersion, List<Change>> groupBySchemaVersion(Collection<Change> changes)
      throws SQLException {
    Comparator<SchemaVersion> order = Comparator.comparingInt(SchemaVersion::id);
    Map<SchemaVersion, List<Change>> groups =
        new TreeMap<>(lockPolicy.deadlockCount() % 2 == 1 ? order.reversed() : order);
    SchemaVersion schemaVersion = null;
    List<Change> group = new ArrayList<>();
    for (Change change : changes) {
      if (schemaVersion == null || schemaVersion.id() != change.schemaVersionId()) {
        schemaVersion = catalog.getSchemaVersion(change.key().tableId(), change.schemaVersionId());
        group = groups.computeIfAbsent(schemaVersion, key -> new ArrayList<>());
      }
      group.add(change);
    }

    return groups;
  }

  /** Returns changes of one table in the order in which their rows are locked. */
  List<Change> sortByKey(List<Change> changes) {
    return lockPolicy.reorderRows(KeyOrder.sortChanges(changes));
  }

  RowStore getRowStore(SchemaVersion schemaVersion) throws SQLException {
    return new RowStore(this::getConnection, catalog.getTable(schemaVersion.tableId()));
  }

  TombstoneStore getTombstoneStore(SchemaVersion schemaVersion) {
    return new TombstoneStore(getConnection(), schemaVersion);
  }

  /** See {@link KnownChanges#beginSequence}. It takes effect with this step's turn. */
  void beginSequence(List<Change> changes) {
    pendingSequences.add(changes);
  }

  /** See {@link KnownChanges#setPosition}. */
  void setSequencePosition(Change next) {
    awaitTurn();
    knownChanges.setPosition(next);
  }

  void awaitTurn() {
    turn.await();
    pendingSequences.forEach(knownChanges::beginSequence);
    pendingSequences.clear();
  }

  Function<Change, Arrival> getArrivals() {
    return job::getArrival;
  }

  boolean locksNewKeys() {
    return overlapsStream || lockPolicy.locksNewKeys() || job.locksNewKeys();
  }

  boolean isLookahead() {
    return job.isLookahead();
  }

  boolean hasCycle() {
    return job.hasCycle();
  }

  boolean overlapsStream() {
    return overlapsStream;
  }

  /** Returns whether the caller may create one savepoint that only saves time. */
  boolean tryReserveSavepoint() {
    if (freeSavepointCount == 0) {
      return false;
    }
    freeSavepointCount--;
    return true;
  }
}
