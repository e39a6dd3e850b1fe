package org.rowship.platform.routing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.io.IOException;
import java.time.Duration;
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
import org.rowship.platform.config.Json;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.task.ThreadPools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an {@link Endpoint} at any office. A request is sent once, so a caller that retries after a
 * timeout needs an idempotent handler. A message holds up to 8 MiB of JSON and 4 MiB compressed.
 */
public final class Rpc {
  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);
  private static final String REQUEST_TOPIC = "rpc1.request";
  private static final String RESPONSE_TOPIC = "rpc1.response";
  private static final int MAX_RUNNING_HANDLERS = 256;
  private static final int MAX_ERROR_LENGTH = 4000;

  private final Router router;
  private final ExecutorService executor = ThreadPools.createBounded("rpc", MAX_RUNNING_HANDLERS);
  private final Map<String, Handler<byte[], byte[]>> handlers = new ConcurrentHashMap<>();
  private final Map<CallKey, CompletableFuture<RpcMessage>> calls = new ConcurrentHashMap<>();

  /** Starts at random, so that a response to an earlier process matches no call. */
  private final AtomicLong nextCallId = new AtomicLong(ThreadLocalRandom.current().nextLong());

  private record CallKey(int officeId, long callId) {}

  /** Runs in its own thread and may block. An exception fails the call, not the agent. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handle(int senderId, Q request) throws Exception;
  }

  /** Closing {@code tasks} interrupts the running handlers and fails the open calls. */
  public Rpc(Router router, TaskGroup tasks) {
    this.router = router;
    tasks.<AutoCloseable>register(this::close);
    router.subscribe(REQUEST_TOPIC, this::onRequest);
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
    CompletableFuture<RpcMessage> response = new CompletableFuture<>();
    calls.put(key, response);
    router.send(officeId, REQUEST_TOPIC, body);
    String prefix = endpoint.name() + " at office " + officeId + ": ";
    return response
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

  private static <R> R decodeResponse(RpcMessage message, Endpoint<?, R> endpoint) {
    if (!message.text().isEmpty()) {
      throw new IllegalStateException(message.text());
    }
    return Json.decode(message.decompressJson(), endpoint.responseType());
  }

  private void onRequest(int senderId, byte[] body) {
    try {
      RpcMessage request = RpcMessage.decode(body);
      try {
        executor.execute(() -> handleRequest(senderId, request));
      } catch (RejectedExecutionException e) {
        sendError(senderId, request, "the agent is stopping or has no free handler thread");
      }
    } catch (IOException e) {
      LOG.warn("dropped a malformed request from office {}: {}", senderId, e.toString());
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
      router.send(senderId, RESPONSE_TOPIC, RpcMessage.encode(request.callId(), "", json));
    } catch (Exception e) {
      LOG.debug("{} from office {} failed", request.text(), senderId, e);
      sendError(
          senderId, request, Strings.isNullOrEmpty(e.getMessage()) ? e.toString() : e.getMessage());
    }
  }

  private void sendError(int officeId, RpcMessage request, String error) {
    String text = Ascii.truncate(error, MAX_ERROR_LENGTH, "...");
    router.send(officeId, RESPONSE_TOPIC, RpcMessage.encode(request.callId(), text, new byte[0]));
  }

  private void onResponse(int senderId, byte[] body) {
    try {
      RpcMessage response = RpcMessage.decode(body);
      CompletableFuture<RpcMessage> call = calls.get(new CallKey(senderId, response.callId()));
      if (call != null) {
        call.complete(response);
      }
    } catch (IOException e) {
      LOG.warn("dropped a malformed response from office {}: {}", senderId, e.toString());
    }
  }

  private void close() {
    executor.shutdownNow();
    IOException failure = new IOException("the calling agent's session has ended");
    calls.values().forEach(call -> call.completeExceptionally(failure));
  }
}
