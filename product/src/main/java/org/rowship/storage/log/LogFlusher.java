package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * Flushes the log to disk behind its writer, so that no change waits for a disk on its way. A crash
 * of the database can lose the entries since the last flush. Their source still has them: the mark
 * of a neighbor and the replication slot advance only after the flush.
 */
public final class LogFlusher {
  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private volatile VersionVector flushed = VersionVector.EMPTY;
  private volatile VersionVector flushedApplied = VersionVector.EMPTY;

  /** Makes each earlier commit of the database durable. */
  @FunctionalInterface
  public interface Flush {
    void flushCommits() throws SQLException;
  }

  public LogFlusher(SegmentLog log, AppliedVersionVector applied) {
    this.log = log;
    this.applied = applied;
  }

  /** Returns the part of the log's version vector that is known to survive a crash. */
  public VersionVector getFlushed() {
    return flushed;
  }

  /** Returns the part of the applied version vector that is still in the tables after a crash. */
  public VersionVector getFlushedApplied() {
    return flushedApplied;
  }

  /** Flushes if either version vector has grown. */
  public void run(Flush flush) throws SQLException {
    VersionVector logged = log.getLogged();
    VersionVector visible = applied.get();
    if (!logged.equals(flushed) || !visible.equals(flushedApplied)) {
      log.addCheckpoint();
      flush.flushCommits();
      flushed = logged;
      flushedApplied = visible;
    }
  }

  /** A commit waits for all earlier WAL, but only if its transaction has written some itself. */
  public static void flushWal(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'rowship', '')");
  }
}
