package org.rowship.coordination.token;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
  /** The longest time from a record's creation to the last status change of its file. */
  private static final long MAX_WRITE_MILLIS = 1000;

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
    Path path = directory.resolve(OfficeDirectory.LINKS_FILE);
    file = new StateFile<>(path, LinkRecord.class);
    initial = file.read().filter(record -> isOriginalFile(path, record)).orElse(null);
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
              office.getSeenVersionVector().filterOffice(office.getOfficeId()),
              System.currentTimeMillis());
      file.write(written);
      if (System.currentTimeMillis() - written.writtenAtMillis() > MAX_WRITE_MILLIS) {
        // The file looks like a restored one, so the next call writes it again.
        written = null;
      }
    } else {
      file.write(written);
    }
  }

  /** No file copy can preserve the time of the last status change, even onto an existing file. */
  private static boolean isOriginalFile(Path path, LinkRecord record) {
    try {
      long changedAtMillis = ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis();
      return Math.abs(changedAtMillis - record.writtenAtMillis()) <= MAX_WRITE_MILLIS;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns whether the record of the previous session shows that no offline office is needed. */
  boolean provesOwnChanges(OwnChangeReport report) throws SQLException {
    return initial != null
        && initial.provesOwnChanges(
            markers.countOwnMarkers().earlierCount(), report, office.getAppliedVersionVector());
  }
}
