package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import org.rowship.core.delta.DeltaContext;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.SnapshotReceiver;
import org.rowship.replication.snapshot.SnapshotSender;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.LogFlusher;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/** The parts of this office that a peer session reads and writes. */
public record LocalOffice(
    long origin,
    CatalogCache catalogs,
    SegmentLog log,
    LogWriter writer,
    LogFlusher flusher,
    AppliedVersionVector applied,
    Marks marks,
    HelloListener helloListener,
    SnapshotSender snapshotSender,
    SnapshotReceiver snapshotReceiver,
    HistoryCheck historyCheck,
    SubsetContext subsets,
    DeltaContext deltas,
    boolean forcesThinLinks,
    Ticker ticker) {
  /** Learns what a peer has logged, before anything is shipped to it. */
  @FunctionalInterface
  public interface HelloListener {
    void recordHello(int peerId, VersionVector peerLogged) throws SQLException;
  }
}
