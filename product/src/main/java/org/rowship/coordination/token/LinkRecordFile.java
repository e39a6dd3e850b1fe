package org.rowship.coordination.token;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.MarkerCounts;
import org.rowship.core.token.LinkRecord;
import org.rowship.core.token.OwnChangeReport;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.StateFile;
import org.rowship.replication.progress.OfficeProgress;

/** Keeps the {@link LinkRecord}. Only one thread uses it. */
public final class LinkRecordFile {
  private final StateFile<LinkRecord> file;
  private final OfficeProgress office;
  private final MarkerCounter markers;
  private final @Nullable LinkRecord initial;
  private @Nullable LinkRecord written;

  /** Counts this office's history markers. */
  @FunctionalInterface
  public interface MarkerCounter {
    MarkerCounts countOwnMarkers() throws SQLException;
  }

  public LinkRecordFile(Path directory, OfficeProgress office, MarkerCounter markers) {
    this.office = office;
    this.markers = markers;
    file = new StateFile<>(directory.resolve(OfficeDirectory.LINKS_FILE), LinkRecord.class);
    initial = file.read().orElse(null);
    // A suspended session ships changes, and does not update the record.
    file.delete();
  }

  /** Writes the record if a link has opened or closed. The office must have all its own changes. */
  void updateRecord() throws SQLException {
    long markerCount = markers.countOwnMarkers().totalCount();
    Set<Integer> openIds = office.getLinkPeers().openIds();
    if (written == null
        || written.markerCount() != markerCount
        || !written.openIds().equals(openIds)) {
      written =
          new LinkRecord(
              markerCount,
              openIds,
              office.getSeenVersionVector().filterOffice(office.getOfficeId()));
    }
    file.write(written);
  }

  /** Returns whether the record of the previous session shows that no offline office is needed. */
  boolean provesOwnChanges(OwnChangeReport report) throws SQLException {
    return initial != null
        && initial.provesOwnChanges(
            markers.countOwnMarkers().earlierCount(), report, office.getAppliedVersionVector());
  }
}
