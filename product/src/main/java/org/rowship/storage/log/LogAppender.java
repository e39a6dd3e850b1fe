package org.rowship.storage.log;

import java.sql.SQLException;
import java.util.List;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.MvccSnapshot;

/**
 * Writes to the log's storage. Each write is atomic, and a crash can lose the newest unflushed
 * ones.
 */
public interface LogAppender {
  /** A chunk and the office that it came from. */
  record SourcedChunk(Message.Chunk chunk, int sourceId) {}

  /** Ignores the chunks that are already stored. */
  void insertChunks(List<SourcedChunk> chunks) throws SQLException;

  /** Also adds {@code captured} to the stored applied version vector. */
  void insertEntries(List<LogEntry> entries, VersionVector captured) throws SQLException;

  /** Makes each earlier commit of the database durable. */
  void flushCommits() throws SQLException;

  MvccSnapshot readMvccSnapshot() throws SQLException;
}
