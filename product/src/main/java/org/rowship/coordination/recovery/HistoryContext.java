package org.rowship.coordination.recovery;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.progress.OfficeProgress;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/** The parts of this office that the history checks use. */
public record HistoryContext(
    OfficeProgress office,
    SegmentLog log,
    Marks marks,
    HistoryStore.Pool stores,
    SampleClient client,
    Ticker ticker) {
  /**
   * Returns the own changes that the log has, or has deleted unacknowledged. It omits those that a
   * snapshot has brought back.
   */
  VersionVector readShippableChanges() throws SQLException {
    return log.getLogged()
        .subtract(log.getLogStart())
        .filterOffice(office.getOfficeId())
        .union(stores.call(store -> store.readOwnChanges(OwnHistory.DISCARDED)));
  }

  List<Sample> readArchivedSamples(int channel) throws SQLException {
    return List.copyOf(stores.call(store -> store.readArchive(channel)).values());
  }
}
