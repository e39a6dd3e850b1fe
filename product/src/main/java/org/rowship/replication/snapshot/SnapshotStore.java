package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.Map;
import org.rowship.core.segment.SnapshotHeader;

/**
 * The complete snapshot that each office has yet to merge. A snapshot's chunks are deleted with its
 * last entry.
 */
public interface SnapshotStore {
  /** Returns the ID of the entry that holds the exported first copy of {@code officeId}. */
  static int getExportId(int officeId) {
    return -officeId;
  }

  static boolean isExportId(int entryId) {
    return entryId < 0;
  }

  Map<Integer, SnapshotHeader> readHeaders() throws SQLException;

  /** Replaces the entry of {@code officeId}. */
  void assignSnapshot(int officeId, SnapshotHeader header) throws SQLException;

  void deleteEntry(int officeId) throws SQLException;
}
