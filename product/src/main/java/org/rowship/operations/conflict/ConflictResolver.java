package org.rowship.operations.conflict;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/** Resolves and merges conflicts for an operator, in short transactions. */
public final class ConflictResolver {
  public static final int BATCH_SIZE = 1000;

  /** Below the default deadlock_timeout, so that a batch gives way to applications. */
  public static final String BATCH_LOCK_TIMEOUT = "100ms";

  private static final String SINGLE_LOCK_TIMEOUT = "2s";

  private final Connection connection;
  private long otherReplacedRowCount;

  /** The side of a conflict that the table keeps. */
  public enum Keep {
    WINNER,
    LOSER
  }

  /** The outcome of resolving several conflicts. */
  public record Result(long resolvedCount, long failedCount, @Nullable String firstError) {
    public static final Result EMPTY = new Result(0, 0, null);

    public Result add(Result next) {
      return new Result(
          resolvedCount + next.resolvedCount,
          failedCount + next.failedCount,
          firstError == null ? next.firstError : firstError);
    }
  }

  /** A merge with the exact values of one side for each column. */
  public record Merge(
      long conflictId,
      @Nullable String winningChange,
      List<String> winnerColumns,
      List<String> loserColumns) {}

  public ConflictResolver(Connection connection) {
    this.connection = connection;
  }

  /** A conflict that cannot be resolved is counted, and does not stop the others. */
  public Result resolveIds(List<Long> ids, Keep keep) throws SQLException {
    return resolveIds(ids, keep, Map.of());
  }

  /**
   * Keeps these losers. One is skipped, and not counted, if its winner is another change once its
   * row is locked, or if it has destructive {@link SideEffects}.
   */
  Result replaceWinners(Map<Long, String> winningChangesById) throws SQLException {
    return resolveIds(
        winningChangesById.keySet().stream().sorted().toList(), Keep.LOSER, winningChangesById);
  }

  /** Returns how many rows the kept losers have replaced through cascades and triggers. */
  public long getOtherReplacedRowCount() {
    return otherReplacedRowCount;
  }

  private Result resolveIds(List<Long> ids, Keep keep, Map<Long, String> winningChangesById)
      throws SQLException {
    try {
      if (resolveInTransaction(ids, keep, winningChangesById)) {
        return new Result(ids.size(), 0, null);
      } else if (ids.size() == 1) {
        return Result.EMPTY;
      }
    } catch (PSQLException e) {
      if (e.getServerErrorMessage() == null) {
        throw e;
      } else if (ids.size() == 1) {
        return winningChangesById.containsKey(ids.get(0))
                && SqlStates.SERIALIZATION_FAILURE.equals(e.getSQLState())
            ? Result.EMPTY
            : new Result(
                0, 1, "conflict " + ids.get(0) + ": " + e.getServerErrorMessage().getMessage());
      }
    }
    int middle = ids.size() / 2;
    return resolveIds(ids.subList(0, middle), keep, winningChangesById)
        .add(resolveIds(ids.subList(middle, ids.size()), keep, winningChangesById));
  }

  /** Resolves a conflict and rolls back, so the result includes cascades and triggers. */
  public ResolutionPreview previewResolution(long conflictId, Keep keep) throws SQLException {
    return previewAction(conflictId, keep, createResolution(conflictId, keep, null));
  }

  /**
   * Fails if the winner is no longer {@code winningChange}, or if the resolution would replace
   * other values than the preview with {@code digest}.
   */
  public void resolveAsPreviewed(
      long conflictId, Keep keep, @Nullable String winningChange, String digest)
      throws SQLException {
    runAsPreviewed(conflictId, keep, createResolution(conflictId, keep, winningChange), digest);
  }

  public ResolutionPreview previewMerge(Merge merge) throws SQLException {
    return previewAction(merge.conflictId(), Keep.LOSER, createMerge(merge));
  }

  /** A null {@code digest} accepts any effect. */
  public void mergeAsPreviewed(Merge merge, @Nullable String digest) throws SQLException {
    runAsPreviewed(merge.conflictId(), Keep.LOSER, createMerge(merge), digest);
  }

  /** Null {@code winningChange} accepts any winner. */
  public void mergeSides(
      long conflictId,
      @Nullable String winningChange,
      List<String> winnerColumns,
      List<String> loserColumns)
      throws SQLException {
    runAsOwners(
        List.of(conflictId),
        Keep.LOSER,
        SINGLE_LOCK_TIMEOUT,
        createMerge(new Merge(conflictId, winningChange, winnerColumns, loserColumns)));
  }

  private ResolutionPreview previewAction(long conflictId, Keep keep, BatchAction action)
      throws SQLException {
    List<ResolutionPreview> previews = new ArrayList<>();
    runAsOwners(
        List.of(conflictId),
        keep,
        SINGLE_LOCK_TIMEOUT,
        batch -> {
          previews.add(runAndCompare(conflictId, action, batch));
          connection.rollback();
        });
    return previews.get(0);
  }

  private void runAsPreviewed(
      long conflictId, Keep keep, BatchAction action, @Nullable String digest) throws SQLException {
    runAsOwners(
        List.of(conflictId),
        keep,
        SINGLE_LOCK_TIMEOUT,
        batch -> {
          String actualDigest = runAndCompare(conflictId, action, batch).digest();
          if (digest != null && !digest.equals(actualDigest)) {
            throw new SQLException(
                "the rows that conflict "
                    + conflictId
                    + " replaces have changed since the preview; read it again");
          }
        });
  }

  private ResolutionPreview runAndCompare(long conflictId, BatchAction action, OwnerBatch batch)
      throws SQLException {
    Sql.call(
        connection,
        """
        SELECT pg_catalog.set_config('rowship.previewed_row', pg_catalog.concat(rowship.get_text_row(relation, row_key)), true) IS NULL
        FROM rowship.get_resolvable_conflict(?)
        """,
        conflictId);
    action.run(batch);
    Sql.execute(
        connection,
        "SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL ROLE NONE");
    // resolve_conflict ignores a conflict that is already resolved for the same side.
    if (Sql.queryBoolean(
        connection,
        "SELECT resolved_at <> now() FROM rowship.resolution WHERE conflict_id = ?",
        conflictId)) {
      throw new SQLException("conflict " + conflictId + " was already resolved; read it again");
    }
    return ResolutionPreview.readPreview(connection, conflictId);
  }

  private BatchAction createResolution(long conflictId, Keep keep, @Nullable String winningChange) {
    return batch ->
        Sql.call(
            connection,
            "SELECT rowship.resolve_conflict(?, ?, ?)",
            conflictId,
            keep.name().toLowerCase(Locale.ROOT),
            winningChange);
  }

  private BatchAction createMerge(Merge merge) throws SQLException {
    checkArgument(
        Collections.disjoint(merge.winnerColumns(), merge.loserColumns()),
        "a column cannot take the values of both the winner and the loser");
    Conflict.Comparison comparison =
        new ConflictReader(connection).readComparison(merge.conflictId(), 0);
    checkArgument(
        comparison.winnerExists() && comparison.loserExists(),
        "conflict %s has a delete, which cannot be merged; resolve it",
        merge.conflictId());
    return batch ->
        Sql.forEachRow(
            connection,
            """
            SELECT m.error_message, m.error_code FROM rowship.conflict_detail c,
              rowship.merge_conflicts(c.relation, ?::text[], ?::text[], ARRAY[c.conflict_id], ARRAY[?::text], ARRAY[c.losing_values]) m
            WHERE c.conflict_id = ?
            """,
            row -> {
              throw new SQLException(row.getString(1), row.getString(2));
            },
            merge.loserColumns().toArray(String[]::new),
            merge.winnerColumns().toArray(String[]::new),
            merge.winningChange() != null
                ? merge.winningChange()
                : comparison.conflict().winningChange(),
            merge.conflictId());
  }

  /**
   * Returns the statements after which a transaction writes as an application of the quoted role
   * {@code owner}.
   */
  public static String getOwnerSettings(
      String owner, ApplicationSettings settings, String lockTimeout) {
    return "%s; SET LOCAL row_security = on; SET LOCAL lock_timeout = '%s'; SET LOCAL ROLE %s"
        .formatted(settings.formatStatement(true), lockTimeout, owner);
  }

  /**
   * Returns false, and changes nothing, if a loser in {@code winningChangesById} is destructive.
   */
  private boolean resolveInTransaction(
      List<Long> ids, Keep keep, Map<Long, String> winningChangesById) throws SQLException {
    Sql.Action resolution =
        createOwnerAction(
            ids,
            keep,
            ids.size() == 1 ? SINGLE_LOCK_TIMEOUT : BATCH_LOCK_TIMEOUT,
            batch ->
                Sql.queryLong(
                    connection,
                    "SELECT pg_catalog.count(rowship.resolve_conflict(id, ?, winning_change)) FROM ROWS FROM (pg_catalog.unnest(?::bigint[]), pg_catalog.unnest(?::text[])) u (id, winning_change)",
                    keep.name().toLowerCase(Locale.ROOT),
                    Longs.toArray(batch.ids()),
                    batch.ids().stream().map(winningChangesById::get).toArray(String[]::new)));
    if (keep == Keep.WINNER) {
      runTransaction(resolution);
      return true;
    }
    AtomicReference<SideEffects> acceptedEffects = new AtomicReference<>();
    runTransaction(
        () -> {
          SideEffects effects = SideEffects.measureEffects(connection, ids, resolution);
          if (effects.isDestructive() && !winningChangesById.isEmpty()) {
            connection.rollback();
          } else {
            acceptedEffects.set(effects);
          }
        });
    SideEffects effects = acceptedEffects.get();
    if (effects != null) {
      otherReplacedRowCount += effects.replacedRowCount();
    }
    return effects != null;
  }

  private void runAsOwners(List<Long> ids, Keep keep, String lockTimeout, BatchAction action)
      throws SQLException {
    runTransaction(createOwnerAction(ids, keep, lockTimeout, action));
  }

  private Sql.Action createOwnerAction(
      List<Long> ids, Keep keep, String lockTimeout, BatchAction action) throws SQLException {
    ApplicationSettings settings = ApplicationSettings.readDefaults(connection);
    Sql.Action ownerAction =
        () -> {
          for (OwnerBatch batch : groupByOwner(ids)) {
            Sql.execute(
                connection,
                getOwnerSettings(
                    keep == Keep.LOSER ? batch.owner() : "NONE", settings, lockTimeout));
            action.run(batch);
          }
        };
    return keep == Keep.LOSER
        ? () -> ForcedRowSecurity.runExempted(connection, ids, lockTimeout, ownerAction)
        : ownerAction;
  }

  private void runTransaction(Sql.Action action) throws SQLException {
    connection.setAutoCommit(false);
    try {
      action.run();
      connection.commit();
    } finally {
      // Enabling auto-commit would commit what a failure has left.
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  @FunctionalInterface
  private interface BatchAction {
    void run(OwnerBatch batch) throws SQLException;
  }

  private record OwnerBatch(String owner, List<Long> ids) {}

  /** A loser is written as the table's owner, and not as the agent's role. */
  private List<OwnerBatch> groupByOwner(List<Long> ids) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT (SELECT c.relowner::regrole::text FROM rowship.conflict_log e JOIN rowship.replicated_table t USING (table_id)
            JOIN pg_class c ON c.oid = t.relation WHERE e.conflict_id = id LIMIT 1), pg_catalog.array_agg(id)
        FROM pg_catalog.unnest(?::bigint[]) id GROUP BY 1
        """,
        row ->
            new OwnerBatch(
                Objects.requireNonNullElse(row.getString(1), "NONE"),
                List.of((Long[]) row.getArray(2).getArray())),
        (Object) ids.stream().mapToLong(Long::longValue).toArray());
  }
}
