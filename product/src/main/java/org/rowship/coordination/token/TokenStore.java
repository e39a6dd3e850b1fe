package org.rowship.coordination.token;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Token;
import org.rowship.core.token.Transfer;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.InternalWrite;
import org.rowship.storage.catalog.Table;

/**
 * Reads and transfers tokens on one connection. A table that is locked, or that a migration has
 * changed, yields no result and delays no other table.
 */
final class TokenStore implements AutoCloseable {
  private final TokenContext context;
  private final Committer committer;
  private final Connection connection;
  private final FailedTransfers failures;
  private long errorCount;

  @FunctionalInterface
  private interface TableWork {
    List<Transfer> run(TokenTable table) throws SQLException;
  }

  /** Commits written transfers, unless they are withdrawn. */
  @FunctionalInterface
  interface Committer {
    boolean tryCommit(Connection connection, List<Transfer> transfers) throws SQLException;
  }

  TokenStore(TokenContext context, FailedTransfers failures) throws SQLException {
    this(
        context,
        failures,
        (connection, transfers) -> {
          connection.commit();
          return true;
        });
  }

  TokenStore(TokenContext context, FailedTransfers failures, Committer committer)
      throws SQLException {
    this.failures = failures;
    this.context = context;
    this.committer = committer;
    connection = context.openConnection();
    Sql.execute(
        connection,
        "SET session_replication_role = replica; SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off");
    InternalWrite.STAMP.markSession(connection);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  Connection getConnection() {
    return connection;
  }

  /** Returns the number of tolerated errors, without lock failures. */
  long getErrorCount() {
    return errorCount;
  }

  void setLockTimeout(Duration timeout) throws SQLException {
    Sql.execute(connection, "SET lock_timeout = " + timeout.toMillis());
  }

  Map<RowKey, Token> readTokens(Collection<RowKey> keys, EditRestorer restorer)
      throws SQLException {
    Map<RowKey, Token> tokens = new HashMap<>();
    Catalog catalog = context.getCatalog();
    Map<Integer, List<RowKey>> keysByTable =
        Multimaps.asMap(
            Multimaps.index(
                Iterables.filter(keys, key -> !catalog.isExpired(key)), RowKey::tableId));
    for (Table table : catalog.getTables()) {
      List<RowKey> tableKeys = keysByTable.get(table.id());
      if (tableKeys != null && TableTokens.hasTokens(table)) {
        try {
          Map<RowKey, Token> read =
              new TokenTable(connection, table.schemaVersion()).readTokens(tableKeys);
          Set<RowKey> arrivedKeys =
              Maps.filterValues(
                      read, token -> token.isUsable() && token.authorId() != token.holderId())
                  .keySet();
          if (!arrivedKeys.isEmpty()) {
            // Such a token is neither granted nor passed on before its row is restored.
            restorer.restoreEdits(connection, table, arrivedKeys).forEach(read::remove);
          }
          FencedReleases.findKeys(
                  connection,
                  table.schemaVersion(),
                  read,
                  context.replication().getPromotions().getFormerHeadIds())
              .forEach(read::remove);
          tokens.putAll(read);
        } catch (SQLException e) {
          tolerateFailure(table, e);
        }
      }
    }
    return tokens;
  }

  /** Returns the transfers that were committed. */
  List<Transfer> transferTokens(Collection<Transfer> transfers, boolean waitsForRowLocks)
      throws SQLException {
    List<Transfer> committed = new ArrayList<>();
    Catalog catalog = context.getCatalog();
    for (Table table : catalog.getTables()) {
      List<Transfer> live = new ArrayList<>();
      List<Transfer> absent = new ArrayList<>();
      for (Transfer transfer : transfers) {
        if (transfer.key().tableId() == table.id()
            && !catalog.isExpired(transfer.key())
            && failures.isDue(transfer, transfers.size())) {
          (transfer.token().isLive() ? live : absent).add(transfer);
        }
      }
      if (!live.isEmpty()) {
        committed.addAll(
            commitWork(catalog, table, live, rows -> rows.transferRows(live, waitsForRowLocks)));
      }
      if (!absent.isEmpty()) {
        committed.addAll(
            commitWork(
                catalog, table, absent, rows -> rows.transferTombstones(absent, waitsForRowLocks)));
      }
    }
    return committed;
  }

  /**
   * The table's lock keeps its columns fixed, so a current catalog has described the written rows.
   */
  private List<Transfer> commitWork(
      Catalog catalog, Table table, List<Transfer> batch, TableWork work) throws SQLException {
    connection.setAutoCommit(false);
    try {
      context.catalogs().getApplicationSettings().applyToTransaction(connection);
      List<Transfer> result = work.run(new TokenTable(connection, table.schemaVersion()));
      failures.clearFailures(batch);
      if (CatalogReader.readVersion(connection) == catalog.getVersion()
          && committer.tryCommit(connection, result)) {
        return result;
      }
      connection.rollback();
    } catch (SQLException e) {
      connection.rollback();
      tolerateFailure(table, e);
      if (SqlStates.isLockFailure(e)) {
        failures.clearFailures(batch);
      } else {
        failures.recordFailure(batch);
      }
    } finally {
      connection.setAutoCommit(true);
    }
    return List.of();
  }

  private void tolerateFailure(Table table, SQLException failure) throws SQLException {
    if (connection.isClosed()) {
      throw failure;
    }
    if (!SqlStates.isLockFailure(failure)) {
      errorCount++;
      context.applier().recordWriteFailure(failure);
      failures.logError(table.name(), failure);
    }
  }
}
