package org.rowship.simulation;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.coordination.recovery.RecoveryStateReader;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.RecoveryState;
import org.rowship.core.subset.RowRecoveryRule;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.TransferContext;

/**
 * Models the calls of row recovery around the production {@link RowRecoveryRule}, one answer at a
 * time.
 */
final class RowRecoveryModel {
  private final Agent agent;
  private final Environment environment;
  private final TransferContext context;
  private final RecoveryStateReader stateReader;
  private final RowRecoveryRule rule = new RowRecoveryRule();
  private final List<Integer> unaskedIds = new ArrayList<>();
  private final Map<Integer, RecoveryState> states = new HashMap<>();
  private RowRecoveryRule.Decision decision = RowRecoveryRule.Decision.NONE;

  RowRecoveryModel(Agent agent, TransferContext context, RecoveryStateReader stateReader) {
    this.agent = agent;
    this.context = context;
    this.stateReader = stateReader;
    environment = agent.server.environment;
  }

  /** Runs this office's next step, and returns whether it has a surplus. */
  boolean runStep(Network network) {
    if (environment.hasFault(Fault.SKIP_ROW_RECOVERY)
        || network.getAgents().stream().noneMatch(other -> other.rowRecovery.hasSurplus())) {
      return false;
    } else if (agent.isHeadOffice() && agent.hasRows()) {
      askOffices(network);
    } else if (hasSurplus() && environment.hasFault(Fault.SEND_SURPLUS_AT_ONCE)) {
      stateReader.surplus().setPermission(agent.getLoggedVersionVector());
    } else if (hasSurplus()
        && network.isReachable(agent.getOfficeId(), Membership.HEAD_ID)
        && environment.isOneIn(3)) {
      stateReader
          .surplus()
          .setPermission(
              network
                  .getAgent(Membership.HEAD_ID)
                  .rowRecovery
                  .decision
                  .getPermission(agent.getOfficeId()));
    }
    return hasSurplus();
  }

  private boolean hasSurplus() {
    return !stateReader.surplus().getChanges().isEmpty();
  }

  private void askOffices(Network network) {
    List<Integer> officeIds = network.getAgents().stream().map(Agent::getOfficeId).toList();
    if (unaskedIds.isEmpty()) {
      unaskedIds.addAll(officeIds);
    }
    do {
      Agent other =
          network.getAgent(unaskedIds.remove(environment.random().nextInt(unaskedIds.size())));
      if (network.isReachable(agent.getOfficeId(), other.getOfficeId())) {
        Futures.getUnchecked(other.captureCommitted());
        states.put(other.getOfficeId(), other.rowRecovery.stateReader.readState());
      }
    } while (!unaskedIds.isEmpty() && !environment.isOneIn(4));
    if (unaskedIds.isEmpty()) {
      Set<Integer> activeIds = Set.copyOf(officeIds);
      decision =
          rule.recordRound(
              states,
              activeIds,
              Sets.filter(activeIds, id -> !agent.getTopology().isPartial(id)),
              agent.getAppliedVersionVector());
      states.clear();
      closeCounters(
          environment.hasFault(Fault.CLOSE_BEFORE_SNAPSHOTS)
              ? decision.lost()
              : decision.closable());
    }
  }

  private void closeCounters(VersionVector closable) {
    List<RowKey> omittedKeys = agent.server.getDisk().findKeysWithMissingBase(closable);
    if (closable.isEmpty()
        || !agent.applier.isIdle()
        || omittedKeys.stream().anyMatch(agent.server::isLocked)) {
      return;
    }
    environment.history().recordRowRecovery();
    environment.history().recordClosedCounters(closable);
    RowWriter writer = new RowWriter(agent.server);
    omittedKeys.forEach(
        key -> writer.mergeRow(key, heads -> heads.mergeOmittedSnapshot(closable::contains)));
    writer.commitRows(List.of(), closable, closable);
    agent.server.database.flushCommits();
    context.applied().add(closable);
    context.log().raiseLogStart(closable);
  }
}
