package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Opens a snapshot together with the version vector that describes it, uncaptured changes included.
 */
public final class VisibleVersionVector {
  private VisibleVersionVector() {}

  /**
   * Starts a repeatable read transaction. The connection has at most taken table locks since its
   * last commit.
   */
  public static VersionVector beginSnapshot(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    // TRUNCATE and table rewrites ignore snapshots, so the outbox and migrations are locked before
    // the snapshot is taken.
    Sql.execute(
        connection,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK TABLE rowship.migration_column IN ACCESS SHARE MODE;"
            + " SAVEPOINT outbox_lock; LOCK TABLE rowship.outbox IN ACCESS SHARE MODE");
    VersionVector versionVector = readVersionVector(connection);
    // This releases the outbox's lock and keeps the snapshot.
    Sql.execute(connection, "ROLLBACK TO outbox_lock; RELEASE outbox_lock");
    return versionVector;
  }

  /** The outbox is read first, so that a change that is captured meanwhile is not missed. */
  public static VersionVector readVersionVector(Connection connection) throws SQLException {
    return OutboxStore.readChangeIds(connection, 1, Long.MAX_VALUE)
        .union(VersionVectorStore.APPLIED.read(connection));
  }
}
