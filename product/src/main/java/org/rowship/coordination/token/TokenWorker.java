package org.rowship.coordination.token;

import com.google.common.base.Ticker;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Actions;
import org.rowship.core.token.Hold;
import org.rowship.core.token.Observation;
import org.rowship.core.token.TokenCodec;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.token.TokenNode;
import org.rowship.core.token.Transfer;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Signal;

/**
 * Runs the steps of a {@link TokenNode}: it reads the database, and performs the node's actions.
 */
final class TokenWorker {
  private static final int MAX_MESSAGES_PER_BODY = 256;
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(4);
  private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

  private final TokenContext context;
  private final TokenNode node;
  private final Suspension suspension;
  private final TokenMaintenance maintenance;
  private final Connection connection;
  private final HoldStore holdStore;
  private final TokenStore store;
  private final RequestStore requests;
  private final BlockedTransfers blocked;
  private final FailedTransfers failures = new FailedTransfers(Ticker.systemTicker());
  private final Queue<Delivery> inbox = new ConcurrentLinkedQueue<>();
  private volatile boolean hasActiveKeys;

  private record Delivery(int senderId, List<TokenMessage> messages) {}

  TokenWorker(
      TokenContext context, TokenNode node, Suspension suspension, TokenMaintenance maintenance)
      throws SQLException {
    this.context = context;
    this.node = node;
    this.suspension = suspension;
    this.maintenance = maintenance;
    blocked = new BlockedTransfers(node);
    store = new TokenStore(context, failures);
    connection = store.getConnection();
    holdStore = new HoldStore(connection);
    requests = new RequestStore(connection);
  }

  /** Runs a step after each notification of {@code signal}, until the thread is interrupted. */
  void run(Signal signal) throws SQLException, InterruptedException {
    for (String topic : TokenCodec.TOPICS) {
      context
          .router()
          .subscribe(
              topic,
              (senderId, body) -> {
                inbox.add(new Delivery(senderId, TokenCodec.decode(body)));
                signal.notifyWaiter();
              });
    }
    context
        .replication()
        .addApplyListener(
            () -> {
              if (hasActiveKeys) {
                signal.notifyWaiter();
              }
            });
    context
        .tasks()
        .start("token-locks", () -> blocked.run(context, failures, signal::notifyWaiter));
    RequestListener listener = new RequestListener(context, connection, signal);
    long cleanedAtMillis = getMonotonicMillis();
    while (true) {
      Duration timeout = runStep();
      listener.awaitEvent(timeout, hasActiveKeys);
      if (getMonotonicMillis() - cleanedAtMillis > IDLE_INTERVAL.toMillis()) {
        requests.cancelRequestsAfterClockStep();
        requests.deleteAbandonedRequests();
        holdStore.deleteEndedHolds();
        cleanedAtMillis = getMonotonicMillis();
      }
    }
  }

  /** Returns the time until the next step, unless something arrives first. */
  private Duration runStep() throws SQLException {
    Actions actions = decideActions();

    for (Map.Entry<Integer, List<TokenMessage>> entry : actions.getMessages().entrySet()) {
      sendMessages(entry.getKey(), entry.getValue());
    }
    requests.writeAnswers(actions.getAnswers(), context::describeCause, context.getCatalog());
    if (writeTransfers(actions.getTransfers())) {
      return Duration.ZERO;
    } else if (actions.needsPolling()) {
      return POLL_INTERVAL;
    }
    return hasActiveKeys || !suspension.isCaughtUp() ? ACTIVE_INTERVAL : IDLE_INTERVAL;
  }

  private Actions decideActions() throws SQLException {
    synchronized (node) {
      for (Delivery delivery = inbox.poll(); delivery != null; delivery = inbox.poll()) {
        node.receiveMessages(delivery.senderId(), delivery.messages(), getMonotonicMillis());
      }
      suspension.updateState(context.createResumptionStore(connection), node.takeWatermarks());
      Map<Long, List<RowKey>> waiting = requests.readRequests();
      Set<RowKey> keys = node.getKeys();
      waiting.values().forEach(keys::addAll);
      List<Hold> holds = holdStore.readHolds(node);
      holds.forEach(hold -> keys.addAll(hold.getObservedKeys()));
      Set<RowKey> tableTokens = maintenance.getTableTokens();
      keys.addAll(tableTokens);
      hasActiveKeys = !keys.isEmpty() || !holds.isEmpty();
      Set<Integer> revocableIds = maintenance.findRevocableIds();
      VersionVector applied = context.replication().getAppliedVersionVector();
      Actions actions =
          node.runStep(
              new Observation(
                  getMonotonicMillis(),
                  waiting,
                  holds,
                  tableTokens,
                  keys.isEmpty()
                      ? Map.of()
                      : callWithLockTimeout(
                          unused -> store.readTokens(keys, maintenance.getRestorer())),
                  suspension.isSuspended(),
                  node.needsChangeCounter() ? readChangeCounter() : 0,
                  context.gate().getManagerChannel(keys, applied),
                  context.replication().getLoggedVersionVector(),
                  applied,
                  RetiredHolders.getRetiredIds(context.replication().getTopology()),
                  revocableIds,
                  failures.getTransfers()));
      blocked.retainTransfers(actions.getTransfers());
      return actions;
    }
  }

  private long readChangeCounter() throws SQLException {
    return Sql.queryLong(
        store.getConnection(), "SELECT pg_sequence_last_value('rowship.change_counter')");
  }

  private void sendMessages(int officeId, List<TokenMessage> messages) {
    ListMultimap<String, TokenMessage> byTopic = Multimaps.index(messages, TokenCodec::getTopic);
    for (String topic : TokenCodec.TOPICS) {
      for (List<TokenMessage> part : Lists.partition(byTopic.get(topic), MAX_MESSAGES_PER_BODY)) {
        context.router().send(officeId, topic, TokenCodec.encode(part));
      }
    }
  }

  /** Returns whether any transfer was committed. */
  private boolean writeTransfers(List<Transfer> transfers) throws SQLException {
    // A tombstone's lock cannot be skipped, so one that has blocked a batch stays out of the next.
    Set<Transfer> wasBlocked = new HashSet<>(blocked.getTransfers());
    List<Transfer> batch = new ArrayList<>(transfers);
    batch.removeIf(transfer -> !transfer.token().isLive() && wasBlocked.contains(transfer));
    Set<Transfer> committed =
        batch.isEmpty()
            ? Set.of()
            : Set.copyOf(callWithLockTimeout(unused -> store.transferTokens(batch, false)));
    blocked.setTransfers(
        transfers.stream().filter(transfer -> !committed.contains(transfer)).toList());
    return !committed.isEmpty();
  }

  /** Only the store meets applications' locks and tolerates a lock timeout. */
  private <T> T callWithLockTimeout(ConnectionPool.Query<T> query) throws SQLException {
    store.setLockTimeout(LOCK_TIMEOUT);
    T result = query.run(connection);
    store.setLockTimeout(Duration.ZERO);
    return result;
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
