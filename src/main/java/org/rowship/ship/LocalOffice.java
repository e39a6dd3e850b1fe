package org.rowship.ship;

import org.rowship.catalog.CatalogCache;
import org.rowship.log.AppliedKnowledge;
import org.rowship.log.LogFlusher;
import org.rowship.log.LogWriter;
import org.rowship.log.Marks;
import org.rowship.log.SegmentLog;
import org.rowship.recovery.HistoryGuard;
import org.rowship.transfer.StateReceiver;
import org.rowship.transfer.StateSender;

/** The parts of this office that a peer session reads and writes. */
public record LocalOffice(
    long origin,
    CatalogCache catalogs,
    SegmentLog log,
    LogWriter writer,
    LogFlusher flusher,
    AppliedKnowledge applied,
    Marks marks,
    StateSender stateSender,
    StateReceiver stateReceiver,
    HistoryGuard historyGuard) {}
