package org.rowship.core.token;

import static org.rowship.core.token.TokenSimulation.HEAD_ID;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * A model of {@code rowship.token_fence} and of the calls that change it. The table outlasts a
 * restore of the head office, which recovers its own changes before it uses a token.
 */
final class SimulatedFences {
  private final TokenSimulation simulation;
  private final Map<Integer, TokenFence> fencesByOfficeId = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();

  /** {@code node} identifies the session that awaits the answer. */
  private record Call(SimulatedOffice office, TokenNode node, FenceRequest request) {}

  SimulatedFences(TokenSimulation simulation) {
    this.simulation = simulation;
  }

  boolean isEmpty() {
    return fencesByOfficeId.isEmpty();
  }

  boolean blocks(int officeId, ChangeId change) {
    TokenFence fence = fencesByOfficeId.get(change.getOfficeId());
    return officeId == HEAD_ID
        && fence != null
        && fence.blocks(change)
        && simulation.defect != Defect.FENCE_BLOCKS_NOTHING;
  }

  void runStep(SimulatedOffice office) {
    if (office.id == HEAD_ID) {
      // The request of an ended session can arrive much later.
      calls.removeIf(
          call ->
              simulation.random.nextInt(call.node == call.office.node ? 2 : 100) == 0
                  && answerCall(office, call));
    } else if (simulation.isPathOpen(office.id, HEAD_ID)) {
      sendRequest(office);
    }
    if (office.isSuspended() && office.fenceAnswer != null && mayResume(office)) {
      office.fencedOrigin = office.origin;
    }
  }

  private void sendRequest(SimulatedOffice office) {
    ResumptionState state = office.getState();
    if (state == ResumptionState.FENCED && simulation.defect == Defect.FENCE_ENDS_BEFORE_RECOVERY) {
      state = ResumptionState.RESUMED;
    }
    TokenFence stored = fencesByOfficeId.get(office.id);
    TokenFence current = TokenFence.ofApplied(office.origin, office.disk.applied);
    if (FenceRequest.isDue(state, stored, current, office.fenceAnswer == null)
        && calls.stream().noneMatch(call -> call.node == office.node)) {
      VersionVector ownChanges = office.disk.applied.filterOffice(office.id);
      calls.add(
          new Call(office, office.node, FenceRequest.create(state, stored, current, ownChanges)));
    }
  }

  private boolean answerCall(SimulatedOffice head, Call call) {
    if (head.getState().hasOwnChanges()
        && head.disk.applied.containsAll(call.request.ownChanges())
        && call.request.canReplace(fencesByOfficeId.get(call.office.id))) {
      fencesByOfficeId.compute(call.office.id, (id, stored) -> call.request.fence());
      if (call.node == call.office.node
          && call.office.fenceAnswer == null
          && call.request.fence() != null) {
        call.office.fenceAnswer = head.disk.logged;
      }
    }
    return true;
  }

  private boolean mayResume(SimulatedOffice office) {
    return (new AssumedAuthority(office.id, simulation.configured)
                .isCurrent(office.fenceAnswer, office.disk.applied)
            || simulation.defect == Defect.FENCE_ANSWER_IS_IGNORED)
        && (office.getTableTokenHolder() != office.id
            || simulation.defect == Defect.TABLE_TOKEN_HOLDER_RESUMES_EARLY);
  }
}
