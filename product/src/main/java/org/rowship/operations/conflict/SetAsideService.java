package org.rowship.operations.conflict;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rowship.coordination.migration.ViolatingRows;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.replication.apply.ApplyDryRun.Rejection;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.SetAsideJob;
import org.rowship.replication.apply.WriterCheck;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.SetAsideMarkers;

/** Moves the rows that block a channel, a snapshot or the next migration to the conflict log. */
public record SetAsideService(
    int officeId,
    Database database,
    Applier applier,
    Function<Predicate<ChannelStatus>, List<ApplyDryRun>> dryRuns) {
  public static final Endpoint<Request, Result> ENDPOINT =
      new Endpoint<>("conflict/set-aside", Request.class, Result.class);
  public static final Duration TIMEOUT = Duration.ofMinutes(30);

  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(40);

  private static final int MAX_LISTED_ROW_COUNT = 100;
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** With {@code dryRun}, the rows are only listed. */
  public record Request(int officeId, boolean dryRun) {}

  /** {@code rowKey} is JSON text. */
  public record Row(String tableName, String rowKey, String cause) {}

  /** {@code rows} are the first of {@code rowCount}. */
  public record Result(int rowCount, List<Row> rows) {}

  /** Serves requests, and passes on those for other offices, until the result is closed. */
  public AutoCloseable registerEndpoints(Rpc rpc, AdminServer admin) {
    rpc.register(ENDPOINT, (senderId, request) -> setRowsAside(request.dryRun()));
    return admin.register(
        ENDPOINT,
        request ->
            request.officeId() == officeId
                ? setRowsAside(request.dryRun())
                : rpc.call(request.officeId(), ENDPOINT, request, TIMEOUT, SILENCE_TIMEOUT));
  }

  /** Sets aside the edits from {@code sourceId} that violate a list of writers. */
  synchronized Result setWriterViolationsAside(int sourceId)
      throws SQLException, InterruptedException {
    List<ApplyDryRun> selected =
        dryRuns.apply(
            status ->
                status.officeId() == sourceId && WriterCheck.describesViolation(status.cause()));
    selected.forEach(ApplyDryRun::limitToWriters);
    return setRowsAside(List.of(), selected, false);
  }

  private List<Change> findMigrationRows() throws SQLException, InterruptedException {
    try (Connection connection = database.connect()) {
      return ViolatingRows.findRows(connection, officeId);
    }
  }

  private synchronized Result setRowsAside(boolean dryRun)
      throws SQLException, InterruptedException {
    return setRowsAside(findMigrationRows(), dryRuns.apply(status -> true), dryRun);
  }

  private Result setRowsAside(
      List<Change> storedRows, List<ApplyDryRun> applyDryRuns, boolean dryRun)
      throws SQLException, InterruptedException {
    List<Rejection> rejections = new ArrayList<>();
    for (Change row : storedRows) {
      rejections.add(new Rejection(row, "violates a constraint of the next migration"));
    }
    for (ApplyDryRun applyDryRun : applyDryRuns) {
      runJob(applyDryRun);
      rejections.addAll(applyDryRun.getRejections());
    }
    removeRejectedReplacements(rejections);
    if (!dryRun && !rejections.isEmpty()) {
      List<Change> rejected = new ArrayList<>(Lists.transform(rejections, Rejection::change));
      // Several channels can have a rejected change of one row. The replacement of the highest
      // outranks all, so no second one follows that other offices would apply as an ordinary edit.
      rejected
          .subList(storedRows.size(), rejected.size())
          .sort(Comparator.comparing(Change::stamp).reversed());
      // The markers precede the replacements, so the head office has them before the losers.
      try (Connection connection = database.connect()) {
        SetAsideMarkers.insertMarkers(connection, rejected);
      }
      runJob(new SetAsideJob(rejected));
    }
    List<Row> rows = new ArrayList<>();
    try (Connection connection = database.connect()) {
      for (Rejection rejection : Iterables.limit(rejections, MAX_LISTED_ROW_COUNT)) {
        rows.add(describeRow(connection, rejection));
      }
    }
    return new Result(rejections.size(), rows);
  }

  /**
   * Two offices that reject each other's version of a row would set them aside in turn without end.
   * Fails if {@code rejections} has only such rows.
   */
  private void removeRejectedReplacements(List<Rejection> rejections) throws SQLException {
    try (Connection connection = database.connect()) {
      Map<RowKey, Stamp> storedStamps = new HashMap<>();
      for (List<Change> group :
          Change.groupByTable(Lists.transform(rejections, Rejection::change))) {
        SchemaVersion schemaVersion =
            TableReader.readTable(connection, group.get(0).key().tableId()).schemaVersion();
        new RowStore(connection, schemaVersion)
            .readStamps(group, false)
            .forEach(stored -> storedStamps.put(stored.key(), stored.stamp()));
      }
      Predicate<Rejection> isReplacement =
          rejection -> {
            Stamp stored = storedStamps.get(rejection.change().key());
            return stored != null
                && SetAsideRule.isReplacementOf(rejection.change().stamp(), stored);
          };
      if (!rejections.isEmpty() && rejections.stream().allMatch(isReplacement)) {
        Row row = describeRow(connection, rejections.get(0));
        throw new IllegalArgumentException(
            "office %s rejects the row %s of %s, by which office %s has set its version aside: %s; one of them must accept the other's version, so correct or disable what rejects it at office %1$s"
                .formatted(
                    officeId,
                    row.rowKey(),
                    row.tableName(),
                    rejections.get(0).change().id().getOfficeId(),
                    row.cause()));
      }
      rejections.removeIf(isReplacement);
    }
  }

  private void runJob(ApplyJob job) throws SQLException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        applier.runExclusively(job).get();
        return;
      } catch (ExecutionException e) {
        // A migration that an earlier request has unblocked can commit during the job.
        boolean isTransient =
            SqlStates.isLockFailure(e.getCause()) || e.getCause() instanceof RetryException;
        if (!isTransient || attemptCount == MAX_ATTEMPT_COUNT) {
          throw new SQLException(Throwables.getRootCause(e).getMessage(), e);
        }
      }
    }
  }

  private static Row describeRow(Connection connection, Rejection rejection) throws SQLException {
    SchemaVersion schemaVersion =
        TableReader.readTable(connection, rejection.change().key().tableId()).schemaVersion();
    ChangeRelation relation =
        new ChangeRelation(List.of(rejection.change())).withKeyColumns(schemaVersion.keyColumns());
    String columns = schemaVersion.joinKeyColumns("u.k%2$s AS %1$s", ", ");
    return Sql.queryOne(
        connection,
        "SELECT to_jsonb(k.*) FROM (SELECT " + columns + " FROM " + relation.toSql() + ") k",
        row -> new Row(schemaVersion.tableName(), row.getString(1), rejection.cause()),
        relation.getParameters());
  }
}
