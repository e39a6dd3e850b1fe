package org.rowship.platform.routing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Ticker;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.ReceivedCalls.Admission;
import org.rowship.platform.routing.ReceivedCalls.CallKey;
import org.rowship.platform.routing.ReceivedCalls.CallState;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.task.ThreadPools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an {@link Endpoint} at any office. A call runs its handler at most once, so a caller that
 * retries after a timeout needs an idempotent handler. A message holds up to 8 MiB of JSON and 4
 * MiB compressed.
 *
 * <p>A link that closes drops its messages, also at a return from a fallback. So the caller
 * inquires about each open call. A route keeps the order of messages, so only a lost request or
 * response is sent again, and a slow link carries no large message twice.
 */
public final class Rpc {
  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);
  private static final String REQUEST_TOPIC = "rpc1.request";
  private static final String RESPONSE_TOPIC = "rpc1.response";

  /** A request that follows its call's age in milliseconds, as 64 bits. */
  private static final String REPETITION_TOPIC = "rpc1.repetition";

  /** An office before format 5 answers it with an error, which still shows that it is reachable. */
  private static final Endpoint<Inquiry, CallState> INQUIRE =
      new Endpoint<>("rpc/inquire", Inquiry.class, CallState.class);

  /**
   * A request up to this size is repeated after each refused inquiry. An office of format 4 runs it
   * at most once, and one of format 3 ignores the repetition.
   */
  private static final int MAX_BLIND_REPETITION_BYTES = 4 << 10;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration FIRST_INQUIRY_DELAY = Duration.ofSeconds(1);
  private static final Duration INQUIRY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_RUNNING_HANDLERS = 256;
  private static final int MAX_ERROR_LENGTH = 4000;

  private final Router router;
  private final ExecutorService executor = ThreadPools.createBounded("rpc", MAX_RUNNING_HANDLERS);
  private final Map<String, Handler<byte[], byte[]>> handlers = new ConcurrentHashMap<>();
  private final Map<CallKey, Call> calls = new ConcurrentHashMap<>();
  private final ReceivedCalls receivedCalls;
  private final Ticker ticker;

  /** Starts at random, so that a response to an earlier process matches no call. */
  private final AtomicLong nextCallId = new AtomicLong(ThreadLocalRandom.current().nextLong());

  record Inquiry(long callId, long ageMillis) {}

  private static final class Call {
    final byte[] request;
    final long startNanos;
    final boolean isInquiry;
    final Duration silenceTimeout;
    final CompletableFuture<RpcMessage> response = new CompletableFuture<>();
    final AtomicInteger repetitionCount = new AtomicInteger();
    volatile long lastAnswerNanos;
    long nextInquiryNanos;

    Call(byte[] request, long startNanos, boolean isInquiry, Duration silenceTimeout) {
      this.request = request;
      this.startNanos = startNanos;
      this.isInquiry = isInquiry;
      this.silenceTimeout = silenceTimeout;
      lastAnswerNanos = startNanos;
      nextInquiryNanos = startNanos + FIRST_INQUIRY_DELAY.toNanos();
    }

    /** The handler may or may not have run. */
    void failWithoutResponse(String reason) {
      response.completeExceptionally(new TimeoutException(reason));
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
    tasks.startPeriodic("rpc-inquiries", CHECK_INTERVAL, this::checkCalls);
  }

  /** The caller runs {@link #checkCalls}. */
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
    register(
        INQUIRE,
        (senderId, inquiry) ->
            receivedCalls.getState(
                new CallKey(senderId, inquiry.callId()), Duration.ofMillis(inquiry.ageMillis())));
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
    return call(officeId, endpoint, request, timeout, timeout);
  }

  /**
   * Also fails once {@code officeId} has answered no inquiry for {@code silenceTimeout}. That suits
   * a long call with small messages, because an inquiry waits behind a large one.
   */
  public <Q, R> R call(
      int officeId, Endpoint<Q, R> endpoint, Q request, Duration timeout, Duration silenceTimeout)
      throws RpcException, InterruptedException {
    try {
      return callAsync(officeId, endpoint, request, timeout, silenceTimeout).get();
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
    return callAsync(officeId, endpoint, request, timeout, timeout);
  }

  <Q, R> CompletableFuture<R> callAsync(
      int officeId, Endpoint<Q, R> endpoint, Q request, Duration timeout, Duration silenceTimeout) {
    CallKey key = new CallKey(officeId, nextCallId.getAndIncrement());
    byte[] body = RpcMessage.encode(key.callId(), endpoint.name(), Json.encode(request));
    Call call = new Call(body, ticker.read(), endpoint.equals(INQUIRE), silenceTimeout);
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
                  isTimeout && cause.getMessage() == null
                      ? "no response in " + timeout.toMillis() + " ms"
                      : cause.getMessage();
              return CompletableFuture.failedFuture(new RpcException(prefix + reason, isTimeout));
            });
  }

  /** One thread calls it once in each {@link #CHECK_INTERVAL}. */
  void checkCalls() {
    long nowNanos = ticker.read();
    calls.forEach(
        (key, call) -> {
          if (call.isInquiry || nowNanos - call.nextInquiryNanos < 0) {
            return;
          } else if (nowNanos - call.lastAnswerNanos > call.silenceTimeout.toNanos()) {
            call.failWithoutResponse("no response in " + call.silenceTimeout.toMillis() + " ms");
          } else {
            call.nextInquiryNanos = nowNanos + INQUIRY_INTERVAL.toNanos();
            sendInquiry(key, call);
          }
        });
  }

  private void sendInquiry(CallKey key, Call call) {
    int repetitionCount = call.repetitionCount.get();
    var unused =
        callAsync(
                key.officeId(),
                INQUIRE,
                new Inquiry(key.callId(), getAgeMillis(call)),
                INQUIRY_TIMEOUT)
            .whenComplete(
                (state, failure) -> {
                  boolean isRefused =
                      failure != null
                          && failure.getCause() instanceof RpcException cause
                          && !cause.isTimeout();
                  if (failure == null || isRefused) {
                    call.lastAnswerNanos = ticker.read();
                  }
                  boolean mayBeLost =
                      failure == null
                          ? state != CallState.RUNNING
                          : isRefused && call.request.length <= MAX_BLIND_REPETITION_BYTES;
                  // An inquiry that preceded the last repetition says nothing about that one.
                  if (mayBeLost
                      && !call.response.isDone()
                      && call.repetitionCount.compareAndSet(repetitionCount, repetitionCount + 1)) {
                    repeatOrFailCall(key, call, isRefused ? CallState.REPEATABLE : state);
                  }
                });
  }

  private void repeatOrFailCall(CallKey key, Call call, CallState state) {
    if (state == CallState.REPEATABLE
        && call.request.length + Long.BYTES <= Router.MAX_BODY_BYTES) {
      byte[] age = Longs.toByteArray(getAgeMillis(call));
      router.send(key.officeId(), REPETITION_TOPIC, Bytes.concat(age, call.request));
    } else {
      call.failWithoutResponse("no response, because a link or that office's agent has failed");
    }
  }

  private long getAgeMillis(Call call) {
    return TimeUnit.NANOSECONDS.toMillis(ticker.read() - call.startNanos);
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
    // Only an inquiry's answer that follows the response may state that the handler has ended.
    try {
      router.send(officeId, RESPONSE_TOPIC, body);
    } finally {
      receivedCalls.recordResponse(new CallKey(officeId, request.callId()), body);
    }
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
