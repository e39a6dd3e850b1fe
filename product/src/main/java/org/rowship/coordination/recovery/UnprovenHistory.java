package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import org.rowship.coordination.recovery.HistoryStore.Request;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.LinkException;

/**
 * Changes whose IDs a neighbor claims: this office's own without proof that it has the same
 * changes, and relayed ones that it contradicts. Anti-entropy compares the copies by content. A
 * snapshot merge could replace such a change before that, so its row is first staged, and published
 * as a conflict if it has been replaced.
 */
record UnprovenHistory(HistoryStore store, int peerId) {
  VersionVector readChanges() throws SQLException {
    return store.readRequests(peerId).stream()
        .map(Request::changes)
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  void recordChanges(VersionVector changes, boolean needsStaging) throws SQLException {
    VersionVector newChanges = changes.subtract(readChanges());
    if (!newChanges.isEmpty()) {
      store.insertRequest(peerId, newChanges, needsStaging);
    }
  }

  /**
   * Deletes the requests and staged rows that a later hello has brought a sample for, and returns
   * their changes.
   */
  VersionVector withdrawRequests(Predicate<VersionVector> hasSample) throws SQLException {
    VersionVector withdrawn = VersionVector.EMPTY;
    for (Request request : store.readRequests(peerId)) {
      if (hasSample.test(request.changes())) {
        withdrawn = withdrawn.union(request.changes());
        store.deleteRequest(request.id());
      }
    }
    return withdrawn;
  }

  /** Returns the IDs of the requests whose rows have yet to be staged. */
  List<Long> listUnstagedIds() throws SQLException {
    return store.readRequests(peerId).stream()
        .filter(Request::needsStaging)
        .map(Request::id)
        .toList();
  }

  void deleteUnstagedRequests() throws SQLException {
    for (long requestId : listUnstagedIds()) {
      store.deleteRequest(requestId);
    }
  }

  /** Stages the heads whose unproven IDs are in {@code claimed}. */
  void stageRows(VersionVector claimed) throws SQLException {
    for (Request request : store.readRequests(peerId)) {
      VersionVector shared = request.changes().intersect(claimed);
      if (!request.needsStaging() || shared.isEmpty()) {
        continue;
      } else if (!store.hasRows()) {
        throw new LinkException(
            "office %d may have reused change IDs, so this office takes its first copy from the neighbor that halted it"
                .formatted(peerId));
      }
      store.stageRows(request.id(), shared);
    }
  }
}
