package org.rowship.replication.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BacklogGateTest {
  private final BacklogGate gate = new BacklogGate(Duration.ofDays(1));

  @Test
  void admitsTheLongestBacklogFirst() throws Exception {
    List<Long> admitted = new CopyOnWriteArrayList<>();
    List<FutureTask<Boolean>> links = new ArrayList<>();
    gate.enter(1, () -> false);
    for (long backlogBytes : List.of(20L, 40L, 10L, 30L)) {
      links.add(
          startWaitingLink(
              () -> {
                gate.enter(backlogBytes, () -> false);
                admitted.add(backlogBytes);
                gate.leave();
                return true;
              }));
    }

    gate.leave();

    for (FutureTask<Boolean> link : links) {
      link.get();
    }
    assertThat(admitted).containsExactly(40L, 30L, 20L, 10L);
  }

  @Test
  void releasesALinkWhoseBlockAnotherHasLoaded() throws Exception {
    AtomicBoolean isCached = new AtomicBoolean();
    gate.enter(1, () -> false);
    FutureTask<Boolean> shorter = startWaitingLink(() -> gate.enter(1, () -> false));
    FutureTask<Boolean> longer = startWaitingLink(() -> gate.enter(2, isCached::get));

    isCached.set(true);
    gate.leave();

    assertThat(longer.get()).isFalse();
    assertThat(shorter.get()).isTrue();
  }

  @Test
  void admitsALinkBesideAHolderThatDoesNotLeave() throws InterruptedException {
    BacklogGate timedGate = new BacklogGate(Duration.ofMillis(1));
    timedGate.enter(2, () -> false);

    assertThat(timedGate.enter(1, () -> false)).isTrue();
  }

  private static FutureTask<Boolean> startWaitingLink(Callable<Boolean> action)
      throws InterruptedException {
    FutureTask<Boolean> link = new FutureTask<>(action);
    Thread thread = new Thread(link);
    thread.setDaemon(true);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      thread.join(1);
    }
    return link;
  }
}
