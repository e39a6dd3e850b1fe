package org.rowship.replication.ship;

import org.rowship.replication.capture.UnloggedChanges;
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
    UnloggedChanges unloggedChanges,
    SnapshotSender snapshotSender,
    SnapshotReceiver snapshotReceiver,
    HistoryCheck historyCheck) {}
