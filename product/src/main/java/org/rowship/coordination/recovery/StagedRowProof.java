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
import org.rowship.core.version.VersionVector;

/**
 * Tries to prove the staged rows of an {@link UnprovenHistory} before they are published. Unlike
 * the handshake, it can wait for the head office, and asks all offices behind the neighbor.
 */
record StagedRowProof(HistoryContext context, SampleSelector selector) {
  /** An office may read a channel's whole log for its answer. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(1);

  /** Throws {@link IOException} while the head office is behind {@code peerId} and offline. */
  void deleteProvenRows(int peerId)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    List<Sample> staged =
        context
            .stores()
            .call(store -> store.readStagedSamples(peerId, SampleSelector.SAMPLE_COUNT));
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
    context.stores().run(store -> store.deleteStagedRows(peerId, proven.build()));
  }

  /** The offices in other directions may have got these IDs from this office, and prove nothing. */
  private Set<Sample> requestSamples(int peerId, VersionVector stagedIds)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    RemoteSamples remote = new RemoteSamples(context);
    Set<Integer> officeIds = context.office().getOfficeIdsBehind(peerId);
    Set<Integer> reachableIds = remote.findReachableOffices(officeIds);
    if (Sets.difference(officeIds, reachableIds)
        .contains(context.office().getTopology().getHead().id())) {
      throw new IOException("the head office has not answered a request for history samples");
    }
    VersionVector unproven =
        context.stores().call(store -> new UnprovenHistory(store, peerId).readChanges());
    Set<Sample> samples = new HashSet<>();
    for (VersionVector candidates : List.of(stagedIds, unproven)) {
      samples.addAll(
          remote.requestSamples(Maps.toMap(reachableIds, unused -> candidates), SEARCH_TIMEOUT));
    }
    return samples;
  }
}
