package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.Map;
import org.rowship.core.segment.SnapshotHeader;

/**
 * The complete snapshot that each office has yet to merge. A snapshot's chunks are deleted with its
 * last entry.
 */
public interface SnapshotStore {
  Map<Integer, SnapshotHeader> readHeaders() throws SQLException;

  /** Replaces the entry of {@code officeId}. */
  void assignSnapshot(int officeId, SnapshotHeader header) throws SQLException;

  void deleteEntry(int officeId) throws SQLException;
}
