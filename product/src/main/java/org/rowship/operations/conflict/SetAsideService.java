package org.rowship.operations.conflict;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.coordination.migration.ViolatingRows;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.SetAsideRule;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.replication.apply.ApplyDryRun.Rejection;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.SetAsideJob;
import org.rowship.replication.apply.WriterCheck;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TableReader;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.SetAsideMarkers;

/** Moves the rows that block a channel, a snapshot or the next migration to the conflict log. */
public record SetAsideService(
    Replication replication,
    Rpc rpc,
    Database database,
    Applier applier,
    Function<Predicate<ChannelStatus>, List<ApplyDryRun>> dryRuns) {
  public static final Endpoint<Request, Result> ENDPOINT =
      new Endpoint<>("conflict/set-aside", Request.class, Result.class);
  public static final Duration TIMEOUT = Duration.ofMinutes(30);

  /** Returns those of the conflict IDs that the head office has logged. It is new in format 5. */
  private static final Endpoint<ConflictIds, Losers> LOSERS_ENDPOINT =
      new Endpoint<>("conflict/find-losers", ConflictIds.class, Losers.class);

  /** The head office logs a loser when it retries the channel that the loser has blocked. */
  private static final Duration LOSER_TIMEOUT = Duration.ofSeconds(70);

  private static final Duration LOSER_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(40);

  private static final int MAX_LISTED_ROW_COUNT = 100;
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** With {@code dryRun}, the rows are only listed. */
  public record Request(int officeId, boolean dryRun) {}

  /** {@code rowKey} is JSON text. */
  public record Row(String tableName, String rowKey, String cause) {}

  /** {@code rows} are the first of {@code rowCount}. */
  public record Result(int rowCount, List<Row> rows) {}

  record ConflictIds(Set<Long> ids) {}

  /** A change in {@code applied} whose conflict ID is absent is no loser. */
  record Losers(VersionVector applied, Set<Long> conflictIds) {
    boolean hasApplied(List<Change> rows) {
      return rows.stream().allMatch(row -> applied.contains(row.id()));
    }
  }

  /** Serves requests, and passes on those for other offices, until the result is closed. */
  public AutoCloseable registerEndpoints(AdminServer admin) {
    rpc.register(LOSERS_ENDPOINT, (senderId, request) -> findLosers(request));
    rpc.register(ENDPOINT, (senderId, request) -> setRowsAside(request.dryRun()));
    return admin.register(
        ENDPOINT,
        request ->
            request.officeId() == replication.getOfficeId()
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

  private synchronized Result setRowsAside(boolean dryRun)
      throws SQLException, InterruptedException, RpcException {
    List<Change> storedRows;
    boolean areDuplicates;
    try (Connection connection = database.connect()) {
      areDuplicates = ViolatingRows.hasIndexDuplicates(connection);
      storedRows = ViolatingRows.findRows(connection, replication.getOfficeId());
    }
    if (!dryRun && !areDuplicates && !storedRows.isEmpty()) {
      storedRows = awaitHeadReplacements(storedRows);
    }
    return setRowsAside(storedRows, dryRuns.apply(status -> true), dryRun);
  }

  /**
   * Has the head office set its rejected rows aside, and returns those of {@code rows} that are
   * losers there. This office has no earlier version, so it can only delete them. Those deletes
   * then lose to the head office's winners, which follow the blocked migration.
   */
  private List<Change> awaitHeadReplacements(List<Change> rows)
      throws SQLException, InterruptedException, RpcException {
    int headId = replication.getTopology().getHead().id();
    ConflictIds request =
        new ConflictIds(
            rows.stream().map(SetAsideService::computeConflictId).collect(Collectors.toSet()));
    Deadline deadline = Deadline.after(LOSER_TIMEOUT);
    Losers losers =
        headId == replication.getOfficeId()
            ? findLosers(request)
            : new Losers(VersionVector.EMPTY, Set.of());
    while (headId != replication.getOfficeId()
        && !losers.hasApplied(rows)
        && !deadline.isExpired()) {
      rpc.call(headId, ENDPOINT, new Request(headId, false), TIMEOUT, SILENCE_TIMEOUT);
      Thread.sleep(LOSER_POLL_INTERVAL.toMillis());
      losers = rpc.call(headId, LOSERS_ENDPOINT, request, TIMEOUT, SILENCE_TIMEOUT);
    }
    Set<Long> loserIds = losers.conflictIds();
    if (loserIds.isEmpty()) {
      try (Connection connection = database.connect()) {
        Row row = describeRow(connection, toRejection(rows.get(0)));
        throw new IllegalArgumentException(
            "the row %s of %s blocks a migration at office %s, but the head office has not rejected it, so setting it aside would delete it at every office; correct it, or repeat this command when that office's changes have reached the head office"
                .formatted(row.rowKey(), row.tableName(), replication.getOfficeId()));
      }
    }
    return rows.stream().filter(row -> loserIds.contains(computeConflictId(row))).toList();
  }

  private static long computeConflictId(Change row) {
    return ConflictStore.computeConflictId(row.key(), row.id());
  }

  private Losers findLosers(ConflictIds request) throws SQLException {
    VersionVector applied = replication.getAppliedVersionVector();
    try (Connection connection = database.connect()) {
      return new Losers(
          applied,
          Set.copyOf(
              Sql.queryLongs(
                  connection,
                  "SELECT conflict_id FROM rowship.conflict_entry WHERE conflict_id = ANY (?)",
                  (Object) Longs.toArray(request.ids()))));
    }
  }

  private static Rejection toRejection(Change storedRow) {
    return new Rejection(
        storedRow, "cannot be stored after the next migration", null, ChangeId.NONE);
  }

  private Result setRowsAside(
      List<Change> storedRows, List<ApplyDryRun> applyDryRuns, boolean dryRun)
      throws SQLException, InterruptedException {
    List<Rejection> rejections = new ArrayList<>();
    for (Change row : storedRows) {
      rejections.add(toRejection(row));
    }
    for (ApplyDryRun applyDryRun : applyDryRuns) {
      runJob(applyDryRun);
      rejections.addAll(applyDryRun.getRejections());
    }
    removeRejectedReplacements(rejections);
    if (!dryRun && !rejections.isEmpty()) {
      List<Rejection> ordered = new ArrayList<>(rejections);
      // Several channels can have a rejected change of one row. The replacement of the highest
      // outranks all, so no second one follows that other offices would apply as an ordinary edit.
      ordered
          .subList(storedRows.size(), ordered.size())
          .sort(
              Comparator.comparing((Rejection rejection) -> rejection.change().stamp()).reversed());
      // The markers precede the replacements, so the head office has them before the losers.
      try (Connection connection = database.connect()) {
        SetAsideMarkers.insertMarkers(connection, Lists.transform(ordered, Rejection::change));
        SetAsideMarkers.markReplacements(connection, predictRedundantReplacements(ordered));
      }
      runJob(new SetAsideJob(ordered));
    }
    List<Row> rows = new ArrayList<>();
    try (Connection connection = database.connect()) {
      for (Rejection rejection : Iterables.limit(rejections, MAX_LISTED_ROW_COUNT)) {
        rows.add(describeRow(connection, rejection));
      }
    }
    return new Result(rejections.size(), rows);
  }

  /** Returns the keys and times of the replacements that need no open conflict if they lose. */
  private static List<Change> predictRedundantReplacements(List<Rejection> rejections) {
    return rejections.stream()
        .filter(Rejection::restoresAncestor)
        .flatMap(
            rejection ->
                Stream.ofNullable(
                    SetAsideRule.createReplacement(
                        rejection.change(), rejection.predecessor(), rejection.change().id())))
        .toList();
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
                    replication.getOfficeId(),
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
