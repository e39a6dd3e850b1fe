package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.Collection;
import org.rowship.core.version.VersionVector;

/** What {@code office recover} keeps of the history of a copy that it discards. */
public final class DiscardedHistory {
  private DiscardedHistory() {}

  /**
   * The copy may have shipped its ambiguous changes to each present or former neighbor but the one
   * that halted it. So their rows are compared by content, and give no first copy.
   *
   * @param visible the changes in the copy's tables
   * @param readerIds the readers of the log that have a mark
   */
  public static void recordAmbiguousChanges(
      HistoryStore store,
      Halt halt,
      int officeId,
      VersionVector visible,
      Collection<Integer> readerIds)
      throws SQLException {
    VersionVector ambiguous =
        visible.filterOffice(halt.fork().officeId()).subtract(halt.fork().common());
    for (int peerId : readerIds) {
      if (peerId > 0 && peerId != officeId && peerId != halt.peerId()) {
        new UnprovenHistory(store, peerId).recordChanges(ambiguous, /* needsStaging= */ true);
      }
    }
  }
}
