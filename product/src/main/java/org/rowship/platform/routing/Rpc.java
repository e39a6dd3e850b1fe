package org.rowship.platform.routing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.math.IntMath;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.ReceivedCalls.Admission;
import org.rowship.platform.routing.ReceivedCalls.CallKey;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.task.ThreadPools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an {@link Endpoint} at any office. A call runs its handler at most once, so a caller that
 * retries after a timeout needs an idempotent handler. A message holds up to 8 MiB of JSON and 4
 * MiB compressed.
 *
 * <p>An office returns from its fallback at any time, which drops the messages on that link
 * although nothing has failed. So the open calls are repeated after each change of the route.
 */
public final class Rpc {
  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);
  private static final String REQUEST_TOPIC = "rpc1.request";
  private static final String RESPONSE_TOPIC = "rpc1.response";

  /** A request that follows its call's age in milliseconds, as 64 bits. */
  private static final String REPETITION_TOPIC = "rpc1.repetition";

  private static final Duration REPETITION_INTERVAL = Duration.ofMillis(500);

  /** For this long after a change, other offices can still use the former route. */
  private static final Duration ROUTE_CHANGE_DURATION = Duration.ofSeconds(10);

  private static final int MAX_RUNNING_HANDLERS = 256;
  private static final int MAX_ERROR_LENGTH = 4000;

  private final Router router;
  private final ExecutorService executor = ThreadPools.createBounded("rpc", MAX_RUNNING_HANDLERS);
  private final Map<String, Handler<byte[], byte[]>> handlers = new ConcurrentHashMap<>();
  private final Map<CallKey, Call> calls = new ConcurrentHashMap<>();
  private final ReceivedCalls receivedCalls;
  private final Ticker ticker;
  private Map<Integer, Integer> detours = Map.of();
  private @Nullable Long routeChangeNanos;

  /** Starts at random, so that a response to an earlier process matches no call. */
  private final AtomicLong nextCallId = new AtomicLong(ThreadLocalRandom.current().nextLong());

  private static final class Call {
    final byte[] request;
    final long startNanos;
    final CompletableFuture<RpcMessage> response = new CompletableFuture<>();

    /** The intervals since the route last changed. Each power of two from 2 repeats the call. */
    int intervalCount;

    Call(byte[] request, long startNanos) {
      this.request = request;
      this.startNanos = startNanos;
    }
  }

  /** Runs in its own thread and may block. An exception fails the call, not the agent. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handle(int senderId, Q request) throws Exception;
  }

  /** Closing {@code tasks} interrupts the running handlers and fails the open calls. */
  public Rpc(Router router, TaskGroup tasks) {
    this(router, tasks, Ticker.systemTicker());
    tasks.startPeriodic("rpc-repetition", REPETITION_INTERVAL, this::repeatCalls);
  }

  /** The caller runs {@link #repeatCalls}. */
  Rpc(Router router, TaskGroup tasks, Ticker ticker) {
    this.router = router;
    this.ticker = ticker;
    receivedCalls = new ReceivedCalls(ticker);
    tasks.<AutoCloseable>register(this::close);
    router.subscribe(REQUEST_TOPIC, (senderId, body) -> onRequest(senderId, body, null));
    router.subscribe(
        REPETITION_TOPIC,
        (senderId, body) ->
            onRequest(
                senderId,
                Arrays.copyOfRange(body, Long.BYTES, body.length),
                Duration.ofMillis(Longs.fromByteArray(body))));
    router.subscribe(RESPONSE_TOPIC, this::onResponse);
  }

  public <Q, R> void register(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    Handler<byte[], byte[]> jsonHandler =
        (senderId, json) ->
            Json.encode(handler.handle(senderId, Json.decode(json, endpoint.requestType())));
    checkState(
        handlers.putIfAbsent(endpoint.name(), jsonHandler) == null,
        "endpoint %s already has a handler",
        endpoint.name());
  }

  /** Blocks until {@code officeId} responds. */
  public <Q, R> R call(int officeId, Endpoint<Q, R> endpoint, Q request, Duration timeout)
      throws RpcException, InterruptedException {
    try {
      return callAsync(officeId, endpoint, request, timeout).get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RpcException cause) {
        throw cause;
      }
      throw new IllegalStateException(e);
    }
  }

  /** The future fails with {@link RpcException}. Its callbacks must not block. */
  public <Q, R> CompletableFuture<R> callAsync(
      int officeId, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
    CallKey key = new CallKey(officeId, nextCallId.getAndIncrement());
    byte[] body = RpcMessage.encode(key.callId(), endpoint.name(), Json.encode(request));
    Call call = new Call(body, ticker.read());
    calls.put(key, call);
    router.send(officeId, REQUEST_TOPIC, body);
    String prefix = endpoint.name() + " at office " + officeId + ": ";
    return call.response
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((message, failure) -> calls.remove(key))
        .thenApply(message -> decodeResponse(message, endpoint))
        .exceptionallyCompose(
            failure -> {
              Throwable cause = failure.getCause() == null ? failure : failure.getCause();
              boolean isTimeout = cause instanceof TimeoutException;
              String reason =
                  isTimeout ? "no response in " + timeout.toMillis() + " ms" : cause.getMessage();
              return CompletableFuture.failedFuture(new RpcException(prefix + reason, isTimeout));
            });
  }

  /** One thread calls it once in each {@link #REPETITION_INTERVAL}. */
  void repeatCalls() {
    long nowNanos = ticker.read();
    Map<Integer, Integer> currentDetours = router.getDetours();
    if (!currentDetours.equals(detours)) {
      detours = currentDetours;
      routeChangeNanos = nowNanos;
      calls.values().forEach(call -> call.intervalCount = Math.min(1, call.intervalCount));
    }
    for (Map.Entry<CallKey, Call> entry : calls.entrySet()) {
      Call call = entry.getValue();
      if (routeChangeNanos != null
          && call.startNanos - routeChangeNanos < ROUTE_CHANGE_DURATION.toNanos()
          && call.request.length + Long.BYTES <= Router.MAX_BODY_BYTES
          && ++call.intervalCount > 1
          && IntMath.isPowerOfTwo(call.intervalCount)) {
        byte[] age = Longs.toByteArray(TimeUnit.NANOSECONDS.toMillis(nowNanos - call.startNanos));
        router.send(entry.getKey().officeId(), REPETITION_TOPIC, Bytes.concat(age, call.request));
      }
    }
  }

  private static <R> R decodeResponse(RpcMessage message, Endpoint<?, R> endpoint) {
    if (!message.text().isEmpty()) {
      throw new IllegalStateException(message.text());
    }
    return Json.decode(message.decompressJson(), endpoint.responseType());
  }

  private void onRequest(int senderId, byte[] body, @Nullable Duration age) {
    try {
      RpcMessage request = RpcMessage.decode(body);
      CallKey key = new CallKey(senderId, request.callId());
      Admission admission = receivedCalls.admitRequest(key, age);
      byte[] response = admission == Admission.RESPOND ? receivedCalls.findResponse(key) : null;
      if (response != null) {
        router.send(senderId, RESPONSE_TOPIC, response);
      } else if (admission == Admission.RUN) {
        startHandler(senderId, request);
      }
    } catch (IOException e) {
      LOG.warn("dropped a malformed request from office {}: {}", senderId, e.toString());
    }
  }

  private void startHandler(int senderId, RpcMessage request) {
    try {
      executor.execute(() -> handleRequest(senderId, request));
    } catch (RejectedExecutionException e) {
      sendError(senderId, request, "the agent is stopping or has no free handler thread");
    }
  }

  private void handleRequest(int senderId, RpcMessage request) {
    Handler<byte[], byte[]> handler = handlers.get(request.text());
    if (handler == null) {
      sendError(senderId, request, "the endpoint has no handler at present");
      return;
    }
    try {
      byte[] json = handler.handle(senderId, request.decompressJson());
      sendResponse(senderId, request, "", json);
    } catch (Exception e) {
      LOG.debug("{} from office {} failed", request.text(), senderId, e);
      sendError(
          senderId, request, Strings.isNullOrEmpty(e.getMessage()) ? e.toString() : e.getMessage());
    }
  }

  private void sendError(int officeId, RpcMessage request, String error) {
    String text = Ascii.truncate(error, MAX_ERROR_LENGTH, "...");
    sendResponse(officeId, request, text, new byte[0]);
  }

  private void sendResponse(int officeId, RpcMessage request, String error, byte[] json) {
    byte[] body = RpcMessage.encode(request.callId(), error, json);
    receivedCalls.recordResponse(new CallKey(officeId, request.callId()), body);
    router.send(officeId, RESPONSE_TOPIC, body);
  }

  private void onResponse(int senderId, byte[] body) {
    try {
      RpcMessage response = RpcMessage.decode(body);
      Call call = calls.get(new CallKey(senderId, response.callId()));
      if (call != null) {
        call.response.complete(response);
      }
    } catch (IOException e) {
      LOG.warn("dropped a malformed response from office {}: {}", senderId, e.toString());
    }
  }

  private void close() {
    executor.shutdownNow();
    IOException failure = new IOException("the calling agent's session has ended");
    calls.values().forEach(call -> call.response.completeExceptionally(failure));
  }
}
