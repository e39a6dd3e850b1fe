package org.rowship.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.catalog.Catalog;
import org.rowship.core.constraint.FrontierWaits;
import org.rowship.core.knowledge.Frontier;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.log.AppliedKnowledge;

/** An office's constraints that span rows, and the lanes that have met a collision. Thread-safe. */
public final class Constraints {
  private final int officeId;
  private final AppliedKnowledge applied;
  private final Set<Integer> collidingLanes = ConcurrentHashMap.newKeySet();
  private final FrontierWaits waits = new FrontierWaits();
  private volatile Definitions definitions;

  record Definitions(Catalog catalog, Map<Integer, TableConstraints> tables, boolean isEmpty) {
    static Definitions read(Connection connection, Catalog catalog) throws SQLException {
      Map<Integer, TableConstraints> tables = ConstraintReader.readConstraints(connection, catalog);
      return new Definitions(
          catalog, tables, tables.values().stream().allMatch(TableConstraints::isEmpty));
    }
  }

  public Constraints(int officeId, AppliedKnowledge applied, Connection connection, Catalog catalog)
      throws SQLException {
    this.officeId = officeId;
    this.applied = applied;
    definitions = Definitions.read(connection, catalog);
  }

  /** Returns whether a segment with a change of this table needs a frontier. */
  public boolean isConstrained(int tableId) {
    TableConstraints table = definitions.tables().get(tableId);
    return table == null || !table.isEmpty();
  }

  /** Returns a frontier that covers each applied change that a committed transaction has seen. */
  public Frontier getFrontier() {
    return Frontier.of(applied.getAfterCommits(), officeId);
  }

  /**
   * Starts the checks of one apply transaction.
   *
   * @param knowledge what the transaction applies
   * @param frontier what the origins of those changes had applied
   */
  public TransactionChecks beginChecks(
      Connection connection, Catalog catalog, Knowledge knowledge, Frontier frontier)
      throws SQLException {
    return new TransactionChecks(
        this, connection, getDefinitions(connection, catalog), knowledge, frontier);
  }

  /** After a collision, the next batches of the same lanes are applied in order. */
  public void recordFailure(Knowledge knowledge, Exception failure) {
    if (failure instanceof SQLException sql && TransactionChecks.isCollision(sql)) {
      collidingLanes.addAll(getLanes(knowledge));
    }
  }

  static Set<Integer> getLanes(Knowledge knowledge) {
    return knowledge.countByOffice().keySet();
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

  void refreshDefinitions(Connection connection, Catalog catalog) throws SQLException {
    definitions = Definitions.read(connection, catalog);
  }

  boolean isEmpty() {
    return definitions.isEmpty();
  }

  Knowledge getApplied() {
    return applied.get();
  }

  /** Returns the lanes whose next batch is applied in order. */
  Set<Integer> getCollidingLanes() {
    return collidingLanes;
  }

  synchronized FrontierWaits.Decision decideWait(int lane, Frontier frontier) {
    return waits.decide(lane, frontier, applied.get(), System.nanoTime());
  }

  synchronized void recordCommit(Set<Integer> lanes) {
    lanes.forEach(waits::recordCommit);
  }
}
