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
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Pipeline;
import org.rowship.replication.constraint.TransactionChecks;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.store.Arrival;

/** One open apply transaction, and what its statements need to know. */
public final class ApplyTransaction {
  private final Connection connection;
  private final Catalog catalog;
  private final AppliedVersionVector applied;
  private final long localOrigin;
  private final Function<Change, Arrival> arrivals;
  private final boolean overlapsStream;
  private final TransactionChecks checks;
  private VersionVector.Builder written = new VersionVector.Builder();

  /** Beyond 64 subtransactions in one transaction, every snapshot on the server gets slower. */
  private int freeSavepointCount = 8;

  private Pipeline.Turn turn = () -> {};

  /**
   * @param overlapsStream whether a streamed transaction, whose keys the scheduler cannot see, may
   *     be running beside this one
   */
  ApplyTransaction(
      Connection connection,
      Catalog catalog,
      AppliedVersionVector applied,
      long localOrigin,
      Function<Change, Arrival> arrivals,
      boolean overlapsStream,
      TransactionChecks checks) {
    this.checks = checks;
    this.connection = connection;
    this.catalog = catalog;
    this.applied = applied;
    this.localOrigin = localOrigin;
    this.arrivals = arrivals;
    this.overlapsStream = overlapsStream;
  }

  /** Returns this transaction as a step of a {@link ChunkPipeline} sees it. */
  ApplyTransaction withTurn(Connection orderedConnection, Pipeline.Turn stepTurn) {
    ApplyTransaction step =
        new ApplyTransaction(
            orderedConnection, catalog, applied, localOrigin, arrivals, overlapsStream, checks);
    step.written = written;
    step.turn = stepTurn;
    step.freeSavepointCount = 0;
    return step;
  }

  public Connection getConnection() {
    return connection;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public TransactionChecks getChecks() {
    return checks;
  }

  Function<Change, Arrival> getArrivals() {
    return arrivals;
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

  /** Records changes that this transaction has merged, if later ones can have the same keys. */
  void addWritten(VersionVector addition) {
    turn.await();
    written.add(addition);
  }

  /** Returns which changes are in the tables. It is exact for the rows that are locked by now. */
  public Predicate<ChangeId> getKnownChanges() {
    turn.await();
    VersionVector committed = applied.getAfterCommits();
    return id ->
        id.origin() == localOrigin
            || committed.contains(id)
            || written.getCounters(id.origin()).contains(id.counter());
  }

  public Map<SchemaVersion, List<Change>> groupBySchemaVersion(Collection<Change> changes)
      throws SQLException {
    Map<SchemaVersion, List<Change>> groups =
        new TreeMap<>(Comparator.comparingInt(SchemaVersion::id));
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
}
