package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;

/**
 * The build of an index at the head office. It precedes the migration, so that a failure there
 * changes nothing. The agent drops the index if {@code connection} ends before the migration.
 */
final class HeadIndexBuild {
  /** The agent holds the lock while it drops an abandoned index. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final String INVALID_PARAMETER_VALUE = "22023";

  private final Connection connection;
  private final IndexSession session;
  private final int earlierVersion;
  private final boolean isRedundant;

  /** Checks {@code index} without reading rows. */
  HeadIndexBuild(Connection connection, ConcurrentIndex index, SchemaChange change, int migrationId)
      throws SQLException {
    this.connection = connection;
    earlierVersion = MigrationStore.readLastVersion(connection);
    session = new IndexSession(connection, index, change.role(), migrationId);
    String tableName = session.getTarget().qualifiedName();
    if (Sql.queryBoolean(
        connection, "SELECT relkind = 'p' FROM pg_class WHERE oid = ?::regclass", tableName)) {
      throw new IllegalArgumentException(
          "PostgreSQL cannot index the partitioned table %1$s concurrently; write CREATE INDEX ON ONLY %1$s, and for each partition CREATE INDEX CONCURRENTLY and ALTER INDEX ATTACH PARTITION"
              .formatted(tableName));
    }
    session.getProbe();
    isRedundant = session.isRedundant();
    if (!isRedundant && session.isNameTaken()) {
      throw new IllegalArgumentException(
          "relation %s already exists; drop it, or give the index another name"
              .formatted(session.getIndex().formatName()));
    }
  }

  /** A unique index that exists here exists everywhere, so an ordinary script builds nothing. */
  String formatScript() {
    return session.getIndex().formatScript(!(isRedundant && session.getIndex().isUnique()));
  }

  /** For a dry run, in which a unique index must not refuse the applications' writes. */
  void checkRows() throws SQLException {
    long rowCount =
        session.getIndex().isUnique() && !isRedundant
            ? IndexDuplicates.countRows(connection, session)
            : 0;
    if (rowCount > 0) {
      throw new IllegalArgumentException(
          "%d rows of %s repeat a value of the unique index %s"
              .formatted(
                  rowCount, session.getTarget().qualifiedName(), session.getIndex().formatName()));
    }
  }

  /** Returns the script that gives the index its name. */
  String buildIndex() throws SQLException, InterruptedException {
    for (Deadline deadline = Deadline.after(LOCK_TIMEOUT);
        !IndexSession.tryLock(connection);
        Thread.sleep(RETRY_DELAY.toMillis())) {
      if (deadline.isExpired()) {
        throw new IllegalStateException(
            "another index is being built or dropped; see 'rowship schema list', and repeat the command afterwards");
      }
    }
    try {
      // It ends the build if this process is killed.
      Sql.execute(connection, "SET client_connection_check_interval = '1s'");
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, INVALID_PARAMETER_VALUE)) {
        throw e;
      }
    }
    if (!isRedundant) {
      session.buildIndex();
    }
    return session.formatActivation();
  }

  /** The other offices read the statement after the migrations that have overtaken the build. */
  void checkLaterMigrations(Connection migrating) throws SQLException {
    int lastVersion = MigrationStore.readLastVersion(migrating);
    for (int version = earlierVersion + 1; version <= lastVersion; version++) {
      if (IndexBuilds.dependsOnOrder(
          migrating, session.getIndex(), MigrationStore.readMigration(migrating, version))) {
        throw new IllegalStateException(
            "migration %d was issued during the build, and can have changed what the index uses; repeat the command"
                .formatted(version));
      }
    }
  }

  /** Does nothing once the migration has renamed the index. */
  void dropTemporaryIndex() throws SQLException {
    if (!connection.isClosed()) {
      session.dropIndex();
    }
  }
}
