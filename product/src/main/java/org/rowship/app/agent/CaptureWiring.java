package org.rowship.app.agent;

import java.time.Duration;
import org.rowship.replication.capture.CaptureMaintenance;
import org.rowship.replication.capture.DecodedTables;
import org.rowship.replication.capture.GapCloser;
import org.rowship.replication.capture.SegmentWriter;

/** Starts the periodic jobs of capture. */
final class CaptureWiring {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SLOT_CHECK_INTERVAL = Duration.ofSeconds(1);

  private CaptureWiring() {}

  static void start(OfficeContext office, SegmentWriter segmentWriter) {
    GapCloser gapCloser = new GapCloser(office.officeId, office.origin, office.log, office.writer);
    office.scheduler.schedule("gap-closer", OfficeContext.REFRESH_INTERVAL, gapCloser::run);
    office.scheduler.schedule(
        "decoded-tables", SLOT_CHECK_INTERVAL, new DecodedTables()::switchTables);
    office.scheduler.schedule(
        "capture-maintenance",
        MAINTENANCE_INTERVAL,
        new CaptureMaintenance(office.log, office.applied, segmentWriter)::run);
  }
}
