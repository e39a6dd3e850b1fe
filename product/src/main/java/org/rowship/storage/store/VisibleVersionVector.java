package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Opens a snapshot together with the version vector that describes it, uncaptured changes included.
 */
public final class VisibleVersionVector {
  private static final String OUTBOX_RANGES =
      """
      SELECT origin, min(counter), max(counter) FROM (
        SELECT origin, counter, counter - row_number() OVER (PARTITION BY origin ORDER BY counter) AS run
        FROM rowship.outbox WHERE table_id <> 0) o
      GROUP BY origin, run ORDER BY 1, 2
      """;

  private VisibleVersionVector() {}

  /** Starts a repeatable read transaction on an auto-commit connection. */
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
    VersionVector.Builder versionVector = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        OUTBOX_RANGES,
        row ->
            versionVector.add(row.getLong(1), CounterSet.ofRange(row.getLong(2), row.getLong(3))));
    versionVector.add(VersionVectorStore.APPLIED.read(connection));
    return versionVector.build();
  }
}
