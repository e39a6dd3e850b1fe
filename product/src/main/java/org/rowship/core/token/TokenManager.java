package org.rowship.core.token;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.TokenMessage.CancelRecall;
import org.rowship.core.token.TokenMessage.CancelRequest;
import org.rowship.core.token.TokenMessage.Progress;
import org.rowship.core.token.TokenMessage.Recall;
import org.rowship.core.token.TokenMessage.RecallStatus;
import org.rowship.core.token.TokenMessage.Request;
import org.rowship.core.token.TokenMessage.RequestStatus;
import org.rowship.core.token.WaitCause.Kind;
import org.rowship.core.topology.Office;

/**
 * The head office's queues: for each key, the requesting offices in order of arrival. It recalls a
 * token from its holder. A grant is a recall from the head office's own {@link TokenHolder} that
 * names the first requester that {@link GrantAdmission} admits. Requesters repeat their requests,
 * so the queues need not be durable.
 */
final class TokenManager {
  private final int officeId;
  private final Map<RowKey, KeyQueue> queues = new LinkedHashMap<>();
  private final GrantAdmission admission = new GrantAdmission();

  private static final class Waiter {
    /** Null until the first step. */
    GrantAdmission.@Nullable Barrier barrier;

    /**
     * The office whose backlog the barrier waits for, if any. Later waiters pass this one
     * meanwhile.
     */
    int backlogOfficeId = Office.NONE;

    long epoch;
    int rowAuthorId;
    long expiresAtMillis;
    boolean awaitsStatus;
  }

  private static final class KeyQueue {
    final Map<Integer, Waiter> waiters = new LinkedHashMap<>();
    long epoch = -1;
    long headTurnEpoch = -1;
    @Nullable Recall recall;
    int recalledId;
    long repeatAtMillis;
    @Nullable WaitCause cause;
    long causeExpiresAtMillis;
    @Nullable WaitCause lastWaitCause;
    int holderId;
  }

  TokenManager(int officeId) {
    this.officeId = officeId;
  }

  Set<RowKey> getKeys() {
    return queues.keySet();
  }

  List<WaitQueue> getQueues() {
    List<WaitQueue> result = new ArrayList<>();
    queues.forEach(
        (key, queue) ->
            result.add(
                new WaitQueue(
                    key,
                    queue.holderId,
                    List.copyOf(queue.waiters.keySet()),
                    queue.lastWaitCause)));
    return result;
  }

  void receiveMessage(int senderId, TokenMessage message, long nowMillis) {
    if (message instanceof Request request) {
      KeyQueue queue = queues.computeIfAbsent(request.key(), key -> new KeyQueue());
      boolean isRepeated = queue.waiters.containsKey(senderId);
      Waiter waiter = queue.waiters.computeIfAbsent(senderId, id -> new Waiter());
      waiter.epoch = request.epoch();
      waiter.rowAuthorId = request.rowAuthorId();
      waiter.expiresAtMillis = nowMillis + request.leaseMillis();
      waiter.awaitsStatus = isRepeated;
    } else if (message instanceof Progress progress) {
      admission.recordProgress(senderId, progress.changeCount());
    } else if (message instanceof CancelRequest cancel) {
      KeyQueue queue = queues.get(cancel.key());
      if (queue != null) {
        queue.waiters.remove(senderId);
      }
    } else if (message instanceof RecallStatus status) {
      KeyQueue queue = queues.get(status.key());
      if (queue != null && queue.recall != null && queue.recalledId == senderId) {
        queue.cause = status.cause();
        queue.causeExpiresAtMillis = nowMillis + queue.recall.leaseMillis();
      }
    }
  }

  void runStep(Observation observation, Actions actions) {
    if (!queues.isEmpty()) {
      admission.sampleChannels(observation);
    }
    Multiset<Integer> keyCounts = HashMultiset.create();
    queues.values().forEach(queue -> keyCounts.add(queue.recalledId));
    for (Iterator<Map.Entry<RowKey, KeyQueue>> entries = queues.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<RowKey, KeyQueue> entry = entries.next();
      KeyQueue queue = entry.getValue();
      queue.waiters.values().removeIf(waiter -> waiter.expiresAtMillis <= observation.nowMillis());
      queue.waiters.keySet().removeAll(observation.retiredIds());
      Token token = observation.tokens().get(entry.getKey());
      if (token != null) {
        admitWaiters(entry.getKey(), queue, token, observation);
        removeServedWaiter(entry.getKey(), queue, token, actions);
        int keyCount = keyCounts.count(token.holderId());
        WaitCause cause = moveToken(entry.getKey(), queue, token, keyCount, observation, actions);
        queue.lastWaitCause = cause;
        queue.holderId = token.holderId();
        sendStatuses(entry.getKey(), queue, cause, actions);
      }
      if (queue.waiters.isEmpty()) {
        entries.remove();
      }
    }
  }

  /** The holder and the head office need no grant, so they pass their barriers. */
  private void admitWaiters(RowKey key, KeyQueue queue, Token token, Observation observation) {
    if (queue.epoch >= 0 && queue.epoch != token.epoch()) {
      admission.recordTransfer(key, observation);
    }
    queue.epoch = token.epoch();
    queue.waiters.forEach(
        (waiterId, waiter) -> {
          if (waiter.barrier == null) {
            waiter.barrier = admission.createBarrier(key, waiterId, observation);
          } else if (waiter.backlogOfficeId == Office.NONE) {
            return;
          }
          if (waiterId == token.holderId() || waiterId == officeId) {
            waiter.backlogOfficeId = Office.NONE;
          } else if (admission.lacksTransfer(waiterId, waiter.barrier, observation.nowMillis())) {
            waiter.backlogOfficeId = officeId;
          } else {
            waiter.backlogOfficeId =
                admission.hasOutgoingBacklog(key, waiterId, waiter.barrier, observation)
                    ? waiterId
                    : Office.NONE;
          }
        });
  }

  /** The head office has its turn only as the first in the queue, since each token passes it. */
  private void removeServedWaiter(RowKey key, KeyQueue queue, Token token, Actions actions) {
    if (!token.isProtected()) {
      queue.waiters.values().forEach(waiter -> waiter.awaitsStatus = true);
      sendStatuses(key, queue, new WaitCause(Kind.IN_TRANSIT, token.authorId()), actions);
      queue.waiters.clear();
    }
    int holderId = token.holderId();
    Waiter waiter = queue.waiters.get(holderId);
    if (waiter == null || waiter.epoch > token.epoch() || findMissingRowAuthor(queue, token) != 0) {
      return;
    }
    if (getFirstId(queue) == holderId || (holderId != officeId && waiter.epoch < token.epoch())) {
      queue.waiters.remove(holderId);
      if (holderId == officeId) {
        queue.headTurnEpoch = token.epoch();
      } else if (token.authorId() != 0) {
        actions.sendMessage(
            holderId, new RequestStatus(key, new WaitCause(Kind.IN_TRANSIT, token.authorId())));
      }
    }
  }

  /** Takes the next step toward the first waiter, and returns what that waits for. */
  private WaitCause moveToken(
      RowKey key,
      KeyQueue queue,
      Token token,
      int keyCount,
      Observation observation,
      Actions actions) {
    int holderId = token.holderId();
    int missingRowAuthorId = findMissingRowAuthor(queue, token);
    int firstId = getFirstId(queue);
    if (firstId == Office.NONE || firstId == holderId || missingRowAuthorId != 0) {
      if (queue.recall != null && queue.recall.epoch() == token.epoch()) {
        actions.sendMessage(queue.recalledId, new CancelRecall(key));
      }
      queue.recall = null;
      return new WaitCause(
          Kind.IN_TRANSIT,
          missingRowAuthorId != 0
              ? missingRowAuthorId
              : firstId == Office.NONE ? officeId : holderId);
    }
    if (observation.retiredIds().contains(holderId)) {
      // An old disk could show the retired holder of a token that was since taken back.
      if (observation.isSuspended()) {
        return new WaitCause(Kind.SUSPENDED, officeId);
      } else if (!observation.revocableIds().contains(holderId)) {
        return new WaitCause(Kind.IN_TRANSIT, holderId);
      }
      Transfer revocation = new Transfer(key, token, officeId, true);
      actions.getTransfers().add(revocation);
      boolean hasFailed = observation.failedTransfers().contains(revocation);
      return new WaitCause(hasFailed ? Kind.FAILED : Kind.IN_TRANSIT, officeId);
    }
    boolean isGrant = holderId == officeId;
    Recall recall =
        new Recall(
            key,
            token.epoch(),
            isGrant ? firstId : officeId,
            !isGrant || queue.headTurnEpoch == token.epoch(),
            Retries.getLeaseMillis(keyCount));
    long nowMillis = observation.nowMillis();
    // The deadlines shrink with the number of keys, as when a hold stalls.
    queue.repeatAtMillis =
        Math.min(queue.repeatAtMillis, nowMillis + Retries.getIntervalMillis(keyCount));
    queue.causeExpiresAtMillis =
        Math.min(queue.causeExpiresAtMillis, nowMillis + recall.leaseMillis());
    boolean isNew = queue.recalledId != holderId || !isSameTransfer(queue.recall, recall);
    if (isNew || nowMillis >= queue.repeatAtMillis) {
      actions.sendMessage(holderId, recall);
      queue.recall = recall;
      queue.recalledId = holderId;
      queue.repeatAtMillis = nowMillis + Retries.getIntervalMillis(keyCount);
    }
    if (isNew) {
      queue.cause = new WaitCause(Kind.PENDING, holderId);
      queue.causeExpiresAtMillis = nowMillis + Retries.getAnswerTimeoutMillis(keyCount);
    }
    return queue.cause != null && nowMillis < queue.causeExpiresAtMillis
        ? queue.cause
        : new WaitCause(Kind.HOLDER_SILENT, holderId);
  }

  /**
   * Returns the author of a row that a waiter has and this office lacks, or 0. A first token for
   * its key would be a tombstone that outranks that row.
   */
  private static int findMissingRowAuthor(KeyQueue queue, Token token) {
    return token.authorId() != 0
        ? 0
        : queue.waiters.values().stream().mapToInt(waiter -> waiter.rowAuthorId).max().orElse(0);
  }

  private static boolean isSameTransfer(@Nullable Recall sent, Recall recall) {
    return sent != null
        && sent.epoch() == recall.epoch()
        && sent.newHolderId() == recall.newHolderId()
        && sent.isHoldersTurn() == recall.isHoldersTurn();
  }

  private static void sendStatuses(RowKey key, KeyQueue queue, WaitCause cause, Actions actions) {
    queue.waiters.forEach(
        (waiterId, waiter) -> {
          if (waiter.awaitsStatus) {
            actions.sendMessage(
                waiterId,
                new RequestStatus(
                    key,
                    waiter.backlogOfficeId == Office.NONE
                        ? cause
                        : new WaitCause(Kind.IN_TRANSIT, waiter.backlogOfficeId)));
            waiter.awaitsStatus = false;
          }
        });
  }

  /** Returns the first admitted waiter, or {@link Office#NONE}. */
  private static int getFirstId(KeyQueue queue) {
    for (Map.Entry<Integer, Waiter> entry : queue.waiters.entrySet()) {
      if (entry.getValue().backlogOfficeId == Office.NONE) {
        return entry.getKey();
      }
    }
    return Office.NONE;
  }
}
