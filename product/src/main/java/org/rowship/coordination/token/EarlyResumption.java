package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.FallbackTable;
import org.rowship.core.token.AssumedAuthority;
import org.rowship.core.token.FenceRequest;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.token.TokenFence;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.TokenResumption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resumes the tokens of a rebooted office behind a {@link TokenFence}, while offices that can have
 * its earlier changes are offline, and removes the fence afterwards. An office with any sign of a
 * restore waits for them, because their changes would conflict with its edits, unless its {@link
 * LinkRecordFile} shows that they have none.
 */
final class EarlyResumption {
  static final Duration INTERVAL = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(EarlyResumption.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The offices that are online answer within these runs, which saves the fence. */
  private static final int DELAY_RUN_COUNT = 4;

  private final TokenContext context;
  private final Replication replication;
  private final Suspension suspension;
  private int connectedRunCount;
  private boolean isDiskMarked;
  private @Nullable VersionVector answer;

  EarlyResumption(TokenContext context, Suspension suspension) {
    this.context = context;
    this.suspension = suspension;
    replication = context.replication();
  }

  /** One thread calls this periodically. */
  void runOnce() throws SQLException, InterruptedException, ExecutionException {
    ResumptionState state = suspension.getState();
    if (state == ResumptionState.SUSPENDED && hasLostChanges()) {
      context.pool().run(TokenResumption::recordRestore);
    } else if (state != ResumptionState.SUSPENDED && !isDiskMarked) {
      context.pool().run(TokenResumption::recordCurrentDisk);
      isDiskMarked = true;
    }
    if (!TokenService.hasProtectedTables(context.getCatalog())
        || replication.isHeadOffice()
        || !replication.hasRows()) {
      return;
    } else if (state.hasOwnChanges()) {
      context.linkRecord().updateRecord();
    }
    if (replication.isUplinkConnected()) {
      connectedRunCount = Math.min(connectedRunCount + 1, DELAY_RUN_COUNT);
      updateFence(state);
      resumeIfFenced(state);
    }
  }

  private boolean hasLostChanges() {
    VersionVector stated = suspension.getOwnChangeReport().changes();
    return !replication
        .getInitialVersionVector()
        .containsAll(
            TokenFence.ofApplied(
                    replication.getOrigin(), answer == null ? stated : stated.union(answer))
                .knownChanges());
  }

  private void updateFence(ResumptionState state)
      throws SQLException, InterruptedException, ExecutionException {
    int officeId = replication.getOfficeId();
    TokenFence stored =
        context
            .pool()
            .call(connection -> new FenceStore(connection).findFence(officeId))
            .orElse(null);
    TokenFence current =
        TokenFence.ofApplied(replication.getOrigin(), replication.getAppliedVersionVector());
    boolean mayResumeEarly =
        state == ResumptionState.SUSPENDED
            && answer == null
            && connectedRunCount == DELAY_RUN_COUNT
            && context.pool().call(this::mayResumeEarly);
    if (!FenceRequest.isDue(state, stored, current, mayResumeEarly)) {
      return;
    }
    replication.captureCommitted().get();
    FenceRequest request =
        FenceRequest.create(
            state, stored, current, replication.getSeenVersionVector().filterOffice(officeId));
    try {
      VersionVector received =
          context.rpc().call(context.getManagerId(), FenceService.ENDPOINT, request, CALL_TIMEOUT);
      answer = answer == null && request.fence() != null ? received : answer;
    } catch (RpcException e) {
      LOG.debug("the request for a token fence will be repeated", e);
    }
  }

  /** An earlier release could not apply the fence. */
  private boolean mayResumeEarly(Connection connection) throws SQLException {
    return (TokenResumption.wasDiskCurrent(connection) || hasShippedChanges())
        && FallbackTable.readOutdatedOffices(connection).isEmpty();
  }

  /** The answer has each release that the head office has used before the fence, and each grant. */
  private void resumeIfFenced(ResumptionState state) throws SQLException {
    if (state == ResumptionState.SUSPENDED
        && answer != null
        && new AssumedAuthority(replication.getOfficeId(), replication.getTopology())
            .isCurrent(answer, replication.getAppliedVersionVector())) {
      boolean ignoresRestore = hasShippedChanges();
      if (ignoresRestore || !hasLostChanges()) {
        context
            .pool()
            .run(connection -> TokenResumption.resumeBehindFence(connection, ignoresRestore));
      }
    }
  }

  private boolean hasShippedChanges() throws SQLException {
    return context.linkRecord().provesOwnChanges(suspension.getOwnChangeReport());
  }
}
