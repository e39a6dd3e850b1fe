package org.rowship.platform.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.rowship.platform.task.TaskGroup;

/** The test delivers or drops each message between a client and a server. */
class RpcRepetitionTest {
  private static final Endpoint<Boolean, Integer> INCREMENT =
      new Endpoint<>("increment", Boolean.class, Integer.class);

  private final TaskGroup tasks = new TaskGroup();
  private final BlockingQueue<Runnable> deliveries = new LinkedBlockingQueue<>();
  private final Map<String, Router.Handler> handlers = new ConcurrentHashMap<>();
  private final AtomicInteger runCount = new AtomicInteger();
  private final Semaphore handlerPermits = new Semaphore(1);
  private final AtomicLong nowNanos = new AtomicLong();
  private final Rpc client = createRpc(1);

  @AfterEach
  void closeTasks() throws Exception {
    tasks.close();
  }

  @Test
  void lostRequestIsRepeated() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    takeDelivery();
    exchangeInquiry();
    deliverMessages(2);
    assertThat(call).isCompletedWithValue(1);
  }

  @Test
  void lostRequestIsRepeatedToAServerOfFormat4() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    takeDelivery();
    // Such a server has no handler for the inquiry, but takes repetitions.
    Router.Handler onRequest = handlers.get("2rpc1.request");
    handlers.put(
        "2rpc1.request",
        (senderId, body) -> {
          long callId = assertDoesNotThrow(() -> RpcMessage.decode(body)).callId();
          onRequest.onMessage(senderId, RpcMessage.encode(callId, "unknown", new byte[] {'0'}));
        });
    exchangeInquiry();
    deliverMessages(2);
    assertThat(call).isCompletedWithValue(1);
  }

  @Test
  void lostResponseIsSentAgainWithoutASecondRun() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    deliverMessages(1);
    takeDelivery();
    // The handler's thread records the response after it has sent it.
    do {
      exchangeInquiry();
    } while (deliveries.isEmpty());
    deliverMessages(2);
    assertThat(call).isCompletedWithValue(1);
  }

  @Test
  void runningCallIsNotRepeatedAndOutlastsTheSilenceTimeout() throws Exception {
    handlerPermits.drainPermits();
    CompletableFuture<Integer> call = startServerAndCall();
    deliverMessages(1);
    for (int index = 0; index < 30; index++) {
      exchangeInquiry();
      assertThat(deliveries).isEmpty();
    }
    handlerPermits.release(2);
    deliverMessages(1);
    assertThat(call).isCompletedWithValue(1);
    assertNextCallIsTheSecondRun();
  }

  @Test
  void delayedInquiriesRepeatACallOnce() throws Exception {
    handlerPermits.drainPermits();
    var unused = startServerAndCall();
    takeDelivery();
    advanceTime();
    advanceTime();
    deliverMessages(2);
    List<Runnable> answers = List.of(takeDelivery(), takeDelivery());
    answers.forEach(Runnable::run);
    assertThat(deliveries).hasSize(1);
  }

  @Test
  void callThatARestartedServerMayHaveRunFailsWithoutASecondRun() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    deliverMessages(1);
    takeDelivery();
    startServer();
    handlerPermits.release(2);
    exchangeInquiry();
    assertFailedWithoutResponse(call, "that office's agent has failed");
    assertNextCallIsTheSecondRun();
  }

  @Test
  void callToASilentServerFailsAfterTheSilenceTimeout() {
    CompletableFuture<Integer> call = startServerAndCall();
    for (int index = 0; index < 10; index++) {
      advanceTime();
    }
    assertThat(call).isNotDone();
    advanceTime();
    assertFailedWithoutResponse(call, "no response in 20000 ms");
  }

  private static void assertFailedWithoutResponse(CompletableFuture<Integer> call, String reason) {
    assertThat(call)
        .failsWithin(Duration.ZERO)
        .withThrowableOfType(ExecutionException.class)
        .havingCause()
        .withMessageContaining(reason)
        .matches(cause -> cause instanceof RpcException failure && failure.isTimeout());
  }

  private void assertNextCallIsTheSecondRun() throws InterruptedException {
    CompletableFuture<Integer> next = client.callAsync(2, INCREMENT, true, Duration.ofMinutes(5));
    takeDelivery().run();
    takeDelivery().run();
    assertThat(next).isCompletedWithValue(2);
  }

  private CompletableFuture<Integer> startServerAndCall() {
    startServer();
    nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    return client.callAsync(2, INCREMENT, true, Duration.ofMinutes(5), Duration.ofSeconds(20));
  }

  private void startServer() {
    createRpc(2)
        .register(
            INCREMENT,
            (senderId, request) -> {
              handlerPermits.acquire();
              return runCount.incrementAndGet();
            });
  }

  private void advanceTime() {
    nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());
    client.checkCalls();
  }

  private void exchangeInquiry() throws InterruptedException {
    advanceTime();
    deliverMessages(2);
  }

  private void deliverMessages(int count) throws InterruptedException {
    for (int index = 0; index < count; index++) {
      takeDelivery().run();
    }
  }

  private Runnable takeDelivery() throws InterruptedException {
    Runnable delivery = deliveries.poll(60, TimeUnit.SECONDS);
    assertThat(delivery).as("a message within the timeout").isNotNull();
    return delivery;
  }

  private Rpc createRpc(int officeId) {
    Router router =
        new Router() {
          @Override
          public void send(int receiverId, String topic, byte[] body) {
            deliveries.add(() -> handlers.get(receiverId + topic).onMessage(officeId, body));
          }

          @Override
          public void subscribe(String topic, Handler handler) {
            handlers.put(officeId + topic, handler);
          }
        };
    return new Rpc(
        router,
        tasks,
        new Ticker() {
          @Override
          public long read() {
            return nowNanos.get();
          }
        });
  }
}
