package org.rowship.coordination.recovery;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;

/** Carries the requests for history samples between offices. */
public final class RpcSampleClient implements SampleClient {
  private static final Endpoint<Request, Response> ENDPOINT =
      new Endpoint<>("recovery/samples", Request.class, Response.class);

  record Request(int channel, VersionVector candidates) {}

  record Entry(long origin, long counter, long editedAtMicros) {
    static Entry of(Sample sample) {
      return new Entry(sample.id().origin(), sample.id().counter(), sample.editedAtMicros());
    }

    Sample toSample() {
      return new Sample(new ChangeId(origin, counter), editedAtMicros);
    }
  }

  record Response(List<Entry> entries) {}

  private final CompletableFuture<Rpc> startedRpc = new CompletableFuture<>();

  /** Lets {@code guard} answer the other offices. This office's requests wait until then. */
  public void start(Rpc rpc, HistoryGuard guard, ConnectionPool pool) {
    rpc.register(
        ENDPOINT,
        (senderId, request) -> {
          Set<Sample> samples =
              new LinkedHashSet<>(guard.findSamples(request.channel(), request.candidates()));
          samples.addAll(
              pool.call(
                  connection ->
                      NeighborSampleArchive.findSamples(connection, request.candidates())));
          return new Response(samples.stream().map(Entry::of).toList());
        });
    startedRpc.complete(rpc);
  }

  @Override
  public CompletableFuture<@Nullable List<Sample>> requestSamples(
      int officeId, int channel, VersionVector candidates, Duration timeout)
      throws InterruptedException, ExecutionException {
    return startedRpc
        .get()
        .callAsync(officeId, ENDPOINT, new Request(channel, candidates), timeout)
        .<@Nullable List<Sample>>handle(RpcSampleClient::decodeResult);
  }

  private static @Nullable List<Sample> decodeResult(
      Response response, @Nullable Throwable failure) {
    if (failure == null) {
      return response.entries().stream().map(Entry::toSample).toList();
    }
    return failure.getCause() instanceof RpcException cause && !cause.isTimeout()
        ? List.of()
        : null;
  }
}
