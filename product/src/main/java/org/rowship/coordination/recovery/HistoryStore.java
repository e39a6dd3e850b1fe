package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.version.VersionVector;

/** What the history checks read and write in the database. */
public interface HistoryStore {
  /** Lends a store to one thread. */
  interface Pool {
    /** Commits each write of {@code query} by itself. */
    <T> T call(Query<T> query) throws SQLException;

    /** Commits all writes of {@code query} together, or none if it throws. */
    <T> T callInTransaction(Query<T> query) throws SQLException;

    default void run(Update update) throws SQLException {
      call(
          store -> {
            update.run(store);
            return store;
          });
    }
  }

  /** Work on one store, without a result. */
  @FunctionalInterface
  interface Update {
    void run(HistoryStore store) throws SQLException;
  }

  /** Work on one store. */
  @FunctionalInterface
  interface Query<T> {
    T run(HistoryStore store) throws SQLException;
  }

  /**
   * Asks for a comparison with a neighbor, because {@code changes} are unproven.
   *
   * @param needsStaging whether their rows have yet to be staged
   */
  record Request(long id, VersionVector changes, boolean needsStaging) {}

  /** Returns the positions of the log entries before {@code endPosition}, newest first. */
  List<Long> readPositions(int channel, long endPosition, int maxCount) throws SQLException;

  /** Returns the archive's samples by position. Those from snapshots have negative positions. */
  NavigableMap<Long, Sample> readArchive(int channel) throws SQLException;

  /** Does nothing if the sample's channel has a sample at {@code position}. */
  void insertSample(long position, Sample sample) throws SQLException;

  void deleteSamples(int channel, long firstPosition, long lastPosition) throws SQLException;

  /**
   * Returns, for each origin and range of counters, the last of {@code candidates} that is still a
   * row, a tombstone or a loser. It scans all tables, so it is for changes whose segments are
   * deleted.
   */
  List<Sample> findStoredSamples(VersionVector candidates) throws SQLException;

  /** Returns the offices with a move whose change ID is not in {@code acknowledged}. */
  List<Integer> readMovedOfficeIds(VersionVector acknowledged) throws SQLException;

  /** Returns the stored snapshots by their receiver's ID. */
  Map<Integer, SnapshotHeader> readSentSnapshots() throws SQLException;

  /** Returns those {@code claimed} IDs that this office has closed as gaps without proof. */
  VersionVector findHiddenChanges(int peerId, VersionVector claimed) throws SQLException;

  VersionVector readOwnChanges(OwnHistory kind) throws SQLException;

  /** Calls for one {@code kind} must not overlap. */
  void addOwnChanges(OwnHistory kind, VersionVector changes) throws SQLException;

  /** Returns the stored {@link LinkBaselines} by the neighbor's ID. */
  Map<Integer, VersionVector> readBaselines() throws SQLException;

  void writeBaseline(int peerId, VersionVector baseline) throws SQLException;

  void deleteBaseline(int peerId) throws SQLException;

  List<Request> readRequests(int peerId) throws SQLException;

  void insertRequest(int peerId, VersionVector changes, boolean needsStaging) throws SQLException;

  /** Also deletes the request's staged rows. */
  void deleteRequest(long requestId) throws SQLException;

  /** Copies the heads and the unapplied changes that have one of {@code ids}. */
  void stageRows(long requestId, VersionVector ids) throws SQLException;

  /** Returns the last {@code maxCount} rows of each origin and range of counters. */
  List<Sample> readStagedSamples(int peerId, int maxCount) throws SQLException;

  void deleteStagedRows(int peerId, VersionVector ids) throws SQLException;

  /** Returns the digest of the stored markers for each creator's ID. */
  Map<Integer, MarkerDigest> readMarkerDigests() throws SQLException;

  /** Returns the creator's markers in the order of their arrival, which counts from 1. */
  List<Marker> readMarkers(int creatorId, long firstIndex, long lastIndex) throws SQLException;

  /** Returns a mutable set of those {@code markerIds} that are stored. */
  Set<Long> findMarkerIds(List<Long> markerIds) throws SQLException;

  void insertMarker(Marker marker, long arrivalIndex) throws SQLException;

  /** Records a sign of a restore, because another office has a marker that this office has lost. */
  void recordLostMarker() throws SQLException;

  /**
   * Inserts a request for the negated {@code creatorId}, and stages the heads and the unapplied
   * changes among {@code ids}. With {@code includesReplaced}, it stages all that the log has.
   */
  void insertDispute(int creatorId, VersionVector ids, boolean includesReplaced)
      throws SQLException;

  List<Integer> readDisputeCreatorIds() throws SQLException;

  /** Deletes the request, and publishes its staged rows except {@code proven} as conflicts. */
  void publishDispute(long requestId, VersionVector proven) throws SQLException;

  /** Returns whether an active office runs a format before 5. */
  boolean hasOutdatedOffices() throws SQLException;

  boolean hasRows() throws SQLException;

  boolean isRetired() throws SQLException;

  void writeHalt(Halt halt) throws SQLException;
}
