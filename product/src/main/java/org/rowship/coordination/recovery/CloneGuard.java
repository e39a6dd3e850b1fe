package org.rowship.coordination.recovery;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.link.CloneHandler;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;

/**
 * Halts the one of two running copies of an office that has the lower priority, which is the
 * restored one. The halt is durable, because a copy that kept dialing would take over during the
 * office's next restart.
 */
public record CloneGuard(int officeId, long priority, Rpc rpc, ConnectionPool pool, TaskGroup tasks)
    implements CloneHandler {
  private static final Endpoint<Boolean, Long> PRIORITY =
      new Endpoint<>("recovery/priority", Boolean.class, Long.class);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(15);

  private static final String RECORD_LOCATION =
      """
      UPDATE rowship.copy_priority SET location_hash = current_hash,
        priority = CASE WHEN location_hash <> current_hash THEN extract(epoch FROM clock_timestamp()) * -1e6 ELSE priority END
      FROM (SELECT encode(sha256(textsend(concat_ws(' ', ?::text, inet_server_port(), oid, 'rowship.local_state'::regclass::oid))), 'hex')
        FROM pg_database WHERE datname = current_database()) l (current_hash)
      RETURNING priority
      """;

  /** {@code agentLocation} must differ between hosts and between directories. */
  public static CloneGuard start(
      int officeId, String agentLocation, Rpc rpc, ConnectionPool pool, TaskGroup tasks)
      throws SQLException {
    long priority =
        pool.call(connection -> Sql.queryLong(connection, RECORD_LOCATION, agentLocation));
    rpc.register(PRIORITY, (senderId, unused) -> priority);
    return new CloneGuard(officeId, priority, rpc, pool, tasks);
  }

  /** After a failure, the caller asks again. */
  @Override
  public CompletableFuture<Long> requestPriority(int peerId) {
    return rpc.callAsync(peerId, PRIORITY, true, PING_TIMEOUT);
  }

  @Override
  public void onRefusal(int parentId) {
    Halt halt =
        Halt.createForCopy(
            officeId,
            "another copy of this office's database is running and connected to office "
                + parentId);
    tasks.start(
        "clone-halt",
        () -> {
          pool.run(halt::write);
          throw halt.toException();
        });
  }
}
