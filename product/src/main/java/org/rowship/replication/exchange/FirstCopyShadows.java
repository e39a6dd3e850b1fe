package org.rowship.replication.exchange;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;

/**
 * Lets an in-place first copy index its large, unobserved tables after their load. Its one
 * transaction creates, fills and exchanges their shadows, so no other MVCC snapshot sees a row
 * early.
 */
public final class FirstCopyShadows {
  /** A table gets a shadow for the rows beyond this count. */
  private static final int MIN_ROW_COUNT = 30_000;

  private static final int MAX_LOCK_ATTEMPT_COUNT = 20;

  private final Multiset<Integer> rowCountsByTable = HashMultiset.create();
  private final Map<Integer, Optional<ShadowRelation>> shadowsByTable = new HashMap<>();

  /**
   * Returns the shadow for {@code rowCount} further rows, or null if they must be written to {@code
   * table}.
   */
  public @Nullable SchemaVersion findShadow(Connection connection, Table table, int rowCount)
      throws SQLException {
    if (!shadowsByTable.containsKey(table.id())
        && rowCountsByTable.add(table.id(), rowCount) >= MIN_ROW_COUNT) {
      shadowsByTable.put(table.id(), tryCreateShadow(connection, table.name()));
    }
    return shadowsByTable
        .getOrDefault(table.id(), Optional.empty())
        .map(shadow -> table.schemaVersion().toShadow(shadow.getRoot().shadowName()))
        .orElse(null);
  }

  /**
   * Adds the tables' own rows to the shadows, indexes and exchanges them. A collision is a failure.
   */
  public void exchangeTables(Connection connection) throws SQLException, InterruptedException {
    List<ShadowRelation> shadows =
        shadowsByTable.values().stream().flatMap(Optional::stream).toList();
    if (shadows.isEmpty()) {
      return;
    }
    for (ShadowRelation shadow : shadows) {
      for (ShadowRelation.Member leaf : shadow.getLeaves()) {
        Sql.execute(connection, leaf.getCopyStatement());
      }
      shadow.enableParallelBuilds(connection);
      for (ShadowRelation.Index index : shadow.indexes()) {
        if (!index.isPartitioned()) {
          Sql.execute(connection, index.getDdl());
        }
      }
    }
    lockTables(connection, shadows.stream().map(shadow -> shadow.getRoot().liveName()).toList());
    ExchangeConditions.checkServer(connection);
    for (ShadowRelation shadow : shadows) {
      ExchangeConditions.checkTables(connection, shadow.getLiveNames());
      shadow.exchangeFiles(connection);
    }
  }

  private static Optional<ShadowRelation> tryCreateShadow(Connection connection, String tableName)
      throws SQLException {
    try {
      ExchangeConditions.checkServer(connection);
      ExchangeConditions.checkTables(
          connection, ShadowRelation.read(connection, tableName).getLiveNames());
      return Optional.of(ShadowRelation.create(connection, tableName));
    } catch (ExchangeRefusedException e) {
      return Optional.empty();
    }
  }

  /**
   * Only roles that bypass row security can hold a lock. Each attempt ends before their deadlock
   * check.
   */
  private static void lockTables(Connection connection, List<String> names)
      throws SQLException, InterruptedException {
    Sql.execute(connection, "SAVEPOINT unlocked");
    for (int attemptCount = 1;
        !ExchangeLock.tryLock(
            connection,
            "SET LOCAL lock_timeout = 0; SET LOCAL statement_timeout = 600; LOCK TABLE %s; SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 600"
                .formatted(String.join(", ", names)));
        attemptCount++) {
      if (attemptCount == MAX_LOCK_ATTEMPT_COUNT) {
        throw SqlStates.createLockTimeout("another transaction holds a lock on one of " + names);
      }
      Thread.sleep(200);
    }
    Sql.execute(connection, "RELEASE unlocked");
  }
}
