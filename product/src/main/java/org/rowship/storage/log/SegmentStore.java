package org.rowship.storage.log;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.rowship.core.segment.ChannelPosition;

/** Reads the log's committed segments and chunks. Thread-safe. */
public interface SegmentStore {
  /**
   * Returns a mutable list of a channel's next entries: at least one if there is one, and about
   * {@code maxBytes}.
   */
  List<LogEntry> readEntries(int channel, long afterPosition, int maxCount, int maxBytes)
      throws SQLException;

  Map<Integer, ChannelPosition> readChannelEnds() throws SQLException;

  /**
   * Returns one chunk, or nothing if retention has deleted it. It throws {@code
   * MalformedDataException} for a damaged one, after deleting its payload if that is a snapshot.
   */
  List<byte[]> readChunk(long payloadId, int index) throws SQLException;

  /**
   * Returns the number of stored chunks of each payload that {@code officeId} has received and
   * whose segment is not in the log.
   */
  Map<Long, Integer> readChunkCounts(int officeId) throws SQLException;
}
