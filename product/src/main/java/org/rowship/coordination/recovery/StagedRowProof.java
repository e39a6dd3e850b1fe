package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.store.StoredChanges;

/**
 * Tries to prove the staged rows of an {@link UnprovenHistory} before they are published. Unlike
 * the handshake, it can wait for the head office, and asks all offices behind the neighbor.
 */
record StagedRowProof(Replication replication, ConnectionPool pool, SampleSelector selector) {
  /** An office may read a channel's whole log for its answer. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(1);

  private static final String IS_STAGED =
      "unproven_origin IS NOT NULL AND origin IN (SELECT staged_origin FROM rowship.comparison_request WHERE peer_id = ?)";

  private static final String LAST_STAGED_CHANGES =
      """
      SELECT unproven_origin, unproven_counter, (extract(epoch FROM edited_at - '2000-01-01 UTC') * 1e6)::int8 FROM (
        SELECT unproven_origin, unproven_counter, edited_at,
          row_number() OVER (PARTITION BY unproven_origin, unproven_counter < %s ORDER BY unproven_counter DESC) AS row_number
        FROM rowship.adopted_row WHERE %s) a
      WHERE row_number <= %s
      """
          .formatted(CounterBlocks.FIRST_COUNTER, IS_STAGED, SampleSelector.SAMPLE_COUNT);

  /** Throws {@link IOException} while the head office is behind {@code peerId} and offline. */
  void deleteProvenRows(int peerId)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    List<Sample> staged =
        pool.call(
            connection ->
                Sql.query(
                    connection,
                    LAST_STAGED_CHANGES,
                    row -> new Sample(new ChangeId(row.getLong(1), row.getLong(2)), row.getLong(3)),
                    peerId));
    if (staged.isEmpty()) {
      return;
    }
    Set<Sample> remoteSamples = requestSamples(peerId, HistorySamples.collectIds(staged));
    Set<Sample> localSamples = new HashSet<>(staged);
    localSamples.addAll(selector.findLoggedSamples(HistorySamples.collectIds(remoteSamples)));
    Set<Long> contradicted = HistorySamples.findContradictedOrigins(remoteSamples, localSamples);
    VersionVector.Builder proven = new VersionVector.Builder();
    for (Sample match : Sets.intersection(remoteSamples, localSamples)) {
      // Two histories can close the same gap.
      if (match.editedAtMicros() != Sample.CLOSED_GAP
          && !contradicted.contains(match.id().origin())) {
        proven.add(HistorySamples.getProvenRange(match.id()));
      }
    }
    pool.run(
        connection ->
            Sql.update(
                connection,
                "DELETE FROM rowship.adopted_row a WHERE %s AND NOT %s"
                    .formatted(
                        IS_STAGED,
                        StoredChanges.getUnknownCondition(
                            proven.build(), "a.unproven_origin", "a.unproven_counter")),
                peerId));
  }

  /** The offices in other directions may have got these IDs from this office, and prove nothing. */
  private Set<Sample> requestSamples(int peerId, VersionVector stagedIds)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    RemoteSamples remote = selector.getRemoteSamples();
    Set<Integer> officeIds = replication.getOfficeIdsBehind(peerId);
    Set<Integer> reachableIds = remote.findReachableOffices(officeIds);
    if (Sets.difference(officeIds, reachableIds)
        .contains(replication.getTopology().getHead().id())) {
      throw new IOException("the head office has not answered a request for history samples");
    }
    VersionVector unproven =
        pool.call(connection -> new UnprovenHistory(connection, peerId).readChanges());
    Set<Sample> samples = new HashSet<>();
    for (VersionVector candidates : List.of(stagedIds, unproven)) {
      samples.addAll(
          remote.requestSamples(Maps.toMap(reachableIds, unused -> candidates), SEARCH_TIMEOUT));
    }
    return samples;
  }
}
