package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.IndexBuildRules;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.LocalState;

/** The queue of the indexes that this office has yet to build for migrations that have run. */
public final class IndexBuilds {
  /** Each phase counts its own lockers, blocks or tuples. */
  private static final String PROGRESS =
      """
      SELECT c.relname, relid::regclass::text, phase || CASE
        WHEN starts_with(phase, 'waiting') THEN coalesce(' (process ' || nullif(current_locker_pid, 0) || ')', '')
        WHEN phase ~ 'scanning' THEN coalesce(', ' || 100 * blocks_done / nullif(blocks_total, 0) || '%', '')
        ELSE coalesce(', ' || 100 * tuples_done / nullif(tuples_total, 0) || '%', '') END
      FROM pg_stat_progress_create_index JOIN pg_class c ON c.oid = index_relid
      WHERE datname = current_database() AND c.relname ~ '^rowship_build_[0-9]+$'
      """;

  /** A migration that drops or expires a partitioned table does not name its partitions. */
  private static final String ANCESTOR_NAMES =
      """
      WITH RECURSIVE ancestor (oid) AS (
        SELECT oid FROM pg_class WHERE relname = ANY (?::name[])
        UNION SELECT inhparent FROM ancestor JOIN pg_inherits ON inhrelid = ancestor.oid)
      SELECT relname FROM ancestor JOIN pg_class USING (oid)
      """;

  private IndexBuilds() {}

  /** {@code failure} is that of the last attempt. */
  record Build(
      Migration migration, ConcurrentIndex index, @Nullable String failure, boolean hasDuplicates) {
    String getTemporaryName() {
      return IndexSession.getTemporaryName(migration.id());
    }

    String describeIndex() {
      return "the index %s of migration %d".formatted(index.formatName(), migration.version());
    }
  }

  /**
   * A build, for {@code schema list}.
   *
   * @param version null while {@code schema apply} builds the index before its migration
   * @param index null in the same case
   */
  public record Status(
      @Nullable Integer version,
      @Nullable String index,
      String table,
      String progress,
      @Nullable String failure) {}

  public static List<Status> readStatuses(Connection connection) throws SQLException {
    Map<String, Status> runningByName = new HashMap<>();
    Sql.forEachRow(
        connection,
        PROGRESS,
        row ->
            runningByName.put(
                row.getString(1),
                new Status(null, null, row.getString(2), row.getString(3), null)));
    List<Status> statuses = new ArrayList<>();
    for (Build build : readBuilds(connection)) {
      Status running = runningByName.remove(build.getTemporaryName());
      statuses.add(
          new Status(
              build.migration().version(),
              build.index().name(),
              build.index().tableSql(),
              running == null ? "queued" : running.progress(),
              build.failure()));
    }
    statuses.addAll(runningByName.values());
    return statuses;
  }

  static List<Build> readBuilds(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT encoded, failure, has_duplicates FROM rowship.index_build JOIN rowship.migration USING (version) ORDER BY version",
        row -> {
          Migration migration = Json.decode(row.getBytes(1), Migration.class);
          return new Build(
              migration,
              requireNonNull(ConcurrentIndex.parseScript(migration.change().script())),
              row.getString(2),
              row.getBoolean(3));
        });
  }

  /**
   * Returns whether {@code migration} only adds its index to the queue. The tables of an office
   * without its first copy are empty, and so are those with deferred constraints in a migration.
   */
  static boolean isQueued(Connection connection, Migration migration) throws SQLException {
    return ConcurrentIndex.isStoredScript(migration.change().script())
        && LocalState.hasRows(connection)
        && DeferredConstraints.readTableIds(connection).isEmpty();
  }

  /** Returns the first build that must be complete before {@code migration} runs. */
  static Optional<Build> findAwaitedBuild(Connection connection, Migration migration)
      throws SQLException {
    List<Build> builds = readBuilds(connection);
    if (!builds.isEmpty() && !isQueued(connection, migration)) {
      for (Build build : builds) {
        if (dependsOnOrder(connection, build.index(), migration)) {
          return Optional.of(build);
        }
      }
    }
    return Optional.empty();
  }

  static Optional<Build> findBuildWithDuplicates(Connection connection) throws SQLException {
    return readBuilds(connection).stream().filter(Build::hasDuplicates).findFirst();
  }

  /** Without a script, the description names the tables. */
  static boolean dependsOnOrder(Connection connection, ConcurrentIndex index, Migration migration)
      throws SQLException {
    List<String> words = new ArrayList<>(index.listWords());
    words.addAll(
        Sql.queryStrings(connection, ANCESTOR_NAMES, (Object) words.toArray(String[]::new)));
    SchemaChange change = migration.change();
    return IndexBuildRules.dependsOnOrder(
        words,
        ConcurrentIndex.listWords(
            change.script().isEmpty() ? change.description() : change.script()));
  }

  static void insertBuild(Connection connection, Migration migration) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.index_build VALUES (?, ?)",
        migration.version(),
        requireNonNull(ConcurrentIndex.parseScript(migration.change().script())).isUnique());
  }

  /** Returns whether this office's schema and evictions can differ from those of the others. */
  public static boolean lacksUniqueIndex(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection, "SELECT EXISTS (SELECT FROM rowship.index_build WHERE is_unique)");
  }

  static void deleteBuild(Connection connection, Build build) throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM rowship.index_build WHERE version = ?",
        build.migration().version());
  }

  static void recordFailure(
      Connection connection, Build build, String failure, boolean hasDuplicates)
      throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.index_build SET failure = ?, has_duplicates = ? WHERE version = ?",
        failure,
        hasDuplicates,
        build.migration().version());
  }
}
