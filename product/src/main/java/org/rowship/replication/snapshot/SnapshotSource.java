package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.VersionVector;

/** The database from which a {@link SnapshotSender} builds snapshots. */
public interface SnapshotSource {
  /**
   * A snapshot of the keys in {@code subscription}. {@code listener} gets its incomplete headers.
   */
  record Output(Subscription subscription, Consumer<SnapshotHeader> listener) {}

  /** A connection for the duration of one request. */
  interface Session extends AutoCloseable {
    SnapshotStore getStore();

    /**
     * Reads the tables once, and stores for each of {@code outputs} the chunks of a snapshot that
     * omits {@code since}. Several outputs must each have a subscription.
     *
     * @return the complete headers, in the order of {@code outputs}
     */
    List<SnapshotHeader> buildSnapshots(VersionVector since, List<Output> outputs)
        throws SQLException, InterruptedException;

    @Override
    void close() throws SQLException;
  }

  Session openSession() throws SQLException;

  long estimateTableRowCount() throws SQLException;

  long estimateSnapshotRowCount(VersionVector since, Subscription subscription) throws SQLException;

  /** Returns the change that has written the membership row of {@code officeId}, if it has one. */
  VersionVector readMembershipChange(int officeId) throws SQLException;

  /** Returns the exported first copy of {@code officeId}, or null. */
  default @Nullable SnapshotHeader readExport(int officeId) throws SQLException {
    return null;
  }

  /** Returns whether this office has a migration that a snapshot of {@code covered} precedes. */
  default boolean hasLaterMigration(VersionVector covered) throws SQLException {
    return false;
  }

  /** Runs a few statements without opening a connection. */
  void updateStore(StoreUpdate update) throws SQLException;

  /** A few calls of a store. */
  @FunctionalInterface
  interface StoreUpdate {
    void run(SnapshotStore store) throws SQLException;
  }
}
