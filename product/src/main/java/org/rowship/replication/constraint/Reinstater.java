package org.rowship.replication.constraint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.constraint.CollisionRule;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.Evictor.Version;
import org.rowship.replication.constraint.ViolationStore.Entry;
import org.rowship.replication.constraint.ViolationStore.Scope;

/**
 * Returns one table's evicted rows once nothing blocks them, inside the caller's transaction. Rows
 * return in sets, which are split if they collide with each other or the table refuses one.
 */
final class Reinstater {
  private static final int MAX_COLLISION_COUNT = 2;

  private final Connection connection;
  private final TableConstraints table;
  private final Evictor evictor;
  private final ViolationStore violations;
  private boolean hasReinstated;
  private @Nullable SQLException lastRefusal;

  Reinstater(Connection connection, TableConstraints table, Evictor evictor) {
    this.connection = connection;
    this.table = table;
    this.evictor = evictor;
    violations = new ViolationStore(connection, table.schemaVersion(), ViolationStore.EVICTION);
  }

  /**
   * Reinstates the rows in {@code scope} that nothing blocks, and reports the certain evictions.
   * Returns the last error with which the table has refused a row, or null.
   */
  @Nullable SQLException settleEvictions(Scope scope, VersionVector applied) throws SQLException {
    do {
      hasReinstated = false;
      violations.forEachPage(scope, page -> reinstatePage(page, scope));
    } while (hasReinstated);
    violations.forEachPage(
        scope == Scope.NEW ? scope : Scope.UNREPORTED,
        page ->
            violations.markReported(
                page.stream()
                    .filter(entry -> entry.needsReport(applied))
                    .map(Entry::change)
                    .toList()));
    return lastRefusal;
  }

  private void reinstatePage(List<Entry> page, Scope scope) throws SQLException {
    Set<Version> current = evictor.readTombstoneIds(Lists.transform(page, Entry::change));
    List<Change> superseded = new ArrayList<>();
    List<Change> evicted = new ArrayList<>();
    for (Entry entry : page) {
      if (!current.contains(new Version(entry.change()))) {
        superseded.add(entry.change());
      } else if (!entry.isRefused() || scope == Scope.ALL_WITH_REFUSED) {
        evicted.add(entry.change());
      }
    }
    violations.markSuperseded(superseded);
    evicted.sort(CollisionRule.RANK.reversed());
    reinstateBisecting(evicted, 0);
  }

  /**
   * A single row collides if a writer has just taken its value, or if a trigger's write does. So it
   * is tried again, and then as an update.
   */
  private void reinstateBisecting(List<Change> rows, int collisionCount) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    Sql.execute(connection, "SAVEPOINT reinstatement");
    try {
      reinstateUnblocked(rows, collisionCount == MAX_COLLISION_COUNT);
      Sql.execute(connection, "RELEASE reinstatement");
    } catch (SQLException e) {
      if (isTransient(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO reinstatement; RELEASE reinstatement");
      if (rows.size() > 1) {
        for (List<Change> half : Lists.partition(rows, (rows.size() + 1) / 2)) {
          reinstateBisecting(half, 0);
        }
      } else if (TransactionChecks.isCollision(e) && collisionCount < MAX_COLLISION_COUNT) {
        reinstateBisecting(rows, collisionCount + 1);
      } else {
        lastRefusal = e;
        if (!evictor.getRejections().recordFailure(e)) {
          violations.markRefused(
              rows.get(0), String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
      }
    }
  }

  /** Any other failure refuses the row, because a trigger can fail with any SQLSTATE. */
  private static boolean isTransient(SQLException failure) {
    return SqlStates.hasState(failure, "null|(08|40|53|57|58)...|" + SqlStates.LOCK_NOT_AVAILABLE)
        && !SqlStates.isRaisedByApplication(failure);
  }

  private void reinstateUnblocked(List<Change> rows, boolean isUpdate) throws SQLException {
    List<Colliders> colliders = Colliders.findColliders(connection, table, table.indexes(), rows);
    Plan plan = new Plan();
    for (int index = 0; index < rows.size(); index++) {
      plan.blocked.put(rows.get(index), colliders.get(index));
    }
    boolean hasReturns = CollisionRule.reinstateRows(plan, rows);
    violations.updateColliders(plan.blocked);
    if (hasReturns) {
      evictor.evictRows(List.copyOf(plan.outranked.values()));
      evictor.reinstateRows(plan.admitted, isUpdate);
      if (rows.size() > 1
          && table.hasDeferrableIndex()
          && !evictor.findDuplicates(plan.admitted).isEmpty()) {
        throw new SQLException(
            "the evicted rows collide with each other", SqlStates.UNIQUE_VIOLATION);
      }
      hasReinstated = true;
    }
  }

  /** Collects the rule's writes. It assumes that no two of the evicted rows collide. */
  private static final class Plan implements CollisionRule.Rows<SQLException> {

    private final Map<Change, Colliders> blocked = new HashMap<>();
    private final Map<RowKey, Change> outranked = new HashMap<>();
    private final List<Change> admitted = new ArrayList<>();

    @Override
    public List<Change> findColliders(Change row) {
      return requireNonNull(blocked.get(row)).getRows().stream()
          .filter(collider -> !outranked.containsKey(collider.key()))
          .toList();
    }

    @Override
    public void evictRow(Change row) {
      outranked.put(row.key(), row);
    }

    @Override
    public void reinstateRow(Change row) {
      blocked.remove(row);
      admitted.add(row);
    }
  }
}
