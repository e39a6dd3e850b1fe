package org.rowship.coordination.migration;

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
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.MigrationProgress;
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

  /** The checks that an administrator has waived, and whether to roll back. */
  public record Options(boolean isDryRun, boolean allowsConstraints, boolean assumesCurrent) {}

  /** The outcome. After a dry run, {@code version} is the one that the migration would have. */
  public record Report(int version, String description, boolean committed, List<String> warnings) {}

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
      return retryMigration(
          connection, change.withTimeZone(settings.timeZone()).withDateStyle(settings.dateStyle()));
    }
  }

  private Report retryMigration(Connection monitor, SchemaChange change)
      throws SQLException, InterruptedException {
    // Loading the JSON library takes longer than most migrations, so it precedes the locks.
    Json.encode(change);
    LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
    for (Deadline deadline = Deadline.after(LOCK_TIMEOUT); ; backoff.waitForRetry(monitor)) {
      try (Connection connection = office.getDatabase().connect()) {
        return tryMigration(connection, change, backoff);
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

  private Report tryMigration(Connection connection, SchemaChange change, LockBackoff backoff)
      throws SQLException {
    MigrationTransaction transaction =
        new MigrationTransaction(connection, office.getOfficeId(), backoff);
    MigrationProgress progress = MigrationProgress.read(connection);
    if (progress.minApplied() < progress.maxReceived()) {
      throw new IllegalStateException(
          "this office has not finished the earlier migrations; see 'rowship schema list'");
    }
    precondition.check(connection, change, transaction.getCatalog());
    Map<Integer, String> removedDigests =
        options.isDryRun()
            ? Map.of()
            : RemovedRows.lockAndDigest(
                connection, change.findRemovedTables(connection, transaction.getCatalog()));
    int version = MigrationStore.readLastVersion(connection) + 1;
    int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    // Dynamic SQL need not name its tables.
    boolean namesItsTables =
        change.addedTables().isEmpty() && !change.script().matches("(?is).*\\bEXECUTE\\b.*");
    List<Integer> tableIds =
        namesItsTables ? AlteredTables.predictIds(connection, change.script()) : null;
    List<String> earlierObstacles = findObstacles(connection, tableIds);
    ScopeChecks.checkAddedTables(connection, change.addedTables());
    MigrationTransaction.Effect effect =
        transaction.issueChange(change, version, id, options.allowsConstraints());
    for (Table table : transaction.finishChange()) {
      TableInstaller.checkValidated(connection, table.name());
    }
    List<String> obstacles = findObstacles(connection, tableIds);
    // Counts are compared, because a rename changes the message of an earlier obstacle.
    if (obstacles.size() > earlierObstacles.size()) {
      obstacles.removeAll(earlierObstacles);
      throw new IllegalArgumentException(String.join("\n", obstacles));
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
            options.allowsConstraints() || !change.removedTables().isEmpty(),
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

  private static List<String> findObstacles(Connection connection, @Nullable List<Integer> tableIds)
      throws SQLException {
    List<String> obstacles =
        new ArrayList<>(IncompatibilityFinder.findMigrationObstacles(connection, tableIds));
    obstacles.addAll(ScopeChecks.describeObstacles(connection));
    return obstacles;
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
