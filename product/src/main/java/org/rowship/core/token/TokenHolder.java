package org.rowship.core.token;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.TokenMessage.CancelRecall;
import org.rowship.core.token.TokenMessage.CancelRequest;
import org.rowship.core.token.TokenMessage.Progress;
import org.rowship.core.token.TokenMessage.Recall;
import org.rowship.core.token.TokenMessage.RecallStatus;
import org.rowship.core.token.TokenMessage.Request;
import org.rowship.core.token.TokenMessage.RequestStatus;
import org.rowship.core.token.WaitCause.Kind;

/** An office's side of the protocol: it requests tokens for its applications and obeys recalls. */
final class TokenHolder {
  private static final int PROGRESS_INTERVAL_MILLIS = 100;

  private final int officeId;
  private final int managerId;
  private final Map<RowKey, KeyState> states = new LinkedHashMap<>();
  private final Map<Long, LocalRequest> requests = new HashMap<>();
  private final Map<Long, HoldRequest> holdRequests = new HashMap<>();
  private long progressAtMillis = Long.MIN_VALUE;

  TokenHolder(int officeId, int managerId) {
    this.officeId = officeId;
    this.managerId = managerId;
  }

  Set<RowKey> getKeys() {
    return states.keySet();
  }

  List<RowKey> getRecalledKeys() {
    return states.values().stream()
        .filter(state -> state.recall != null)
        .map(state -> state.key)
        .toList();
  }

  byte[] getCursor(long requestId) {
    HoldRequest request = holdRequests.get(requestId);
    return request == null ? HoldRequest.FIRST_CURSOR : request.getCursor();
  }

  void receiveMessage(TokenMessage message, long nowMillis) {
    if (message instanceof Recall recall) {
      KeyState state = getState(recall.key());
      state.isRecallRepeated = state.recall != null && state.recall.epoch() == recall.epoch();
      state.isRecallUnanswered = true;
      state.recall = recall;
      state.recallExpiresAtMillis = nowMillis + recall.leaseMillis();
    } else if (message instanceof CancelRecall cancel && states.containsKey(cancel.key())) {
      getState(cancel.key()).recall = null;
    } else if (message instanceof RequestStatus status && states.containsKey(status.key())) {
      KeyState state = getState(status.key());
      state.cause = status.cause();
      state.causeExpiresAtMillis = nowMillis + Retries.getLeaseMillis(states.size());
    }
  }

  void runStep(Observation observation, Actions actions) {
    long nowMillis = observation.nowMillis();
    requests.keySet().retainAll(observation.requests().keySet());
    observation.requests().values().forEach(keys -> keys.forEach(this::getState));
    holdRequests.keySet().retainAll(observation.holds().stream().map(Hold::requestId).toList());
    observation.holds().forEach(hold -> hold.getObservedKeys().forEach(this::getState));
    states
        .values()
        .forEach(state -> state.observeToken(observation.tokens().get(state.key), nowMillis));
    observation.holds().stream().filter(hold -> hold.requestId() == null).forEach(this::keepTokens);
    observation
        .requests()
        .forEach((id, keys) -> actions.getAnswers().add(answerRequest(id, keys, nowMillis)));
    observation.holds().forEach(hold -> answerHold(hold, observation, actions));
    returnTableTokens(observation, actions);
    int neededCount = (int) states.values().stream().filter(state -> state.isNeeded).count();
    for (KeyState state : states.values()) {
      updateRequest(state, neededCount, observation, actions);
      obeyRecall(state, observation, actions);
    }
    states.values().removeIf(state -> isIdle(state, nowMillis));
  }

  private Answer answerRequest(long requestId, List<RowKey> keys, long nowMillis) {
    LocalRequest request =
        requests.computeIfAbsent(requestId, id -> new LocalRequest(keys, nowMillis));
    List<KeyState> keyStates = request.getKeys().stream().map(this::getState).toList();
    KeyState missing = request.runStep(keyStates, nowMillis);
    if (missing != null) {
      return Answer.forKey(requestId, missing, getCause(missing, nowMillis));
    }
    keyStates.forEach(state -> state.reserveToken(nowMillis));
    return Answer.withoutKey(requestId, null);
  }

  /** A held token stays whatever is recalled, so it also serves this office's other requests. */
  private void keepTokens(Hold hold) {
    for (KeyState state : states.values()) {
      if (state.recall != null && hold.covers(state.key)) {
        state.isHeld = true;
        state.admitsRequests |= state.token != null && state.token.isUsable();
      }
    }
  }

  private void answerHold(Hold hold, Observation observation, Actions actions) {
    Long requestId = hold.requestId();
    if (requestId == null) {
      return;
    } else if (hold.tableToken() != null && observation.isSuspended()) {
      // A suspended office creates no first token, so an insert would still be refused.
      actions
          .getAnswers()
          .add(Answer.withoutKey(requestId, new WaitCause(Kind.SUSPENDED, officeId)));
      return;
    }
    long nowMillis = observation.nowMillis();
    HoldRequest request = holdRequests.computeIfAbsent(requestId, id -> new HoldRequest(nowMillis));
    KeyState tableToken = hold.tableToken() == null ? null : getState(hold.tableToken());
    KeyState missing =
        request.runStep(
            tableToken, hold.nextKeys().stream().map(this::getState).toList(), nowMillis);
    if (missing != null) {
      actions.getAnswers().add(Answer.forKey(requestId, missing, getCause(missing, nowMillis)));
    } else if (hold.nextKeys().isEmpty()) {
      actions.getAnswers().add(Answer.withoutKey(requestId, null));
    } else {
      actions.setNeedsPolling();
      actions.getAnswers().add(Answer.withoutKey(requestId, new WaitCause(Kind.PENDING, officeId)));
    }
    for (KeyState state : states.values()) {
      state.isHeld |=
          state.recall != null && hold.covers(state.key) && request.isPinned(hold, state.key);
    }
  }

  /** The head office inserts without a call, so a table token rests nowhere else. */
  private void returnTableTokens(Observation observation, Actions actions) {
    for (RowKey key : observation.tableTokens()) {
      Token token = observation.tokens().get(key);
      if (officeId != managerId && token != null && token.isUsable() && !states.containsKey(key)) {
        actions.getTransfers().add(new Transfer(key, token, managerId, false));
      }
    }
  }

  private WaitCause getCause(KeyState state, long nowMillis) {
    if (isSuspended(state)) {
      return new WaitCause(Kind.SUSPENDED, officeId);
    }
    if (state.cause == null) {
      return new WaitCause(Kind.PENDING, managerId);
    }
    return nowMillis < state.causeExpiresAtMillis
        ? state.cause
        : new WaitCause(Kind.MANAGER_SILENT, managerId);
  }

  private void updateRequest(
      KeyState state, int neededCount, Observation observation, Actions actions) {
    long nowMillis = observation.nowMillis();
    // The deadlines shrink with the number of keys, as when a hold stalls.
    state.repeatAtMillis =
        Math.min(state.repeatAtMillis, nowMillis + Retries.getIntervalMillis(neededCount));
    state.causeExpiresAtMillis =
        Math.min(state.causeExpiresAtMillis, nowMillis + Retries.getLeaseMillis(states.size()));
    if (!state.isNeeded) {
      if (state.isRequested && !state.admitsRequests) {
        actions.sendMessage(managerId, new CancelRequest(state.key));
      }
      state.isRequested = false;
      state.awaitedEpoch = -1;
      state.cause = null;
    } else if (!state.isRequested
        && state.awaitsDeferredGrant(
            observation.managerChannel().deferredEpochs().get(state.key))) {
      state.cause = new WaitCause(Kind.IN_TRANSIT, managerId);
      state.causeExpiresAtMillis = nowMillis + Retries.getLeaseMillis(states.size());
    } else if (state.token != null && (!state.isRequested || nowMillis >= state.repeatAtMillis)) {
      sendProgress(observation, actions);
      actions.sendMessage(
          managerId,
          new Request(
              state.key,
              state.epoch,
              Retries.getLeaseMillis(neededCount),
              getRowAuthorId(state.token)));
      if (!state.isRequested) {
        state.cause = new WaitCause(Kind.PENDING, managerId);
        state.causeExpiresAtMillis = nowMillis + Retries.getAnswerTimeoutMillis(neededCount);
      }
      state.isRequested = true;
      state.repeatAtMillis = nowMillis + Retries.getIntervalMillis(neededCount);
      contactAuthor(state, actions);
    }
  }

  private void sendProgress(Observation observation, Actions actions) {
    if (officeId != managerId && observation.nowMillis() >= progressAtMillis) {
      progressAtMillis = observation.nowMillis() + PROGRESS_INTERVAL_MILLIS;
      actions.sendMessage(managerId, new Progress(observation.managerChannel().changeCount()));
    }
  }

  /**
   * An added, adopted or demoted row has epoch 0 and names the head office as its holder, which may
   * not have received it. Returns 0 for any other key.
   */
  private int getRowAuthorId(Token token) {
    return token.isLive() && token.epoch() == 0 && token.authorId() != managerId
        ? token.authorId()
        : 0;
  }

  private void obeyRecall(KeyState state, Observation observation, Actions actions) {
    Recall recall = state.getCurrentRecall();
    Token token = state.token;
    WaitCause cause;
    if (token == null) {
      cause = new WaitCause(Kind.LOCKED, officeId);
    } else if (recall == null || token.holderId() != officeId) {
      boolean awaitsGrant = state.recall != null && state.recall.epoch() > state.epoch;
      cause = new WaitCause(Kind.IN_TRANSIT, awaitsGrant ? managerId : officeId);
    } else if (!token.isUsable()) {
      cause = new WaitCause(Kind.SUSPENDED, officeId);
    } else if (state.isHeld) {
      cause = new WaitCause(Kind.HELD, officeId);
    } else if (state.isPinned || state.isReserved(observation.nowMillis())) {
      actions.setNeedsPolling();
      cause = new WaitCause(Kind.RESERVED, officeId);
    } else {
      Transfer transfer = new Transfer(state.key, token, recall.newHolderId(), false);
      actions.getTransfers().add(transfer);
      boolean hasFailed = observation.failedTransfers().contains(transfer);
      cause = new WaitCause(hasFailed ? Kind.FAILED : Kind.LOCKED, officeId);
    }
    // A recall that was obeyed is forgotten, so that the next steps need not read its row.
    boolean isObsolete = state.recall != null && state.recall.epoch() < state.epoch;
    if (state.isRecallUnanswered && (state.isRecallRepeated || isObsolete)) {
      actions.sendMessage(managerId, new RecallStatus(state.key, cause));
      contactAuthor(state, actions);
    }
    state.isRecallUnanswered = false;
    if (isObsolete) {
      state.recall = null;
    }
  }

  /** {@link TokenNode} adds a watermark request to the empty list, in case an answer was lost. */
  private void contactAuthor(KeyState state, Actions actions) {
    if (state.token != null && isSuspended(state) && state.token.authorId() != 0) {
      actions.getMessagesTo(state.token.authorId());
    }
  }

  private boolean isSuspended(KeyState state) {
    return state.token != null && state.token.holderId() == officeId && !state.token.isUsable();
  }

  private static boolean isIdle(KeyState state, long nowMillis) {
    return !state.isNeeded
        && !state.isPinned
        && state.recall == null
        && !state.isReserved(nowMillis);
  }

  private KeyState getState(RowKey key) {
    return states.computeIfAbsent(key, KeyState::new);
  }
}
