package org.rowship.coordination.recovery;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.InMemoryNetwork;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;

class CloneGuardTest {
  private static final Endpoint<Boolean, Long> PRIORITY =
      new Endpoint<>("recovery/priority", Boolean.class, Long.class);

  @Test
  void anAgentThatDoesNotAnswerGetsNoPriority() throws Exception {
    try (TaskGroup tasks = new TaskGroup()) {
      InMemoryNetwork network = new InMemoryNetwork();
      CloneGuard guard = new CloneGuard(1, 0, new Rpc(network.createRouter(1), tasks), null, tasks);
      Rpc child = new Rpc(network.createRouter(2), tasks);
      child.register(
          PRIORITY,
          (senderId, request) -> {
            network.setReachable(1, false);
            network.setReachable(2, false);
            return 7L;
          });

      assertThatThrownBy(() -> guard.requestPriority(2).get())
          .hasMessageContaining("recovery/priority");
    }
  }
}
