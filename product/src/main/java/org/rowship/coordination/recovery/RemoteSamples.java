package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.rowship.core.shipping.History;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.progress.Replication;

/** Gets history samples from other offices, for changes that this office's log does not have. */
final class RemoteSamples {
  private static final Endpoint<Request, Response> ENDPOINT =
      new Endpoint<>("recovery/samples", Request.class, Response.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Finds the samples that this office can give to another. */
  @FunctionalInterface
  interface SampleSource {
    List<History.Sample> findSamples(int channel, VersionVector candidates) throws SQLException;
  }

  record Request(int channel, VersionVector candidates) {}

  record Entry(long origin, long counter, long editedAtMicros) {}

  record Response(List<Entry> entries) {}

  private final Replication replication;
  private final Rpc rpc;

  RemoteSamples(Replication replication, Rpc rpc, SampleSource source) {
    this.replication = replication;
    this.rpc = rpc;
    rpc.register(
        ENDPOINT,
        (senderId, request) ->
            new Response(
                source.findSamples(request.channel(), request.candidates()).stream()
                    .map(
                        sample ->
                            new Entry(
                                sample.id().origin(),
                                sample.id().counter(),
                                sample.editedAtMicros()))
                    .toList()));
  }

  /** Asks the head office and the connected neighbors, except {@code peerId} itself. */
  Set<History.Sample> requestSamples(int peerId, VersionVector candidates)
      throws InterruptedException, ExecutionException {
    Set<Integer> officeIds = new LinkedHashSet<>(replication.getConnectedIds());
    officeIds.remove(peerId);
    if (officeIds.contains(replication.getParentId())) {
      officeIds.add(replication.getTopology().getHead().id());
    }
    return requestSamples(Maps.toMap(officeIds, unused -> candidates), TIMEOUT);
  }

  /** Asks each connected neighbor for those {@code candidates} that come from its direction. */
  Set<History.Sample> requestSenderSamples(VersionVector candidates)
      throws InterruptedException, ExecutionException {
    return requestSamples(
        Maps.toMap(
            replication.getConnectedIds(),
            id -> candidates.filterOffices(replication.getOfficeIdsBehind(id)::contains)),
        TIMEOUT);
  }

  /** An office that fails or does not answer within {@code timeout} gives no sample. */
  Set<History.Sample> requestSamples(
      Map<Integer, VersionVector> candidatesByOfficeId, Duration timeout)
      throws InterruptedException, ExecutionException {
    List<CompletableFuture<Response>> calls = new ArrayList<>();
    candidatesByOfficeId.forEach(
        (officeId, candidates) -> {
          for (int channel : candidates.countByOffice().keySet()) {
            // An office of an earlier format has no such endpoint.
            calls.add(
                rpc.callAsync(
                        officeId,
                        ENDPOINT,
                        new Request(channel, candidates.filterOffice(channel)),
                        timeout)
                    .exceptionally(failure -> new Response(List.of())));
          }
        });
    Set<History.Sample> samples = new LinkedHashSet<>();
    for (CompletableFuture<Response> call : calls) {
      for (Entry entry : call.get().entries()) {
        samples.add(
            new History.Sample(
                new ChangeId(entry.origin(), entry.counter()), entry.editedAtMicros()));
      }
    }
    return samples;
  }

  /** Returns those of {@code officeIds} that answer, also with an error. */
  Set<Integer> findReachableOffices(Set<Integer> officeIds) {
    Map<Integer, CompletableFuture<Boolean>> answers =
        Maps.toMap(
            officeIds,
            id ->
                rpc.callAsync(id, ENDPOINT, new Request(id, VersionVector.EMPTY), TIMEOUT)
                    .handle(
                        (response, failure) ->
                            failure == null
                                || (failure.getCause() instanceof RpcException cause
                                    && !cause.isTimeout())));
    return Set.copyOf(Maps.filterValues(answers, CompletableFuture::join).keySet());
  }
}
