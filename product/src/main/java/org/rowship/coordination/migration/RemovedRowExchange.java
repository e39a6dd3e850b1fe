package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.DiscardedColumns;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionHistory;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.ChangeRelation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a neighbor's plain table, or one of the {@link FinalCopies}, into {@code
 * rowship.removed_row}, for {@link RemovedRows}.
 */
public final class RemovedRowExchange {
  private static final Logger LOG = LoggerFactory.getLogger(RemovedRowExchange.class);
  private static final Endpoint<Request, Page> ENDPOINT =
      new Endpoint<>("migration/removed-rows", Request.class, Page.class);

  /** A head office before format 5 fails it. */
  private static final Endpoint<CopyRequest, Page> COPY_ENDPOINT =
      new Endpoint<>("migration/final-copy", CopyRequest.class, Page.class);

  /** The first request makes the neighbor read the whole table. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final String PAGE =
      """
      SELECT key, row_values FROM (
        SELECT *, sum(length(key) + length(row_values)) OVER (ORDER BY n) - length(key) - length(row_values) AS preceding_bytes FROM (
          SELECT row_number() OVER (ORDER BY %1$s), %2$s, %3$s FROM %4$s t WHERE %5$s ORDER BY %1$s LIMIT 5000) t (n, key, row_values)) t
      WHERE preceding_bytes < %6$s ORDER BY n
      """;

  private final Replication replication;
  private final Rpc rpc;
  private final ConnectionPool pool;

  /** {@code lastKey} is null for the first page. */
  record Request(int tableId, int schemaVersionId, byte @Nullable [] lastKey) {}

  record CopyRequest(int schemaVersionId, long skippedRowCount) {}

  /** Returns the rows after the first {@code rowCount}, the last of which has {@code lastKey}. */
  @FunctionalInterface
  private interface PageSource {
    List<Row> fetchPage(long rowCount, byte @Nullable [] lastKey)
        throws RpcException, InterruptedException;
  }

  record Row(byte[] key, byte[] values) {}

  record Page(List<Row> rows) {}

  public RemovedRowExchange(Replication replication, Rpc rpc, ConnectionPool pool) {
    this.replication = replication;
    this.rpc = rpc;
    this.pool = pool;
    rpc.register(
        ENDPOINT, (senderId, request) -> pool.call(connection -> readPage(connection, request)));
    rpc.register(
        COPY_ENDPOINT,
        (senderId, request) ->
            new Page(
                pool.call(
                    connection ->
                        FinalCopies.readPage(
                            connection, request.schemaVersionId(), request.skippedRowCount()))));
  }

  /**
   * Asks each connected neighbor, and then the head office, until one has supplied the rows that
   * {@code migration} expects.
   */
  void fetchRows(Migration migration, Table table) throws SQLException, InterruptedException {
    int schemaVersionId = table.schemaVersion().id();
    for (int neighborId : replication.getConnectedIds()) {
      if (tryFetchRows(
          migration,
          table,
          (rowCount, lastKey) ->
              callOffice(
                  neighborId, ENDPOINT, new Request(table.id(), schemaVersionId, lastKey)))) {
        return;
      }
    }
    int headId = replication.getTopology().getHead().id();
    if (headId != replication.getOfficeId()) {
      tryFetchRows(
          migration,
          table,
          (rowCount, lastKey) ->
              callOffice(headId, COPY_ENDPOINT, new CopyRequest(schemaVersionId, rowCount)));
    }
  }

  private boolean tryFetchRows(Migration migration, Table table, PageSource source)
      throws SQLException, InterruptedException {
    pool.run(
        connection ->
            Sql.update(
                connection, "DELETE FROM rowship.removed_row WHERE table_id = ?", table.id()));
    try {
      long rowCount = 0;
      for (List<Row> rows = source.fetchPage(0, null);
          !rows.isEmpty();
          rows = source.fetchPage(rowCount, rows.get(rows.size() - 1).key())) {
        storeRows(table, rows);
        rowCount += rows.size();
      }
      return pool.call(
          connection -> RemovedRows.areRowsReceived(connection, migration, table.id()));
    } catch (RpcException e) {
      LOG.warn("cannot copy the removed table {}: {}", table.name(), e.getMessage());
      return false;
    }
  }

  private <Q> List<Row> callOffice(int officeId, Endpoint<Q, Page> endpoint, Q request)
      throws RpcException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return rpc.call(officeId, endpoint, request, CALL_TIMEOUT).rows();
      } catch (RpcException e) {
        if (!e.isTimeout() || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void storeRows(Table table, List<Row> rows) throws SQLException {
    pool.run(
        connection ->
            Sql.update(
                connection,
                "INSERT INTO rowship.removed_row (table_id, key, row_values) SELECT ?, unnest(?::bytea[]), unnest(?::bytea[])",
                table.id(),
                rows.stream().map(Row::key).toArray(byte[][]::new),
                rows.stream().map(Row::values).toArray(byte[][]::new)));
  }

  /** A table that has changed since its removal is local data, so it is not sent. */
  private static Page readPage(Connection connection, Request request) throws SQLException {
    DiscardedColumns removed =
        SchemaVersionHistory.findDiscardedColumns(connection, request.schemaVersionId());
    if (removed == null || removed.droppedNames() != null) {
      throw new IllegalArgumentException("this office has not removed that table");
    }
    SchemaVersion table =
        new SchemaVersion(
            request.schemaVersionId(),
            request.tableId(),
            removed.tableName(),
            removed.keyColumns(),
            removed.valueColumns());
    String keyColumns = table.joinKeyColumns("t.%s", ", ");
    String condition = "true";
    Object[] parameters = {};
    if (request.lastKey() != null) {
      RowKey lastKey = new RowKey(table.tableId(), request.lastKey());
      ChangeRelation keys =
          ChangeRelation.ofKeys(table, List.of(Change.ofKey(lastKey, table.id())));
      condition =
          "(%s) > (SELECT %s FROM %s)"
              .formatted(keyColumns, ChangeRelation.selectTypedKey(table), keys.toSql());
      parameters = keys.getParameters();
    } else if (!RemovedRows.computeDigest(connection, table)
        .equals(
            MigrationStore.readMigration(connection, removed.migrationVersion())
                .findRemovedDigest(table.tableId()))) {
      throw new IllegalStateException(table.tableName() + " has changed since its removal");
    }
    return new Page(
        Sql.query(
            connection,
            PAGE.formatted(
                keyColumns,
                table.getKeyImage("t"),
                table.getValuesImage("t"),
                table.tableName(),
                condition,
                BlockCodec.TARGET_BYTES),
            row -> new Row(row.getBytes(1), row.getBytes(2)),
            parameters));
  }
}
