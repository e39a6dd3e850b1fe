package org.rowship.operations.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.core.change.Change;
import org.rowship.operations.conflict.ConflictResolver;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.WireType;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.store.RowPartitioner;

/**
 * Calls merge functions and saves their results, as the table's owner, on a connection of its own.
 */
final class MergeSession {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(10);

  /** A function can catch its cancellation. Its backend is terminated this much later. */
  private static final Duration TERMINATION_DELAY = Duration.ofSeconds(2);

  private static final int SPLIT_FACTOR = 16;
  private static final String SAVE =
      "SELECT * FROM rowship.merge_conflicts(?::regclass, ?::text[], '{}', ?, ?::text[], ?::text[]::jsonb[])";

  private static final long MAX_GROUP_RESULT_BYTES = 2L * RowPartitioner.MAX_GROUP_BYTES;

  /** The largest row, with its bytea values in hexadecimal. */
  private static final long MAX_RESULT_BYTES = 2L * Change.MAX_IMAGE_BYTES + (1 << 20);

  /** A function's results can have any size. The server omits those beyond a byte limit. */
  private static final String LIMITED_CALL =
      """
      SELECT id, winning_change, pg_catalog.cardinality(results), bytes, CASE WHEN pg_catalog.sum(bytes) OVER (ROWS UNBOUNDED PRECEDING) <= %s THEN results[1] END
      FROM (%s OFFSET 0) c (id, winning_change, results), pg_catalog.octet_length(results[1]) bytes
      """;

  /**
   * {@code json} is the function's first row in UTF-8, or null if there is none or it was omitted.
   */
  private record Result(
      long conflictId, String winningChange, int rowCount, long byteCount, byte @Nullable [] json) {
    boolean isOmitted() {
      return rowCount == 1 && json == null;
    }
  }

  private final Database database;
  private final TaskGroup tasks;
  private final ConnectionPool pool;
  private final Map<MergeFunction, MergeFunction.Call> callsByFunction = new HashMap<>();
  private @Nullable Connection connection;
  private @Nullable ApplicationSettings settings;
  private int backendPid;

  MergeSession(Database database, TaskGroup tasks, ConnectionPool pool) {
    this.database = database;
    this.tasks = tasks;
    this.pool = pool;
  }

  /**
   * Merges losers of distinct rows. The result has an empty text for each merged one and the cause
   * for each failed one. It omits those that must be tried again.
   */
  Map<Long, String> mergeLosers(
      MergeFunction function, List<Long> conflictIds, long destroyedSequenceNumber)
      throws SQLException {
    String refusal = function.refusal();
    if (refusal != null) {
      return new HashMap<>(Maps.toMap(conflictIds, id -> refusal));
    }
    settings = pool.call(ApplicationSettings::readDefaults);
    return mergeGroup(function, conflictIds, destroyedSequenceNumber, MAX_GROUP_RESULT_BYTES);
  }

  private Map<Long, String> mergeGroup(
      MergeFunction function, List<Long> conflictIds, long destroyedSequenceNumber, long maxBytes)
      throws SQLException {
    Connection current = getConnection();
    Map<Long, String> errorsById = new HashMap<>();
    Map<Long, Long> bytesByUnsavedId = new LinkedHashMap<>();
    try {
      List<Result> results =
          callFunction(current, function, conflictIds, destroyedSequenceNumber, maxBytes);
      results.stream()
          .filter(Result::isOmitted)
          .forEach(result -> bytesByUnsavedId.put(result.conflictId(), result.byteCount()));
      saveResults(
          current,
          function,
          results.stream().filter(result -> !result.isOmitted()).toList(),
          errorsById);
    } catch (SQLException e) {
      String cause = recoverFromFailure(current, e);
      errorsById.clear();
      bytesByUnsavedId.clear();
      if (conflictIds.size() > 1) {
        for (List<Long> subset :
            Lists.partition(conflictIds, 1 + conflictIds.size() / SPLIT_FACTOR)) {
          errorsById.putAll(mergeLosers(function, subset, destroyedSequenceNumber));
        }
      } else if (!SqlStates.isLockFailure(e)
          && !SqlStates.hasState(e, SqlStates.SERIALIZATION_FAILURE)) {
        errorsById.put(conflictIds.get(0), cause);
      }
    }
    RowPartitioner.forEachGroup(
        List.copyOf(bytesByUnsavedId.keySet()),
        id -> bytesByUnsavedId.getOrDefault(id, 0L),
        group -> {
          long byteCount = bytesByUnsavedId.getOrDefault(group.get(0), 0L);
          if (byteCount > MAX_RESULT_BYTES) {
            errorsById.put(
                group.get(0),
                "rowship_merge returned %s bytes, expected at most %s"
                    .formatted(byteCount, MAX_RESULT_BYTES));
          } else {
            errorsById.putAll(
                mergeGroup(
                    function,
                    group,
                    destroyedSequenceNumber,
                    Math.max(MAX_GROUP_RESULT_BYTES, byteCount)));
          }
        });
    return errorsById;
  }

  /**
   * Checks for missing bases, reads the winners and calls the function in one MVCC snapshot,
   * without row locks.
   */
  private List<Result> callFunction(
      Connection current,
      MergeFunction function,
      List<Long> conflictIds,
      long destroyedSequenceNumber,
      long maxBytes)
      throws SQLException {
    Sql.execute(current, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
    List<Long> completeIds =
        Sql.queryLongs(
            current,
            """
        SELECT conflict_id FROM rowship.conflict_entry e WHERE conflict_id = ANY (?) AND NOT EXISTS (
          SELECT FROM rowship.missing_base m WHERE (m.table_id, m.key) = (e.table_id, e.key) AND m.sequence_number > ?)
        """,
            Longs.toArray(conflictIds),
            destroyedSequenceNumber);
    MergeFunction.Call call = getCall(function);
    switchToOwner(current, function, CALL_TIMEOUT);
    List<Result> results =
        Sql.query(
            current,
            LIMITED_CALL.formatted(maxBytes, call.sql()),
            row ->
                new Result(
                    row.getLong(1),
                    row.getString(2),
                    row.getInt(3),
                    row.getLong(4),
                    row.getBytes(5)),
            (Object) Longs.toArray(completeIds));
    // A rollback also undoes any setting that the function has changed.
    current.rollback();
    return results;
  }

  private void saveResults(
      Connection current,
      MergeFunction function,
      List<Result> results,
      Map<Long, String> errorsById)
      throws SQLException {
    results.forEach(
        result ->
            errorsById.put(
                result.conflictId(),
                switch (result.rowCount()) {
                  case 0 -> "rowship_merge returned no row";
                  case 1 -> "";
                  default -> "rowship_merge returned more than one row";
                }));
    List<Result> merges = results.stream().filter(result -> result.rowCount() == 1).toList();
    BinaryArray rows = new BinaryArray(WireType.TEXT, merges.size());
    merges.forEach(result -> rows.addBytes(result.json()));
    switchToOwner(current, function, SAVE_TIMEOUT);
    Sql.forEachRow(
        current,
        SAVE,
        row -> {
          if (row.getString(2).equals(SqlStates.SERIALIZATION_FAILURE)) {
            errorsById.remove(row.getLong(1));
          } else {
            errorsById.put(row.getLong(1), row.getString(3));
          }
        },
        function.tableName(),
        getCall(function).assignedColumns().toArray(String[]::new),
        merges.stream().mapToLong(Result::conflictId).toArray(),
        merges.stream().map(Result::winningChange).toArray(String[]::new),
        rows);
    current.commit();
  }

  private MergeFunction.Call getCall(MergeFunction function) throws SQLException {
    MergeFunction.Call call = callsByFunction.get(function);
    if (call == null) {
      call = pool.call(function::createCall);
      callsByFunction.put(function, call);
    }
    return call;
  }

  private void switchToOwner(Connection current, MergeFunction function, Duration timeout)
      throws SQLException {
    current.setNetworkTimeout(Runnable::run, (int) timeout.plus(TERMINATION_DELAY).toMillis());
    Sql.execute(
        current,
        ConflictResolver.getOwnerSettings(
                function.owner(),
                Objects.requireNonNull(settings),
                ConflictResolver.BATCH_LOCK_TIMEOUT)
            + "; SET LOCAL statement_timeout = "
            + timeout.toMillis());
  }

  /**
   * Returns the cause of a failure that the application's SQL may have caused, and throws any
   * other.
   */
  private String recoverFromFailure(Connection current, SQLException failure) throws SQLException {
    if (failure.getCause() instanceof SocketTimeoutException) {
      disconnect();
      pool.run(other -> Sql.queryBoolean(other, "SELECT pg_terminate_backend(?)", backendPid));
      return "the merge ignored its statement timeout, so its backend was terminated";
    }
    ServerErrorMessage message =
        failure instanceof PSQLException server ? server.getServerErrorMessage() : null;
    if (message == null || current.isClosed() || SqlStates.hasState(failure, "(53|58).*")) {
      disconnect();
      throw failure;
    }
    current.rollback();
    return String.valueOf(message.getMessage());
  }

  private Connection getConnection() throws SQLException {
    if (connection == null) {
      connection = database.connect(tasks);
      connection.setAutoCommit(false);
      backendPid = connection.unwrap(PGConnection.class).getBackendPID();
    }
    return connection;
  }

  void disconnect() throws SQLException {
    callsByFunction.clear();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
