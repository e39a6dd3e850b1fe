package org.rowship.coordination.token;

import com.google.common.collect.Lists;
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
import org.postgresql.PGConnection;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Actions;
import org.rowship.core.token.Observation;
import org.rowship.core.token.TokenCodec;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.token.TokenNode;
import org.rowship.core.token.Transfer;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Signal;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;

/** Connects an office's {@link TokenNode} to its database and to the other offices. */
public final class TokenService {
  private static final String TOPIC = "token1";
  private static final int MAX_MESSAGES_PER_BODY = 256;
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(10);
  private static final Duration WRITE_POLL_INTERVAL = Duration.ofMillis(4);
  private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  private final TokenContext context;
  private final Replication replication;
  private final TokenNode node;
  private final TokenStore store;
  private final RequestStore requests;
  private final Suspension suspension;
  private final RetiredHolders retiredHolders;
  private final BlockedTransfers blocked = new BlockedTransfers();
  private final Signal signal = new Signal();
  private final Queue<Delivery> inbox = new ConcurrentLinkedQueue<>();
  private volatile boolean hasActiveKeys;

  private record Delivery(int senderId, List<TokenMessage> messages) {}

  public TokenService(TokenContext context, AdminServer admin) throws SQLException {
    this.context = context;
    replication = context.replication();
    node = new TokenNode(replication.getOrigin(), context.getManagerId());
    // Only the store's connection meets applications' locks and has a lock timeout.
    Connection connection = context.openConnection();
    store = new TokenStore(context);
    requests = new RequestStore(connection);
    suspension = new Suspension(connection, context);
    retiredHolders = new RetiredHolders(context);
    context.tasks().start("tokens", this::run);
    context.tasks().startPeriodic("token-maintenance", MAINTENANCE_INTERVAL, this::runMaintenance);
    TokenQueues.register(context, admin, this::getQueues);
  }

  /** Returns the offices that the tokens here wait for, or none if no table is protected. */
  public List<Integer> getSuspendingIds() {
    return hasProtectedTables(context.getCatalog()) ? suspension.getPendingIds() : List.of();
  }

  static boolean hasProtectedTables(Catalog catalog) {
    return catalog.getTables().stream().anyMatch(table -> table.token() && !table.isInternal());
  }

  private Map<RowKey, List<Integer>> getQueues() {
    synchronized (node) {
      return node.getQueues();
    }
  }

  private void run() throws SQLException, InterruptedException {
    while (!hasProtectedTables(context.getCatalog()) || !replication.hasRows()) {
      suspension.update(List.of());
      Thread.sleep(ACTIVE_INTERVAL.toMillis());
    }
    store.setLockTimeout(LOCK_TIMEOUT);
    startHelperThreads();
    long cleanedAtMillis = getMonotonicMillis();
    while (true) {
      signal.await(runStep());
      if (getMonotonicMillis() - cleanedAtMillis > IDLE_INTERVAL.toMillis()) {
        requests.cancelRequestsAfterClockStep();
        requests.deleteAbandonedRequests();
        cleanedAtMillis = getMonotonicMillis();
      }
    }
  }

  private void startHelperThreads() {
    TaskGroup tasks = context.tasks();
    context
        .router()
        .subscribe(TOPIC, (senderId, body) -> deliver(senderId, TokenCodec.decode(body)));
    replication.addApplyListener(
        () -> {
          if (hasActiveKeys) {
            signal.notifyWaiter();
          }
        });
    tasks.startPeriodic(
        "token-bases", DestroyedBases.INTERVAL, new DestroyedBases(context)::checkAwaitedBases);
    tasks.start("token-requests", this::listenForRequests);
    tasks.start("token-locks", () -> blocked.run(new TokenStore(context), signal::notifyWaiter));
  }

  private void runMaintenance() throws SQLException {
    suspension.storeRetirement();
    if (replication.getOfficeId() == context.getManagerId() && suspension.isCaughtUp()) {
      retiredHolders.returnTokens();
    }
  }

  private void listenForRequests() throws SQLException {
    Connection connection = context.openConnection();
    Sql.execute(connection, "LISTEN rowship_token_request");
    while (true) {
      signal.notifyWaiter();
      connection.unwrap(PGConnection.class).getNotifications(0);
    }
  }

  private void deliver(int senderId, List<TokenMessage> messages) {
    inbox.add(new Delivery(senderId, messages));
    signal.notifyWaiter();
  }

  /** Returns the time until the next step, unless something arrives first. */
  private Duration runStep() throws SQLException {
    Actions actions = decide();
    actions.getMessages().forEach(this::sendMessages);
    context.gate().setRequestedChannels(actions.getAwaitedChannels());
    requests.writeAnswers(actions.getAnswers(), replication.getTopology());
    if (writeTransfers(actions.getTransfers())) {
      return Duration.ZERO;
    } else if (actions.awaitsLocalWrite()) {
      return WRITE_POLL_INTERVAL;
    }
    return hasActiveKeys || !suspension.isCaughtUp() ? ACTIVE_INTERVAL : IDLE_INTERVAL;
  }

  private Actions decide() throws SQLException {
    synchronized (node) {
      for (Delivery delivery = inbox.poll(); delivery != null; delivery = inbox.poll()) {
        node.receive(delivery.senderId(), delivery.messages(), getMonotonicMillis());
      }
      suspension.update(node.takeWatermarks());
      Map<Long, List<RowKey>> waiting = requests.readRequests();
      Set<RowKey> keys = node.getKeys();
      waiting.values().forEach(keys::addAll);
      hasActiveKeys = !keys.isEmpty();
      return node.step(
          new Observation(
              getMonotonicMillis(),
              waiting,
              store.readTokens(keys),
              suspension.isSuspended(),
              node.needsChangeCounter() ? readChangeCounter() : 0,
              RetiredHolders.getRetiredIds(replication.getTopology())));
    }
  }

  private long readChangeCounter() throws SQLException {
    return Sql.queryOne(
        store.getConnection(),
        "SELECT pg_sequence_last_value('rowship.change_counter')",
        row -> row.getLong(1));
  }

  private void sendMessages(int officeId, List<TokenMessage> messages) {
    for (List<TokenMessage> part : Lists.partition(messages, MAX_MESSAGES_PER_BODY)) {
      context.router().send(officeId, TOPIC, TokenCodec.encode(part));
    }
  }

  /** Returns whether any transfer was committed. */
  private boolean writeTransfers(List<Transfer> transfers) throws SQLException {
    // A tombstone's lock cannot be skipped, so one that has blocked a batch stays out of the next.
    Set<Transfer> wasBlocked = new HashSet<>(blocked.get());
    List<Transfer> batch = new ArrayList<>(transfers);
    batch.removeIf(transfer -> !transfer.token().isLive() && wasBlocked.contains(transfer));
    Set<Transfer> committed = new HashSet<>(store.transferTokens(batch, false));
    blocked.set(transfers.stream().filter(transfer -> !committed.contains(transfer)).toList());
    return !committed.isEmpty();
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
