package org.rowship.coordination.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.InMemoryNetwork;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;

class CloneGuardTest {
  private static final Endpoint<Boolean, Long> PRIORITY =
      new Endpoint<>("recovery/priority", Boolean.class, Long.class);

  @Test
  void onlyAnAgentOfFormat1GetsTheHighestPriority() throws Exception {
    try (TaskGroup tasks = new TaskGroup()) {
      InMemoryNetwork network = new InMemoryNetwork();
      CloneGuard guard = new CloneGuard(1, 0, new Rpc(network.createRouter(1), tasks), null, tasks);
      Rpc child = new Rpc(network.createRouter(2), tasks);
      Rpc format1Child = new Rpc(network.createRouter(3), tasks);
      child.register(ParentFinder.PING, (senderId, request) -> true);
      format1Child.register(ParentFinder.PING, (senderId, request) -> true);
      child.register(
          PRIORITY,
          (senderId, request) -> {
            network.setReachable(1, false);
            network.setReachable(2, false);
            return 7L;
          });
      format1Child.register(
          PRIORITY,
          (senderId, request) -> {
            throw new IllegalArgumentException("the endpoint has no handler");
          });

      assertThat(guard.requestPriority(3).get()).isEqualTo(Long.MAX_VALUE);
      assertThatThrownBy(() -> guard.requestPriority(2).get())
          .hasMessageContaining("recovery/priority");
    }
  }
}
