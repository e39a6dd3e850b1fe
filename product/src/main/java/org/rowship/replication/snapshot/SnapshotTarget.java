package org.rowship.replication.snapshot;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.storage.log.ChannelStatus;

/** The database into which a {@link SnapshotReceiver} merges snapshots. Thread-safe. */
public interface SnapshotTarget {
  /** A merge that has started. */
  interface RunningMerge {
    TransferProgress getProgress();

    /** Returns why the merge keeps failing, or null. */
    @Nullable ChannelStatus getFailure();

    /** Returns a search for the rejected rows, or null unless a row has made the merge fail. */
    default @Nullable ApplyDryRun createDryRun() {
      return null;
    }
  }

  /**
   * Returns what {@code peerId} must know to choose between replay and a snapshot for this office.
   */
  Message.SnapshotPreference getPreference(int peerId);

  void recordPreference(int peerId, Message.SnapshotPreference preference) throws SQLException;

  /** See {@link ChangeObservers#hasObserver}. */
  default boolean hasObserver() {
    return false;
  }

  /** See {@link ChangeObservers#leadsToObserverByFallback}. */
  default boolean leadsToObserverByFallback(int peerId) {
    return false;
  }

  /**
   * Merges in the background, and runs {@code endAction} once {@code snapshot} is merged or
   * abandoned.
   */
  RunningMerge startMerge(int peerId, IncomingSnapshot snapshot, Runnable endAction);
}
