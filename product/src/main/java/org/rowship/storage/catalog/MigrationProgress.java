package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * The progress of migrations in a set of offices.
 *
 * @param minApplied the last version that each of the offices has run, with its constraints and
 *     indexes
 * @param maxReceived the last version that any of the offices has received or issued
 */
public record MigrationProgress(int minApplied, int maxReceived) {
  /** The versions of no office, and the identity of {@link #merge}. */
  public static final MigrationProgress EMPTY = new MigrationProgress(Integer.MAX_VALUE, 0);

  /** Returns the versions of the office of {@code connection}. */
  public static MigrationProgress read(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT least(max(version) FILTER (WHERE applied_at IS NOT NULL), (SELECT min(version) - 1 FROM rowship.deferred_constraint), (SELECT min(version) - 1 FROM rowship.detached_partition), (SELECT min(version) - 1 FROM rowship.index_build)), max(version) FROM rowship.migration",
        row -> new MigrationProgress(row.getInt(1), row.getInt(2)));
  }

  /** Also counts the migration that must follow while a table is being removed. */
  public static MigrationProgress readWithRemoval(Connection connection) throws SQLException {
    // It is read first, so that a removal which ends in between is not counted twice.
    MigrationProgress progress = read(connection);
    return WriteRefusal.readTableNames(connection).isEmpty()
        ? progress
        : progress.merge(new MigrationProgress(progress.minApplied, progress.minApplied + 1));
  }

  /** Returns whether a partition has expired whose late edits and tombstones are still there. */
  public static boolean hasDetachedPartition(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.detached_partition)");
  }

  public MigrationProgress merge(MigrationProgress other) {
    return new MigrationProgress(
        Math.min(minApplied, other.minApplied), Math.max(maxReceived, other.maxReceived));
  }
}
