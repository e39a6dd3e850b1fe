package org.rowship.coordination.recovery;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.rowship.coordination.adoption.AdoptionPublisher;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.MarkerDigest;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.snapshot.OutgoingSnapshots;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.LogRetention;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.storage.store.StoredChanges;

/** The SQL of the history checks. */
public record PostgresHistoryStore(Connection connection) implements HistoryStore {
  private static final String IS_STAGED =
      "unproven_origin IS NOT NULL AND origin IN (SELECT staged_origin FROM rowship.comparison_request WHERE peer_id = ?)";

  private static final String LAST_STAGED_CHANGES =
      """
      SELECT unproven_origin, unproven_counter, (extract(epoch FROM edited_at - '2000-01-01 UTC') * 1e6)::int8 FROM (
        SELECT unproven_origin, unproven_counter, edited_at,
          row_number() OVER (PARTITION BY unproven_origin, unproven_counter < %s ORDER BY unproven_counter DESC) AS row_number
        FROM rowship.adopted_row WHERE %s) a
      WHERE row_number <= ?
      """
          .formatted(CounterBlocks.FIRST_COUNTER, IS_STAGED);

  public static Pool createPool(ConnectionPool connections) {
    return new Pool() {
      @Override
      public <T> T call(Query<T> query) throws SQLException {
        return connections.call(connection -> query.run(new PostgresHistoryStore(connection)));
      }

      @Override
      public <T> T callInTransaction(Query<T> query) throws SQLException {
        return connections.call(
            connection -> {
              connection.setAutoCommit(false);
              T result = query.run(new PostgresHistoryStore(connection));
              connection.commit();
              return result;
            });
      }
    };
  }

  /** Runs {@code archive} in each transaction that deletes segments. */
  public static LogRetention.Listener createRetentionListener(
      SampleArchive archive, IntPredicate isNeighbor) {
    return new LogRetention.Listener() {
      @Override
      public void beforeDiscard(
          Connection connection, int channel, long endPosition, List<Long> peerPositions)
          throws SQLException {
        archive.archiveSamples(
            new PostgresHistoryStore(connection), channel, endPosition, peerPositions);
        if (isNeighbor.test(channel)) {
          NeighborSampleArchive.archiveSamples(
              connection, channel, endPosition, archive.log().getLogStart());
        }
      }

      @Override
      public void onUnacknowledgedDiscard(Connection connection, VersionVector ownChanges)
          throws SQLException {
        new PostgresHistoryStore(connection).addOwnChanges(OwnHistory.DISCARDED, ownChanges);
      }
    };
  }

  @Override
  public List<Long> readPositions(int channel, long endPosition, int maxCount) throws SQLException {
    return Sql.queryLongs(
        connection,
        "SELECT position FROM rowship.segment WHERE lane = ? AND position < ? ORDER BY position DESC LIMIT ?",
        channel,
        endPosition,
        maxCount);
  }

  @Override
  public NavigableMap<Long, Sample> readArchive(int channel) throws SQLException {
    NavigableMap<Long, Sample> samples = new TreeMap<>();
    Sql.forEachRow(
        connection,
        "SELECT origin, counter, edited_at_micros, position FROM rowship.history_sample WHERE lane = ?",
        row -> samples.put(row.getLong(4), readSample(row)),
        channel);
    return samples;
  }

  @Override
  public void insertSample(long position, Sample sample) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.history_sample VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
        position,
        sample.id().origin(),
        sample.id().counter(),
        sample.editedAtMicros(),
        sample.id().getOfficeId());
  }

  @Override
  public void deleteSamples(int channel, long firstPosition, long lastPosition)
      throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM rowship.history_sample WHERE lane = ? AND position BETWEEN ? AND ?",
        channel,
        firstPosition,
        lastPosition);
  }

  @Override
  public List<Sample> findStoredSamples(VersionVector candidates) throws SQLException {
    List<String> relations = new ArrayList<>(List.of("rowship.conflict_entry"));
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      relations.add(new TombstoneTable(table.schemaVersion()).getName());
      relations.add(
          "(SELECT _origin AS origin, _origin_counter AS counter, _edited_at AS edited_at FROM "
              + table.name()
              + ")");
    }
    String isCandidate =
        candidates.asMap().entrySet().stream()
            .map(
                entry ->
                    "origin = %s AND counter <@ '%s'::int8multirange"
                        .formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(" OR "));
    Map<Map.Entry<Long, Boolean>, Sample> samples = new HashMap<>();
    for (String relation : relations) {
      Sql.forEachRow(
          connection,
          "SELECT origin, max(ARRAY[counter, (extract(epoch FROM edited_at - '2000-01-01 UTC') * 1e6)::int8]), counter < %s FROM %s t WHERE %s GROUP BY 1, 3"
              .formatted(CounterBlocks.FIRST_COUNTER, relation, isCandidate),
          row -> {
            Long[] last = (Long[]) row.getArray(2).getArray();
            samples.merge(
                Map.entry(row.getLong(1), row.getBoolean(3)),
                new Sample(new ChangeId(row.getLong(1), last[0]), last[1]),
                BinaryOperator.maxBy(Comparator.comparing(Sample::id)));
          });
    }
    return List.copyOf(samples.values());
  }

  @Override
  public List<Integer> readMovedOfficeIds(VersionVector acknowledged) throws SQLException {
    // A row without a new parent is a retirement.
    return Sql.query(
            connection,
            "SELECT _origin, _origin_counter, office_id FROM rowship.office_move WHERE new_parent_id <> 0",
            row -> Map.entry(new ChangeId(row.getLong(1), row.getLong(2)), row.getInt(3)))
        .stream()
        .filter(move -> !acknowledged.contains(move.getKey()))
        .map(Map.Entry::getValue)
        .distinct()
        .toList();
  }

  @Override
  public Map<Integer, SnapshotHeader> readSentSnapshots() throws SQLException {
    return new OutgoingSnapshots(connection).readHeaders();
  }

  @Override
  public VersionVector findHiddenChanges(int peerId, VersionVector claimed) throws SQLException {
    return ComparisonRequests.findHiddenChanges(connection, peerId, claimed);
  }

  @Override
  public VersionVector readOwnChanges(OwnHistory kind) throws SQLException {
    return Sql.queryFirst(
            connection,
            "SELECT encoded FROM rowship.own_history WHERE kind = ?",
            row -> VersionVectorStore.decode(row.getBytes(1)),
            kind.name())
        .orElse(VersionVector.EMPTY);
  }

  @Override
  public void addOwnChanges(OwnHistory kind, VersionVector changes) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.own_history VALUES (?, ?) ON CONFLICT (kind) DO UPDATE SET encoded = excluded.encoded",
        kind.name(),
        VersionVectorStore.encode(readOwnChanges(kind).union(changes)));
  }

  @Override
  public Map<Integer, VersionVector> readBaselines() throws SQLException {
    Map<Integer, VersionVector> baselines = new TreeMap<>();
    Sql.forEachRow(
        connection,
        "SELECT peer_id, encoded FROM rowship.link_baseline",
        row -> baselines.put(row.getInt(1), VersionVectorStore.decode(row.getBytes(2))));
    return baselines;
  }

  @Override
  public void writeBaseline(int peerId, VersionVector baseline) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.link_baseline VALUES (?, ?) ON CONFLICT (peer_id) DO UPDATE SET encoded = excluded.encoded",
        peerId,
        VersionVectorStore.encode(baseline));
  }

  @Override
  public void deleteBaseline(int peerId) throws SQLException {
    Sql.update(connection, "DELETE FROM rowship.link_baseline WHERE peer_id = ?", peerId);
  }

  @Override
  public List<Request> readRequests(int peerId) throws SQLException {
    return Sql.query(
        connection,
        "SELECT request_id, unproven, needs_staging FROM rowship.comparison_request WHERE peer_id = ? AND unproven IS NOT NULL",
        row ->
            new Request(
                row.getLong(1), VersionVectorStore.decode(row.getBytes(2)), row.getBoolean(3)),
        peerId);
  }

  @Override
  public void insertRequest(int peerId, VersionVector changes, boolean needsStaging)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.comparison_request (peer_id, is_urgent, unproven, needs_staging) VALUES (?, true, ?, ?)",
        peerId,
        VersionVectorStore.encode(changes),
        needsStaging);
  }

  @Override
  public void deleteRequest(long requestId) throws SQLException {
    Sql.update(
        connection,
        """
        WITH request AS (DELETE FROM rowship.comparison_request WHERE request_id = ? RETURNING staged_origin)
        DELETE FROM rowship.adopted_row WHERE origin IN (TABLE request)
        """,
        requestId);
  }

  @Override
  public void stageRows(long requestId, VersionVector ids) throws SQLException {
    Sql.update(
        connection,
        """
        UPDATE rowship.comparison_request SET needs_staging = false,
          staged_origin = (SELECT origin FROM rowship.adopted_row WHERE origin = ? LIMIT 1)
        WHERE request_id = ?
        """,
        RowStaging.copyUnprovenRows(connection, ids, /* includesReplaced= */ false),
        requestId);
  }

  @Override
  public List<Sample> readStagedSamples(int peerId, int maxCount) throws SQLException {
    return Sql.query(
        connection, LAST_STAGED_CHANGES, PostgresHistoryStore::readSample, peerId, maxCount);
  }

  @Override
  public void deleteStagedRows(int peerId, VersionVector ids) throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM rowship.adopted_row a WHERE %s AND NOT %s"
            .formatted(
                IS_STAGED,
                StoredChanges.getUnknownCondition(ids, "a.unproven_origin", "a.unproven_counter")),
        peerId);
  }

  @Override
  public Map<Integer, MarkerDigest> readMarkerDigests() throws SQLException {
    Map<Integer, MarkerDigest> digests = new TreeMap<>();
    Sql.forEachRow(
        connection,
        "SELECT creator_id, count(*), bit_xor(marker_id) FROM rowship.history_marker GROUP BY 1",
        row -> digests.put(row.getInt(1), new MarkerDigest(row.getLong(2), row.getLong(3))));
    return digests;
  }

  @Override
  public List<Marker> readMarkers(int creatorId, long firstIndex, long lastIndex)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT encoded FROM rowship.history_marker WHERE creator_id = ? AND arrival_index BETWEEN ? AND ? ORDER BY arrival_index",
        row -> Marker.decode(new Decoder(row.getBytes(1))),
        creatorId,
        firstIndex,
        lastIndex);
  }

  @Override
  public Set<Long> findMarkerIds(List<Long> markerIds) throws SQLException {
    return new HashSet<>(
        Sql.queryLongs(
            connection,
            "SELECT marker_id FROM rowship.history_marker WHERE marker_id = ANY (?)",
            (Object) Longs.toArray(markerIds)));
  }

  @Override
  public void recordLostMarker() throws SQLException {
    if (!TokenResumption.areTokensUsable(connection)) {
      TokenResumption.recordRestore(connection);
    }
  }

  @Override
  public void insertMarker(Marker marker, long arrivalIndex) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.history_marker VALUES (?, ?, ?, ?)",
        marker.id(),
        marker.getCreatorId(),
        arrivalIndex,
        marker.encode(new Encoder()).toByteArray());
  }

  @Override
  public void insertDispute(int creatorId, VersionVector ids, boolean includesReplaced)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.comparison_request (peer_id, is_urgent, unproven, staged_origin) VALUES (?, true, ?, ?)",
        -creatorId,
        VersionVectorStore.encode(ids),
        RowStaging.copyUnprovenRows(connection, ids, includesReplaced));
  }

  @Override
  public List<Integer> readDisputeCreatorIds() throws SQLException {
    return Sql.queryInts(
        connection, "SELECT DISTINCT -peer_id FROM rowship.comparison_request WHERE peer_id < 0");
  }

  @Override
  public void publishDispute(long requestId, VersionVector proven) throws SQLException {
    Map.Entry<Long, VersionVector> request =
        Sql.queryOne(
            connection,
            "DELETE FROM rowship.comparison_request WHERE request_id = ? RETURNING staged_origin, unproven",
            row -> Map.entry(row.getLong(1), VersionVectorStore.decode(row.getBytes(2))),
            requestId);
    long origin = request.getKey();
    Sql.update(
        connection,
        "DELETE FROM rowship.adopted_row a WHERE origin = ? AND NOT "
            + StoredChanges.getUnknownCondition(proven, "a.unproven_origin", "a.unproven_counter"),
        origin);
    if (Sql.queryBoolean(
        connection, "SELECT EXISTS (SELECT FROM rowship.adopted_row WHERE origin = ?)", origin)) {
      // Another request's copy of these changes would be listed a second time.
      Sql.update(
          connection,
          """
          DELETE FROM rowship.adopted_row a USING rowship.adopted_row disputed
          WHERE disputed.origin = ? AND a.origin IN (SELECT staged_origin FROM rowship.comparison_request)
            AND (a.unproven_origin, a.unproven_counter, a.edited_at) = (disputed.unproven_origin, disputed.unproven_counter, disputed.edited_at)
          """,
          origin);
      addOwnChanges(OwnHistory.REUSED, request.getValue().subtract(proven));
      AdoptionPublisher.approveDisputedRows(connection, origin);
      ComparisonRequests.requestUrgentComparison(connection);
    }
  }

  @Override
  public boolean hasOutdatedOffices() throws SQLException {
    return Sql.queryBoolean(connection, "SELECT rowship.get_outdated_offices(5) <> '{}'");
  }

  @Override
  public boolean hasRows() throws SQLException {
    return LocalState.hasRows(connection);
  }

  @Override
  public boolean isRetired() throws SQLException {
    return Sql.queryBoolean(connection, "SELECT is_called FROM rowship.retirement");
  }

  @Override
  public void writeHalt(Halt halt) throws SQLException {
    halt.write(connection);
  }

  private static Sample readSample(ResultSet row) throws SQLException {
    return new Sample(new ChangeId(row.getLong(1), row.getLong(2)), row.getLong(3));
  }
}
