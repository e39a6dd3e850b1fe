package org.rowship.platform.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskGroupTest {
  @Test
  void closedResourcesAreNotRetained() {
    AtomicInteger closeCount = new AtomicInteger();
    try (TaskGroup tasks = new TaskGroup()) {
      for (int index = 0; index < 100; index++) {
        tasks.registerUntilClosed(closeCount::incrementAndGet, () -> true);
      }
      tasks.registerUntilClosed(closeCount::incrementAndGet, () -> false);
    }
    assertThat(closeCount).hasValue(1);
  }

  @Test
  void blockedPeriodicTaskDelaysNoOther() throws Exception {
    CountDownLatch runs = new CountDownLatch(3);
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.startPeriodic("blocked", Duration.ZERO, new CountDownLatch(1)::await);
      tasks.startPeriodic("counter", Duration.ofMillis(1), runs::countDown);
      assertThat(runs.await(50, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void isolatedTaskIsRepeatedUntilAFatalFailure() throws Exception {
    AtomicInteger runCount = new AtomicInteger();
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.start(
          "isolated",
          tasks.isolateFailures(
              () -> {
                if (runCount.incrementAndGet() == 1) {
                  throw new IOException("transient");
                }
                throw new FatalAgentException("fatal");
              }));
      assertThat(tasks.awaitFailure()).hasMessage("fatal");
    }
  }
}
