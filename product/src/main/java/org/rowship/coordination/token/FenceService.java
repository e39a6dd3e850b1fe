package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.rowship.core.token.FenceRequest;
import org.rowship.core.token.TokenFence;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.progress.Replication;

/** The head office's endpoint that stores each {@link TokenFence}. */
final class FenceService {
  /** The answer is all that the head office has after the commit. */
  static final Endpoint<FenceRequest, VersionVector> ENDPOINT =
      new Endpoint<>("token/fence", FenceRequest.class, VersionVector.class);

  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final TokenContext context;
  private final Replication replication;
  private final Suspension suspension;

  FenceService(TokenContext context, Suspension suspension) {
    this.context = context;
    this.suspension = suspension;
    replication = context.replication();
  }

  void registerEndpoint() {
    context.rpc().register(ENDPOINT, this::handleRequest);
  }

  private VersionVector handleRequest(int senderId, FenceRequest request)
      throws SQLException, InterruptedException, ExecutionException {
    if (!replication.isHeadOffice() || !suspension.getState().hasOwnChanges()) {
      throw new IllegalStateException("only a head office with resumed tokens stores a fence");
    }
    Deadline deadline = Deadline.after(APPLY_TIMEOUT);
    while (!replication.getAppliedVersionVector().containsAll(request.ownChanges())) {
      if (deadline.isExpired()) {
        throw new IllegalStateException("the head office lacks changes of office " + senderId);
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    context.pool().run(connection -> replaceFence(connection, senderId, request));
    replication.captureCommitted().get();
    return replication.getSeenVersionVector();
  }

  private synchronized void replaceFence(Connection connection, int officeId, FenceRequest request)
      throws SQLException {
    FenceStore store = new FenceStore(connection);
    TokenFence stored = store.findFence(officeId).orElse(null);
    if (!request.canReplace(stored)) {
      throw new IllegalStateException("office " + officeId + " lacks its current fence");
    } else if (!Objects.equals(stored, request.fence())) {
      store.writeFence(officeId, request.fence());
    }
  }
}
