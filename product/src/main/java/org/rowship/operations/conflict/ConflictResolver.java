package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.rowship.platform.database.Sql;

/** Calls {@code rowship.resolve_conflict} for many conflicts, in short transactions. */
public final class ConflictResolver {
  public static final int BATCH_SIZE = 1000;

  /** Below the default deadlock_timeout, so that a batch gives way to applications. */
  private static final String BATCH_LOCK_TIMEOUT = "100ms";

  private static final String SINGLE_LOCK_TIMEOUT = "2s";

  private final Connection connection;

  /** The side of a conflict that the table keeps. */
  public enum Keep {
    WINNER,
    LOSER
  }

  /** {@code nextCursor} is null if no matching conflict follows. */
  public record Result(
      long resolvedCount,
      long failedCount,
      @Nullable String firstError,
      @Nullable String nextCursor) {
    public static final Result EMPTY = new Result(0, 0, null, null);

    public Result add(Result next) {
      return new Result(
          resolvedCount + next.resolvedCount,
          failedCount + next.failedCount,
          firstError == null ? next.firstError : firstError,
          next.nextCursor);
    }
  }

  public ConflictResolver(Connection connection) {
    this.connection = connection;
  }

  /** Resolves one batch of the conflicts after {@code afterId} that match {@code filter}. */
  public Result resolveMatching(Conflict.Filter filter, @Nullable Long afterId, Keep keep)
      throws SQLException {
    List<Long> ids = new ConflictReader(connection).findIds(filter, afterId, BATCH_SIZE);
    String nextCursor = ids.size() < BATCH_SIZE ? null : ids.get(BATCH_SIZE - 1).toString();
    return resolveIds(ids, keep).add(new Result(0, 0, null, nextCursor));
  }

  /** A conflict that cannot be resolved is counted, and does not stop the others. */
  public Result resolveIds(List<Long> ids, Keep keep) throws SQLException {
    try {
      resolveInTransaction(ids, keep, ids.size() == 1 ? SINGLE_LOCK_TIMEOUT : BATCH_LOCK_TIMEOUT);
      return new Result(ids.size(), 0, null, null);
    } catch (PSQLException e) {
      if (e.getServerErrorMessage() == null) {
        throw e;
      } else if (ids.size() == 1) {
        return new Result(
            0, 1, "conflict " + ids.get(0) + ": " + e.getServerErrorMessage().getMessage(), null);
      }
      int middle = ids.size() / 2;
      return resolveIds(ids.subList(0, middle), keep)
          .add(resolveIds(ids.subList(middle, ids.size()), keep));
    }
  }

  private void resolveInTransaction(List<Long> ids, Keep keep, String lockTimeout)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      // The tables' own triggers fire, and expect an application's search path.
      Sql.execute(
          connection,
          "SET LOCAL search_path TO DEFAULT; SET LOCAL row_security = on; SET LOCAL lock_timeout = '"
              + lockTimeout
              + "'");
      for (OwnerBatch batch : groupByOwner(ids)) {
        Sql.execute(connection, "SET LOCAL ROLE " + (keep == Keep.LOSER ? batch.owner() : "NONE"));
        Sql.queryOne(
            connection,
            "SELECT pg_catalog.count(rowship.resolve_conflict(id, ?)) FROM pg_catalog.unnest(?::bigint[]) id",
            row -> row.getLong(1),
            keep.name().toLowerCase(Locale.ROOT),
            batch.ids());
      }
      connection.commit();
    } catch (SQLException e) {
      connection.rollback();
      throw e;
    } finally {
      connection.setAutoCommit(true);
    }
  }

  private record OwnerBatch(String owner, String ids) {}

  /** A loser is written as the table's owner, and not as the agent's role. */
  private List<OwnerBatch> groupByOwner(List<Long> ids) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT (SELECT c.relowner::regrole::text FROM rowship.conflict_log e JOIN rowship.replicated_table t USING (table_id)
            JOIN pg_class c ON c.oid = t.relation WHERE e.conflict_id = id LIMIT 1), pg_catalog.array_agg(id)::text
        FROM pg_catalog.unnest(?::bigint[]) id GROUP BY 1
        """,
        row ->
            new OwnerBatch(Objects.requireNonNullElse(row.getString(1), "NONE"), row.getString(2)),
        (Object) ids.stream().mapToLong(Long::longValue).toArray());
  }
}
