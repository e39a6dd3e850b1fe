package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
  private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
  private volatile VersionVector flushed = VersionVector.EMPTY;
  private volatile VersionVector flushedApplied = VersionVector.EMPTY;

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

  /** Runs {@code action} once everything that is in the log now is on disk. */
  public void runAfterFlush(Runnable action) {
    actions.add(action);
  }

  /** Flushes if either version vector has grown. {@code connection} is in auto-commit mode. */
  public void run(Connection connection) throws SQLException {
    List<Runnable> dueActions = new ArrayList<>();
    actions.drainTo(dueActions);
    VersionVector logged = log.getLogged();
    VersionVector visible = applied.get();
    if (!logged.equals(flushed) || !visible.equals(flushedApplied)) {
      flushWal(connection);
      flushed = logged;
      flushedApplied = visible;
    }
    dueActions.forEach(Runnable::run);
  }

  /** A commit waits for all earlier WAL, but only if its transaction has written some itself. */
  public static void flushWal(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'rowship', '')");
  }
}
