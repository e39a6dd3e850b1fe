package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.function.Consumer;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.VersionVector;

/** The database from which a {@link SnapshotSender} builds snapshots. */
public interface SnapshotSource {
  /** A connection for the duration of one request. */
  interface Session extends AutoCloseable {
    SnapshotStore getStore();

    /**
     * Stores the chunks of a snapshot that omits {@code since} and the keys outside {@code
     * subscription}, and passes its incomplete headers to {@code listener}.
     */
    SnapshotHeader buildSnapshot(
        VersionVector since, Subscription subscription, Consumer<SnapshotHeader> listener)
        throws SQLException, InterruptedException;

    @Override
    void close() throws SQLException;
  }

  Session openSession() throws SQLException;

  long estimateTableRowCount() throws SQLException;

  long estimateSnapshotRowCount(VersionVector since, Subscription subscription) throws SQLException;

  /** Returns the change that has written the membership row of {@code officeId}, if it has one. */
  VersionVector readMembershipChange(int officeId) throws SQLException;

  /** Runs a few statements without opening a connection. */
  void updateStore(StoreUpdate update) throws SQLException;

  /** A few calls of a store. */
  @FunctionalInterface
  interface StoreUpdate {
    void run(SnapshotStore store) throws SQLException;
  }
}
