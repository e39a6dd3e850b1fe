package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.DdlGuard;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.catalog.OfficeReleases;
import org.rowship.storage.catalog.ScopeChecks;
import org.rowship.storage.catalog.StoredFormat;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableInstaller;

/** Makes a schema change at the head office. Its agent then passes the migration on. */
public final class MigrationIssuer {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A table's row type is written when the table is created or renamed. */
  private static final String NEW_LOCAL_TABLES =
      """
      SELECT format('the new table %1$s is local, so each office has its own rows; to replicate it, run: rowship table add %1$s', c.oid::regclass)
      FROM pg_class c JOIN pg_type t ON t.oid = reltype
      WHERE rowship.is_own_xmin(t.xmin) AND relkind IN ('r', 'p') AND NOT relispartition AND rowship.is_application_object('pg_class', c.oid, relnamespace)
        AND c.oid NOT IN (SELECT relation FROM rowship.replicated_table) ORDER BY 1
      """;

  private final OfficeDirectory office;
  private final Options options;
  private final Precondition precondition;

  /** Runs under the lock that excludes other migrations, and throws to refuse the change. */
  @FunctionalInterface
  interface Precondition {
    void check(Connection connection, SchemaChange change, Catalog catalog) throws SQLException;
  }

  @FunctionalInterface
  private interface Attempt {
    Report run(Connection connection, LockBackoff backoff) throws SQLException;
  }

  /** The checks that an administrator has waived, and whether to roll back. */
  public record Options(boolean isDryRun, boolean allowsConstraints, boolean assumesCurrent) {}

  /** The outcome. After a dry run, {@code version} is the one that the migration would have. */
  public record Report(int version, String description, boolean committed, List<String> warnings) {}

  /** {@code activation} replaces the script here. */
  private record BuiltIndex(HeadIndexBuild build, String activation) {}

  public MigrationIssuer(OfficeDirectory office, Options options) {
    this(office, options, TableDrain::checkCommand);
  }

  MigrationIssuer(OfficeDirectory office, Options options, Precondition precondition) {
    this.precondition = precondition;
    this.office = office;
    this.options = options;
  }

  public Report issueMigration(SchemaChange change) throws SQLException, InterruptedException {
    try (Connection connection = office.getDatabase().connect()) {
      StoredFormat.requireCurrent(connection);
      checkHeadOffice(connection);
      waitUntilCurrent(connection);
      ApplicationSettings settings = ApplicationSettings.readDefaults(connection);
      List<SchemaChange> parts =
          ScriptParts.splitChange(change).stream()
              .map(
                  part ->
                      part.withTimeZone(settings.timeZone()).withDateStyle(settings.dateStyle()))
              .toList();
      return issueParts(connection, parts);
    }
  }

  private Report issueParts(Connection connection, List<SchemaChange> parts)
      throws SQLException, InterruptedException {
    List<String> warnings = new ArrayList<>();
    int count = ScriptParts.countIssuedParts(connection, parts);
    if (count > 0) {
      warnings.add(
          "skipped the first %d of the file's %d migrations, which an earlier command has committed"
              .formatted(count, parts.size()));
    }
    while (true) {
      Report report;
      try {
        report = issuePart(connection, parts.get(count));
      } catch (SQLException | IllegalArgumentException | IllegalStateException e) {
        if (count == 0) {
          throw e;
        }
        throw new IllegalStateException(
            "%s\nThe first %d of the file's %d migrations stay committed. The same command skips them while their text is unchanged."
                .formatted(e.getMessage(), count, parts.size()),
            e);
      }
      warnings.addAll(report.warnings());
      if (++count < parts.size() && options.isDryRun()) {
        warnings.add(
            "CREATE INDEX CONCURRENTLY splits the file into %d migrations, and a dry run checks only the next one"
                .formatted(parts.size()));
      }
      if (count == parts.size() || options.isDryRun()) {
        return new Report(report.version(), report.description(), report.committed(), warnings);
      }
    }
  }

  private Report issuePart(Connection monitor, SchemaChange change)
      throws SQLException, InterruptedException {
    int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    ConcurrentIndex index = ConcurrentIndex.parseScript(change.script());
    MigrationObstacles obstacles = new MigrationObstacles();
    if (index == null) {
      return retryMigration(monitor, change, id, null, obstacles);
    }
    checkEarlierMigrations(monitor);
    try (Connection connection = office.getDatabase().connect()) {
      HeadIndexBuild build = new HeadIndexBuild(connection, index, change, id);
      if (options.isDryRun()) {
        build.checkRows();
        return new Report(
            MigrationStore.readLastVersion(monitor) + 1, change.description(), false, List.of());
      }
      SchemaChange stored = change.withScript(build.formatScript());
      obstacles.recordAllObstacles(monitor);
      String activation = build.buildIndex();
      try {
        return retryMigration(monitor, stored, id, new BuiltIndex(build, activation), obstacles);
      } catch (SQLException | RuntimeException e) {
        build.dropTemporaryIndex();
        throw e;
      }
    }
  }

  private Report retryMigration(
      Connection monitor,
      SchemaChange change,
      int id,
      @Nullable BuiltIndex index,
      MigrationObstacles obstacles)
      throws SQLException, InterruptedException {
    // Loading the JSON library takes longer than most migrations, so it precedes the locks.
    Json.encode(change);
    Report report =
        retryAttempt(
            monitor,
            (attempt, backoff) -> tryMigration(attempt, change, id, index, obstacles, backoff));
    return report.committed() && change.expiry() != null ? completeExpiry(monitor, report) : report;
  }

  /** See {@link DetachedPartition}. After a failure, the agent does this within a minute. */
  private Report completeExpiry(Connection monitor, Report report) throws InterruptedException {
    try {
      return retryAttempt(
          monitor,
          (connection, backoff) -> {
            new MigrationTransaction(connection, office.getOfficeId(), backoff).completeExpiry();
            connection.commit();
            return report;
          });
    } catch (SQLException | IllegalStateException e) {
      String warning =
          "the partition is detached, and the agent completes its expiry at this office later: "
              + Throwables.getRootCause(e).getMessage();
      return new Report(report.version(), report.description(), true, List.of(warning));
    }
  }

  private Report retryAttempt(Connection monitor, Attempt attempt)
      throws SQLException, InterruptedException {
    LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
    for (Deadline deadline = Deadline.after(LOCK_TIMEOUT); ; backoff.waitForRetry(monitor)) {
      try (Connection connection = office.getDatabase().connect()) {
        return attempt.run(connection, backoff);
      } catch (SQLException e) {
        if (!SqlStates.isLockFailure(e)) {
          throw e;
        } else if (deadline.isExpired()) {
          throw new IllegalStateException(
              "the migration has waited over %s s for the locks of %s; nothing was changed"
                  .formatted(LOCK_TIMEOUT.toSeconds(), backoff.describeBlockers(monitor)),
              e);
        }
      }
    }
  }

  private Report tryMigration(
      Connection connection,
      SchemaChange change,
      int id,
      @Nullable BuiltIndex index,
      MigrationObstacles obstacles,
      LockBackoff backoff)
      throws SQLException {
    MigrationTransaction transaction =
        new MigrationTransaction(connection, office.getOfficeId(), backoff);
    checkEarlierMigrations(connection);
    if (index != null) {
      index.build().checkLaterMigrations(connection);
    }
    precondition.check(connection, change, transaction.getCatalog());
    if (change.writerChange() != null
        || change.addedTables().stream().anyMatch(table -> !table.writers().admitsAll())) {
      OfficeReleases.requireFormat5(connection, "a list of writers");
    }
    Map<Integer, String> removedDigests =
        options.isDryRun()
            ? Map.of()
            : RemovedRows.lockAndDigest(
                connection, change.findRemovedTables(connection, transaction.getCatalog()));
    int version = MigrationStore.readLastVersion(connection) + 1;
    obstacles.beginAttempt(connection);
    ScopeChecks.checkAddedTables(connection, change.addedTables());
    SeededTables.checkAddedTables(connection, change.addedTables());
    if (options.isDryRun() && StatementKind.hasQueries(change.script())) {
      LocalSequences.restartAllSequences(connection);
    }
    MigrationTransaction.Effect effect =
        transaction.issueChange(
            change,
            index == null ? null : index.activation(),
            version,
            id,
            options.allowsConstraints());
    for (Table table : transaction.finishChange()) {
      TableInstaller.checkValidated(connection, table.name());
    }
    if (!obstacles.checkChange(connection, change)) {
      connection.rollback();
      return tryMigration(connection, change, id, index, obstacles, backoff);
    }
    Migration migration =
        new Migration(
            version,
            id,
            MigrationStore.readId(connection, version - 1),
            Instant.now(),
            effect.change(),
            effect.steps(),
            effect.seen(),
            options.allowsConstraints()
                || !change.removedTables().isEmpty()
                || change.expiry() != null,
            change.addedTables().isEmpty()
                ? Set.of()
                : MigrationStore.readRunningOrigins(connection),
            removedDigests,
            AddedTables.describeTables(connection, change.addedTables()),
            NewPartitions.readPartitions(connection),
            effect.constraintEffects());
    MigrationStore.insertMigration(connection, migration);
    DiscardedValues.recordDiscardedColumns(connection, migration, transaction.getCatalog());
    MigrationStore.markApplied(connection, version);
    MigrationRecovery.publishCopy(connection, version);

    List<String> warnings = new ArrayList<>(effect.notices());
    if (!change.script().isEmpty()) {
      warnings.addAll(Sql.queryStrings(connection, NEW_LOCAL_TABLES));
    }
    warnings.addAll(DdlGuard.findLocalCascades(connection));
    if (!options.isDryRun()) {
      connection.commit();
    }
    return new Report(version, change.description(), !options.isDryRun(), warnings);
  }

  private static void checkEarlierMigrations(Connection connection) throws SQLException {
    MigrationProgress progress = MigrationProgress.read(connection);
    if (progress.minApplied() < progress.maxReceived()) {
      throw new IllegalStateException(
          "this office has not finished the earlier migrations; see 'rowship schema list'");
    }
  }

  private void checkHeadOffice(Connection connection) throws SQLException {
    if (!LocalState.hasRows(connection)) {
      throw new IllegalStateException(
          "this office does not have its first copy of the rows; try again later");
    }
    String head =
        Sql.queryString(connection, "SELECT name FROM rowship.office WHERE parent_id = 0");
    if (!head.equals(office.getSettings().name())) {
      throw new IllegalArgumentException(
          "only the head office changes the schema; run this command at " + head);
    }
    OfficeTable.checkNotReplaced(connection);
  }

  private static List<String> readUnsyncedNames(Connection connection) throws SQLException {
    List<Integer> syncedIds =
        Sql.queryInts(
            connection,
            "SELECT neighbor_id FROM rowship.migration_sync WHERE origin = rowship.get_origin()");
    Topology topology = OfficeTable.readTopology(connection).orElse(new Topology(List.of()));
    return topology.getCandidateNeighborIds(LocalState.readOfficeId(connection)).stream()
        .filter(id -> !syncedIds.contains(id))
        .map(topology::getName)
        .toList();
  }

  /**
   * A restored head office could otherwise give a second migration the version of a forgotten one.
   */
  private void waitUntilCurrent(Connection connection) throws SQLException, InterruptedException {
    for (Deadline deadline = Deadline.after(SYNC_TIMEOUT);
        !options.assumesCurrent();
        Thread.sleep(RETRY_DELAY.toMillis())) {
      List<String> names = readUnsyncedNames(connection);
      if (names.isEmpty()) {
        return;
      } else if (deadline.isExpired()) {
        throw new IllegalStateException(
            "the agent has not reached %s since this database started, so a migration may be missing here; if the database was not restored from a backup, pass --assume-current"
                .formatted(String.join(", ", names)));
      }
    }
  }
}
