package org.rowship.platform.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
  private volatile Map<Integer, Integer> detours = Map.of();
  private final AtomicLong nowNanos = new AtomicLong();
  private final Rpc client = createRpc(1);

  @AfterEach
  void closeTasks() throws Exception {
    tasks.close();
  }

  @Test
  void lostRequestIsRepeatedOnlyAfterAChangeOfTheRoute() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    takeDelivery();
    runIntervals(8);
    assertThat(deliveries).isEmpty();
    switchRoute();
    takeDelivery().run();
    takeDelivery().run();
    assertThat(call).isCompletedWithValue(1);
  }

  @Test
  void lostResponseIsSentAgainWithoutASecondRun() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    takeDelivery().run();
    takeDelivery();
    switchRoute();
    takeDelivery().run();
    takeDelivery().run();
    assertThat(call).isCompletedWithValue(1);
  }

  @Test
  void repetitionOfARunningCallStartsNoHandler() throws Exception {
    handlerPermits.drainPermits();
    CompletableFuture<Integer> call = startServerAndCall();
    takeDelivery().run();
    switchRoute();
    takeDelivery().run();
    handlerPermits.release(2);
    takeDelivery().run();
    assertThat(call).isCompletedWithValue(1);
    assertNextCallIsTheSecondRun();
  }

  @Test
  void restartedServerDoesNotRunACallThatItsPredecessorMayHaveRun() throws Exception {
    CompletableFuture<Integer> call = startServerAndCall();
    takeDelivery().run();
    takeDelivery();
    startServer();
    handlerPermits.release(2);
    switchRoute();
    takeDelivery().run();
    assertNextCallIsTheSecondRun();
    assertThat(call).isNotDone();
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
    return client.callAsync(2, INCREMENT, true, Duration.ofMinutes(5));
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

  private void switchRoute() {
    detours = Map.of(2, 3);
    runIntervals(2);
  }

  private void runIntervals(int count) {
    for (int index = 0; index < count; index++) {
      nowNanos.addAndGet(Duration.ofMillis(500).toNanos());
      client.repeatCalls();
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

          @Override
          public Map<Integer, Integer> getDetours() {
            return detours;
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
