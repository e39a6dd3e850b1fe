package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.progress.OfficeProgress;

/** Chooses the offices that are asked for samples of changes that this office's log lacks. */
record RemoteSamples(HistoryContext context) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Asks the head office and the connected neighbors, except {@code peerId} itself. */
  Set<Sample> requestSamples(int peerId, VersionVector candidates)
      throws InterruptedException, ExecutionException {
    OfficeProgress office = context.office();
    Set<Integer> officeIds = new LinkedHashSet<>(office.getConnectedIds());
    officeIds.remove(peerId);
    if (officeIds.contains(office.getParentId())) {
      officeIds.add(office.getTopology().getHead().id());
    }
    return requestSamples(Maps.toMap(officeIds, unused -> candidates), TIMEOUT);
  }

  /** Asks each connected neighbor for those {@code candidates} that come from its direction. */
  Set<Sample> requestSenderSamples(VersionVector candidates)
      throws InterruptedException, ExecutionException {
    OfficeProgress office = context.office();
    return requestSamples(
        Maps.toMap(
            office.getConnectedIds(),
            id -> candidates.filterOffices(office.getOfficeIdsBehind(id)::contains)),
        TIMEOUT);
  }

  /** An office that fails or does not answer within {@code timeout} gives no sample. */
  Set<Sample> requestSamples(Map<Integer, VersionVector> candidatesByOfficeId, Duration timeout)
      throws InterruptedException, ExecutionException {
    List<CompletableFuture<@Nullable List<Sample>>> calls = new ArrayList<>();
    for (Map.Entry<Integer, VersionVector> request : candidatesByOfficeId.entrySet()) {
      VersionVector candidates = request.getValue();
      for (int channel : candidates.countByOffice().keySet()) {
        calls.add(
            context
                .client()
                .requestSamples(
                    request.getKey(), channel, candidates.filterOffice(channel), timeout));
      }
    }
    Set<Sample> samples = new LinkedHashSet<>();
    for (CompletableFuture<@Nullable List<Sample>> call : calls) {
      samples.addAll(Objects.requireNonNullElse(call.get(), List.of()));
    }
    return samples;
  }

  /** Returns those of {@code officeIds} that answer, also with an error. */
  Set<Integer> findReachableOffices(Set<Integer> officeIds)
      throws InterruptedException, ExecutionException {
    Map<Integer, CompletableFuture<@Nullable List<Sample>>> calls = new TreeMap<>();
    for (int id : officeIds) {
      calls.put(id, context.client().requestSamples(id, id, VersionVector.EMPTY, TIMEOUT));
    }
    return new TreeSet<>(Maps.filterValues(calls, call -> call.join() != null).keySet());
  }
}
