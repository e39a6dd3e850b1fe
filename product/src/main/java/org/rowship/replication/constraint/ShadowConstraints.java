package org.rowship.replication.constraint;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.rowship.core.change.Change;
import org.rowship.core.constraint.CollisionRule;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.RowStore;

/** Keeps the constraints that span rows for shadow tables, which no apply transaction writes. */
public final class ShadowConstraints {
  private final Map<Integer, TableConstraints> tables;

  public ShadowConstraints(Connection connection, Catalog catalog) throws SQLException {
    tables = ConstraintReader.readConstraints(connection, catalog);
  }

  public static boolean isCollision(SQLException failure) {
    return TransactionChecks.isCollision(failure);
  }

  /**
   * Returns, for each constraint, a query for the {@code tableoid} and {@code ctid} of the rows
   * that violate it.
   */
  public List<String> getColliderQueries(SchemaVersion shadow) {
    return getColliderQueries(getTable(shadow), shadow.tableName());
  }

  /** Like {@link #getColliderQueries(SchemaVersion)}, for the rows of {@code relationName}. */
  static List<String> getColliderQueries(TableConstraints table, String relationName) {
    List<String> queries = new ArrayList<>();
    for (TableConstraints.Index index : table.indexes()) {
      List<String> values = new ArrayList<>();
      List<String> names = new ArrayList<>();
      List<String> comparisons = new ArrayList<>();
      for (TableConstraints.Term term : index.terms()) {
        String name = "e" + values.size();
        values.add(term.expression() + " AS " + name);
        names.add(name);
        comparisons.add("a.%1$s %2$s b.%1$s".formatted(name, term.operator()));
      }
      String rows =
          "(SELECT tableoid, ctid, %s FROM %s t WHERE %s)"
              .formatted(String.join(", ", values), relationName, index.predicate());
      // A join that matches nulls can be neither hashed nor merged.
      queries.add(
          index.matchesNulls()
              ? "SELECT tableoid, ctid FROM (SELECT *, count(*) OVER (PARTITION BY %s) AS row_count FROM %s a) a WHERE row_count > 1"
                  .formatted(String.join(", ", names), rows)
              : "SELECT tableoid, ctid FROM %1$s a WHERE EXISTS (SELECT FROM %1$s b WHERE %2$s AND (a.tableoid, a.ctid) <> (b.tableoid, b.ctid))"
                  .formatted(rows, String.join(" AND ", comparisons)));
    }
    return queries;
  }

  /**
   * Inserts rows whose keys are free, inside the caller's transaction, and evicts by the {@link
   * CollisionRule}.
   */
  public void insertRows(
      Connection connection,
      SchemaVersion shadow,
      List<Change> rows,
      Function<Change, Arrival> arrivals)
      throws SQLException {
    if (rows.isEmpty()) {
      return;
    } else if (getTable(shadow).indexes().isEmpty()) {
      new RowStore(connection, shadow).appendRows(rows, arrivals);
      return;
    }
    try {
      Sql.execute(connection, "SAVEPOINT collision");
      new RowStore(connection, shadow).appendRows(rows, arrivals);
    } catch (SQLException e) {
      if (!isCollision(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO collision");
      Evictor evictor = new Evictor(connection, getTable(shadow), DependencyVector.EMPTY);
      for (Change row : rows) {
        if (CollisionRule.tryAdmit(evictor, row)) {
          new RowStore(connection, shadow).appendRows(List.of(row), arrivals);
        } else {
          evictor.storeEvicted(List.of(row));
        }
      }
    }
    Sql.execute(connection, "RELEASE collision");
  }

  /**
   * Reinstates the rows whose colliders were only outdated. Takes an auto-commit connection, and
   * returns false if it gave way to a writer.
   */
  public boolean trySettleEvictions(Connection connection, List<SchemaVersion> shadows)
      throws SQLException {
    try {
      Sql.execute(connection, "BEGIN; SET LOCAL lock_timeout = 25; SET LOCAL enable_seqscan = off");
      for (SchemaVersion shadow : shadows) {
        new Evictor(connection, getTable(shadow), DependencyVector.EMPTY)
            .settleEvictions(ViolationStore.Scope.ALL, VersionVector.EMPTY);
      }
      Sql.execute(connection, "COMMIT");
      return true;
    } catch (SQLException e) {
      if (!isLostRace(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK");
      return false;
    }
  }

  /** Returns whether a concurrent writer of the shadow can have caused {@code failure}. */
  public static boolean isLostRace(SQLException failure) {
    return SqlStates.isLockFailure(failure)
        || isCollision(failure)
        || SqlStates.hasState(failure, SqlStates.SERIALIZATION_FAILURE);
  }

  /**
   * Queues a check of all rows for each present foreign key from or to an exchanged table, and for
   * its relaxed checks.
   */
  public static void queueOrphanChecks(Connection connection, IntPredicate isExchanged)
      throws SQLException {
    for (TableConstraints.ForeignKey key :
        ApplicationSettings.callWithFixedSettings(
            connection, fixed -> ConstraintReader.readForeignKeys(fixed, isExchanged))) {
      new PendingChecks(connection).addWholeTable(key.childTableId(), key.name());
    }
    for (RelaxedChecks.Check check : RelaxedChecks.readChecks(connection)) {
      if (isExchanged.test(check.tableId())) {
        new PendingChecks(connection)
            .addWholeTable(check.tableId(), TableConstraints.RelaxedCheck.formatName(check));
      }
    }
  }

  private TableConstraints getTable(SchemaVersion shadow) {
    TableConstraints live = requireNonNull(tables.get(shadow.tableId()));
    return new TableConstraints(
        shadow,
        live.indexes(),
        List.of(),
        List.of(),
        List.of(),
        live.collations(),
        live.generatedColumns());
  }
}
