package org.rowship.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.database.Sql;
import org.rowship.log.KnowledgeStore;

/** Opens a snapshot together with the knowledge that describes it, unsealed changes included. */
public final class SnapshotKnowledge {
  private static final String OUTBOX_RANGES =
      """
      SELECT origin, min(counter), max(counter) FROM (
        SELECT origin, counter, counter - row_number() OVER (PARTITION BY origin ORDER BY counter) AS run
        FROM rowship.outbox WHERE table_id <> 0) o
      GROUP BY origin, run ORDER BY 1, 2
      """;

  private SnapshotKnowledge() {}

  /** Starts a repeatable read transaction on an auto-commit connection. */
  public static Knowledge beginSnapshot(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    // TRUNCATE and table rewrites ignore snapshots, so the outbox and migrations are locked before
    // the snapshot is taken.
    Sql.execute(
        connection,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK TABLE rowship.migration_column IN ACCESS SHARE MODE;"
            + " SAVEPOINT outbox_lock; LOCK TABLE rowship.outbox IN ACCESS SHARE MODE");
    Knowledge knowledge = readKnowledge(connection);
    // This releases the outbox's lock and keeps the snapshot.
    Sql.execute(connection, "ROLLBACK TO outbox_lock; RELEASE outbox_lock");
    return knowledge;
  }

  /** The outbox is read first, so that a change that is sealed meanwhile is not missed. */
  public static Knowledge readKnowledge(Connection connection) throws SQLException {
    Knowledge.Builder knowledge = new Knowledge.Builder();
    Sql.forEachRow(
        connection,
        OUTBOX_RANGES,
        row -> knowledge.add(row.getLong(1), CounterSet.ofRange(row.getLong(2), row.getLong(3))));
    knowledge.add(KnowledgeStore.APPLIED.read(connection));
    return knowledge.build();
  }
}
