package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.progress.Replication;

/**
 * Ends the protected writes of an office that is about to be retired, and fetches its last ones.
 * The head office then revokes tokens that nobody uses, on the holder's final rows.
 */
public final class HolderRecall {
  /** The head office's agent takes the ID of the office. */
  public static final Endpoint<Integer, Outcome> RECALL =
      new Endpoint<>("token/recall", Integer.class, Outcome.class);

  /** For the office's open transactions and its backlog together. */
  public static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final Endpoint<Boolean, Boolean> STOP =
      new Endpoint<>("token/stop-writes", Boolean.class, Boolean.class);
  private static final Endpoint<Boolean, VersionVector> DRAIN =
      new Endpoint<>("token/drain-writes", Boolean.class, VersionVector.class);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final String LIST_WRITERS =
      """
      SELECT virtualtransaction FROM pg_locks
      WHERE mode = 'RowExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relation IN (SELECT part FROM rowship.replicated_table t, rowship.get_table_tree(t.relation) part WHERE t.token)
      """;

  /** How far a recall has come. */
  public enum Outcome {
    /** No table is protected. */
    NOT_NEEDED,
    /** The office can go on writing. It is offline, or runs release 0.3.0. */
    UNREACHABLE,
    /** The office was told to stop, but the head office may lack its last edits. */
    INCOMPLETE,
    /** The office has stopped, and the head office has all of its protected edits. */
    COMPLETE
  }

  private final TokenContext context;
  private final Replication replication;

  HolderRecall(TokenContext context) {
    this.context = context;
    replication = context.replication();
  }

  void registerEndpoints(AdminServer admin) {
    context.tasks().register(admin.register(RECALL, this::recallTokens));
    context.rpc().register(STOP, (senderId, unused) -> stopWrites(senderId));
    context.rpc().register(DRAIN, (senderId, unused) -> drainWrites());
  }

  private Outcome recallTokens(int officeId) throws InterruptedException {
    if (!TokenService.hasProtectedTables(context.getCatalog())) {
      return Outcome.NOT_NEEDED;
    }
    Deadline deadline = Deadline.after(TIMEOUT);
    try {
      // A stop whose answer is lost would leave it open whether the operator can still cancel.
      context.rpc().call(officeId, ParentFinder.PING, true, PING_TIMEOUT);
    } catch (RpcException e) {
      return Outcome.UNREACHABLE;
    }
    try {
      context.rpc().call(officeId, STOP, true, TIMEOUT);
    } catch (RpcException e) {
      return e.isTimeout() ? Outcome.INCOMPLETE : Outcome.UNREACHABLE;
    }
    try {
      VersionVector changes = context.rpc().call(officeId, DRAIN, true, TIMEOUT);
      while (!replication.getAppliedVersionVector().containsAll(changes)) {
        if (deadline.isExpired()) {
          return Outcome.INCOMPLETE;
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
      return Outcome.COMPLETE;
    } catch (RpcException e) {
      return Outcome.INCOMPLETE;
    }
  }

  private boolean stopWrites(int senderId) throws SQLException {
    if (senderId != context.getManagerId()) {
      throw new IllegalArgumentException("only the head office can recall tokens");
    }
    context.pool().run(connection -> context.createResumptionStore(connection).writeRetirement());
    return true;
  }

  /** Returns this office's changes, once each transaction that had passed the guard has ended. */
  private VersionVector drainWrites()
      throws SQLException, InterruptedException, ExecutionException {
    Deadline deadline = Deadline.after(TIMEOUT);
    List<String> writerIds = context.pool().call(HolderRecall::listWriterIds);
    while (context.pool().call(HolderRecall::listWriterIds).stream()
        .anyMatch(writerIds::contains)) {
      if (deadline.isExpired()) {
        throw new IllegalStateException(
            "a transaction that writes a protected table is still open");
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    replication.captureCommitted().get();
    return replication.getLoggedVersionVector().filterOffice(replication.getOfficeId());
  }

  private static List<String> listWriterIds(Connection connection) throws SQLException {
    return Sql.queryStrings(connection, LIST_WRITERS);
  }
}
