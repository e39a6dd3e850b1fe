package org.rowship.coordination.recovery;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.core.shipping.History;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.link.CloneHandler;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;

/**
 * Halts a copy of an office that is started while the office is connected to its parent. The halt
 * is durable, because a copy that kept dialing would take over during the office's next restart.
 */
public record CloneGuard(int officeId, Rpc rpc, ConnectionPool pool, TaskGroup tasks)
    implements CloneHandler {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(15);

  /** No neighbor has seen the copy's origin, so its recovery needs no new one. */
  private static final long NO_ORIGIN = 0;

  @Override
  public CompletableFuture<?> pingPeer(int peerId) {
    return rpc.callAsync(peerId, ParentFinder.PING, true, PING_TIMEOUT);
  }

  @Override
  public void onRefusal(int parentId) {
    Halt halt =
        new Halt(
            Halt.Kind.CLONE,
            "another copy of this office's database is running and connected to office " + parentId,
            NO_ORIGIN,
            VersionVector.EMPTY,
            parentId,
            new History.Fork(officeId, VersionVector.EMPTY));
    tasks.start(
        "clone-halt",
        () -> {
          pool.run(halt::write);
          throw halt.toException();
        });
  }
}
