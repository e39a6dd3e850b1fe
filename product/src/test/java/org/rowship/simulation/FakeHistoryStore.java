package org.rowship.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.recovery.HistoryStore;
import org.rowship.coordination.recovery.OwnHistory;
import org.rowship.core.change.Change;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.snapshot.SnapshotSamples;

/** The tables of the history checks. {@link StorageContract} compares it with PostgreSQL. */
record FakeHistoryStore(FakeDatabase database, Membership membership, Fault fault)
    implements HistoryStore, HistoryStore.Pool {
  @Override
  public <T> T call(Query<T> query) throws SQLException {
    int unflushedCount = database.getUnflushedCount();
    T result = query.run(this);
    if (database.getUnflushedCount() > unflushedCount) {
      database.flushCommits();
    }
    return result;
  }

  /** The only transaction that throws has written nothing but requests. */
  @Override
  public <T> T callInTransaction(Query<T> query) throws SQLException {
    Map<Long, ComparisonRequest> requests = Map.copyOf(database.visible.requests);
    try {
      return call(query);
    } catch (LinkException e) {
      database.commitAsynchronously(
          disk -> {
            disk.requests.clear();
            disk.requests.putAll(requests);
          });
      database.flushCommits();
      throw e;
    }
  }

  @Override
  public List<Long> readPositions(int channel, long endPosition, int maxCount) {
    return database.visible.entries.headMap(endPosition, false).descendingMap().values().stream()
        .filter(entry -> entry.segment().getChannel() == channel)
        .limit(maxCount)
        .map(entry -> entry.end().position())
        .toList();
  }

  @Override
  public NavigableMap<Long, Sample> readArchive(int channel) {
    return new TreeMap<>(database.visible.getSamples(channel));
  }

  @Override
  public void insertSample(long position, Sample sample) {
    database.commitAsynchronously(
        disk -> disk.getSamples(sample.id().getOfficeId()).putIfAbsent(position, sample));
  }

  @Override
  public void deleteSamples(int channel, long firstPosition, long lastPosition) {
    database.commitAsynchronously(
        disk ->
            disk.getSamples(channel)
                .keySet()
                .removeIf(position -> position >= firstPosition && position <= lastPosition));
  }

  /** Models the archiving at the end of a snapshot's merge. */
  void insertSnapshotSample(Sample sample) {
    int channel = sample.id().getOfficeId();
    long position = readArchive(channel).keySet().stream().reduce(0L, Math::min) - 1;
    insertSample(position, sample);
    deleteSamples(channel, position + SnapshotSamples.MAX_SAMPLE_COUNT, -1);
  }

  @Override
  public List<Sample> findStoredSamples(VersionVector candidates) {
    return selectLastSamples(findHeads(candidates), 1);
  }

  @Override
  public List<Integer> readMovedOfficeIds(VersionVector acknowledged) {
    if (fault == Fault.IGNORE_MOVES_BESIDE_MARK && !acknowledged.isEmpty()) {
      return List.of();
    }
    return membership.readMovedOfficeIds(database.visible, acknowledged);
  }

  @Override
  public Map<Integer, SnapshotHeader> readSentSnapshots() {
    return new FakeLogStorage(database).readHeaders();
  }

  /** The simulation closes no gap without proof. */
  @Override
  public VersionVector findHiddenChanges(int peerId, VersionVector claimed) {
    return VersionVector.EMPTY;
  }

  @Override
  public VersionVector readOwnChanges(OwnHistory kind) {
    return database.visible.ownChanges.getOrDefault(kind, VersionVector.EMPTY);
  }

  @Override
  public void addOwnChanges(OwnHistory kind, VersionVector changes) {
    database.commitAsynchronously(
        disk -> disk.ownChanges.merge(kind, changes, VersionVector::union));
  }

  @Override
  public Map<Integer, VersionVector> readBaselines() {
    return new TreeMap<>(database.visible.baselines);
  }

  @Override
  public void writeBaseline(int peerId, VersionVector baseline) {
    database.commitAsynchronously(disk -> disk.baselines.put(peerId, baseline));
  }

  @Override
  public void deleteBaseline(int peerId) {
    database.commitAsynchronously(disk -> disk.baselines.remove(peerId));
  }

  @Override
  public List<Request> readRequests(int peerId) {
    List<Request> requests = new ArrayList<>();
    findRequests(peerId)
        .forEach(
            (id, request) ->
                requests.add(new Request(id, request.unproven(), request.needsStaging())));
    requests.removeIf(request -> request.changes().isEmpty());
    return requests;
  }

  @Override
  public void insertRequest(int peerId, VersionVector changes, boolean needsStaging) {
    addRequest(
        new ComparisonRequest(peerId, changes, VersionVector.EMPTY, needsStaging, List.of()));
  }

  @Override
  public void deleteRequest(long requestId) {
    database.commitAsynchronously(disk -> disk.requests.remove(requestId));
  }

  @Override
  public void stageRows(long requestId, VersionVector ids) throws SQLException {
    Disk disk = database.visible;
    VersionVector unapplied = ids.subtract(disk.getVisibleVersionVector());
    writeRequest(
        requestId, disk.requests.get(requestId).withStagedRows(selectStagedRows(ids, unapplied)));
  }

  private List<Change> selectStagedRows(VersionVector headIds, VersionVector loggedIds)
      throws SQLException {
    List<Change> logged = new FakeLogStorage(database).readLoggedChanges(loggedIds);
    Set<ChangeId> replacedIds = logged.stream().map(Change::base).collect(Collectors.toSet());
    return Stream.concat(findHeads(headIds).stream(), logged.stream())
        .filter(change -> fault != Fault.SKIP_STAGING)
        .filter(change -> !replacedIds.contains(change.id()))
        .toList();
  }

  @Override
  public List<Sample> readStagedSamples(int peerId, int maxCount) {
    return selectLastSamples(
        findRequests(peerId).values().stream()
            .flatMap(request -> request.stagedRows().stream())
            .toList(),
        maxCount);
  }

  @Override
  public void deleteStagedRows(int peerId, VersionVector ids) {
    findRequests(peerId)
        .forEach(
            (id, request) -> {
              if (!request.needsStaging()) {
                writeRequest(
                    id,
                    request.withStagedRows(
                        request.stagedRows().stream()
                            .filter(row -> !ids.contains(row.id()))
                            .toList()));
              }
            });
  }

  @Override
  public Map<Integer, MarkerDigest> readMarkerDigests() {
    Map<Integer, MarkerDigest> digests = new TreeMap<>();
    for (Marker marker : database.visible.markers) {
      int creatorId = marker.getCreatorId();
      digests.put(creatorId, digests.getOrDefault(creatorId, MarkerDigest.EMPTY).addMarker(marker));
    }
    return digests;
  }

  @Override
  public List<Marker> readMarkers(int creatorId, long firstIndex, long lastIndex) {
    return database.visible.markers.stream()
        .filter(marker -> marker.getCreatorId() == creatorId)
        .limit(lastIndex)
        .skip(firstIndex - 1)
        .toList();
  }

  @Override
  public Set<Long> findMarkerIds(List<Long> markerIds) {
    return database.visible.markers.stream()
        .map(Marker::id)
        .filter(Set.copyOf(markerIds)::contains)
        .collect(Collectors.toCollection(HashSet::new));
  }

  @Override
  public void recordLostMarker() {
    // This simulation has no token fence.
  }

  @Override
  public void insertMarker(Marker marker, long arrivalIndex) {
    database.commitAsynchronously(disk -> disk.markers.add(marker));
  }

  @Override
  public void insertDispute(int creatorId, VersionVector ids, boolean includesReplaced)
      throws SQLException {
    addRequest(
        new ComparisonRequest(
            -creatorId,
            ids,
            VersionVector.EMPTY,
            false,
            selectStagedRows(
                ids,
                includesReplaced
                    ? ids
                    : ids.subtract(database.visible.getVisibleVersionVector()))));
  }

  @Override
  public List<Integer> readDisputeCreatorIds() {
    return database.visible.requests.values().stream()
        .map(request -> -request.peerId())
        .filter(creatorId -> creatorId > 0)
        .distinct()
        .toList();
  }

  /** {@link AntiEntropy} publishes the remaining rows. */
  @Override
  public void publishDispute(long requestId, VersionVector proven) {
    ComparisonRequest request = database.visible.requests.get(requestId);
    writeRequest(
        requestId,
        request
            .withPeerId(Office.NONE)
            .withStagedRows(
                request.stagedRows().stream().filter(row -> !proven.contains(row.id())).toList()));
  }

  @Override
  public boolean hasOutdatedOffices() {
    return membership.hasOutdatedOffice || fault == Fault.SKIP_MARKERS;
  }

  @Override
  public boolean hasRows() {
    return database.visible.hasRows;
  }

  @Override
  public boolean isRetired() {
    return false;
  }

  @Override
  public void writeHalt(Halt halt) {
    database.visible.halt = halt;
  }

  /** Returns the IDs that a snapshot must not claim to a receiver that knows them. */
  VersionVector readDoubtfulClaims() {
    return collectIds(ComparisonRequest::hidden);
  }

  /** Returns the IDs of repaired rows that {@code peerId} may still claim and lack. */
  VersionVector readRepairedChanges(int peerId) {
    return findRequests(peerId).values().stream()
        .map(ComparisonRequest::hidden)
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  VersionVector collectIds(Function<ComparisonRequest, VersionVector> getter) {
    return database.visible.requests.values().stream()
        .map(getter)
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  void addRequest(ComparisonRequest request) {
    writeRequest(database.visible.requests.keySet().stream().reduce(0L, Math::max) + 1, request);
  }

  Map<Long, ComparisonRequest> findRequests(int peerId) {
    return new TreeMap<>(
        Maps.filterValues(database.visible.requests, request -> request.peerId() == peerId));
  }

  void writeRequest(long requestId, ComparisonRequest request) {
    database.commitAsynchronously(disk -> disk.requests.put(requestId, request));
  }

  private List<Change> findHeads(VersionVector ids) {
    return database.visible.rows.values().stream()
        .flatMap(row -> row.toHeads().getHeads().stream())
        .filter(head -> ids.contains(head.id()))
        .toList();
  }

  private static List<Sample> selectLastSamples(List<Change> changes, int countPerOrigin) {
    return Multimaps.index(changes, change -> change.id().origin()).asMap().values().stream()
        .flatMap(
            group ->
                group.stream()
                    .sorted(Comparator.comparing(Change::id).reversed())
                    .limit(countPerOrigin))
        .map(change -> new Sample(change.id(), change.stamp().editedAtMicros()))
        .toList();
  }
}
