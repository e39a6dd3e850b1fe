package org.rowship.coordination.token;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.rowship.coordination.token.TokenQueues.RowQueue;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.WaitQueue;
import org.rowship.core.topology.Topology;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.RpcException;
import org.rowship.storage.catalog.Table;

/** Serves {@link TokenQueues} to administrators, and the manager's part of it to other offices. */
final class QueueService {
  private static final Endpoint<Json.Empty, ManagerQueues> MANAGER_QUEUES =
      new Endpoint<>("token/queues", Json.Empty.class, ManagerQueues.class);
  private static final int MAX_ENTRY_COUNT = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final String TABLE_TOKEN_KEY = "\"all keys without a row\"";

  private final TokenContext context;
  private final Supplier<List<WaitQueue>> queues;

  record ManagerQueues(List<RowQueue> queues, int totalCount) {}

  QueueService(TokenContext context, Supplier<List<WaitQueue>> queues) {
    this.context = context;
    this.queues = queues;
  }

  void registerEndpoints(AdminServer admin) {
    context.rpc().register(MANAGER_QUEUES, (senderId, request) -> describeQueues());
    context.tasks().register(admin.register(TokenQueues.GET, Access.CONSOLE, this::fetchQueues));
  }

  private TokenQueues fetchQueues(Json.Empty request) throws SQLException, InterruptedException {
    List<TokenCall> calls = new ArrayList<>();
    try (Connection connection = context.database().connect()) {
      calls.addAll(TokenCall.readHolding(connection, MAX_ENTRY_COUNT));
      calls.addAll(TokenCall.readWaiting(connection, MAX_ENTRY_COUNT));
    }
    try {
      ManagerQueues answer =
          context.rpc().call(context.getManagerId(), MANAGER_QUEUES, request, TIMEOUT);
      return new TokenQueues(answer.queues(), answer.totalCount(), null, calls);
    } catch (RpcException e) {
      return new TokenQueues(List.of(), 0, String.valueOf(e.getMessage()), calls);
    }
  }

  private ManagerQueues describeQueues() throws SQLException {
    Map<Integer, Table> tables = Maps.uniqueIndex(context.getCatalog().getTables(), Table::id);
    // The queues of a removed table remain until their requests have ended.
    List<WaitQueue> all =
        queues.get().stream()
            .filter(queue -> tables.containsKey(TableTokens.getProtectedTableId(queue.key())))
            .sorted(Comparator.comparingInt(queue -> -queue.officeIds().size()))
            .toList();
    List<WaitQueue> longest = all.subList(0, Math.min(all.size(), MAX_ENTRY_COUNT));
    Topology topology = context.replication().getTopology();
    List<RowQueue> rows = new ArrayList<>();
    try (Connection connection = context.database().connect()) {
      for (List<WaitQueue> group :
          Multimaps.asMap(Multimaps.index(longest, queue -> queue.key().tableId())).values()) {
        List<RowKey> keys = group.stream().map(WaitQueue::key).toList();
        Table table = requireNonNull(tables.get(keys.get(0).tableId()));
        List<String> texts = new TokenTable(connection, table.schemaVersion()).formatKeys(keys);
        for (int index = 0; index < keys.size(); index++) {
          WaitQueue queue = group.get(index);
          rows.add(
              new RowQueue(
                  requireNonNull(tables.get(TableTokens.getProtectedTableId(queue.key()))).name(),
                  table.token() ? texts.get(index) : TABLE_TOKEN_KEY,
                  queue.cause() == null ? "unknown" : topology.getName(queue.holderId()),
                  queue.officeIds().stream().map(topology::getName).toList(),
                  queue.cause() == null
                      ? "its table is locked at the head office"
                      : context.describeCause(queue.cause())));
        }
      }
    }
    return new ManagerQueues(rows, all.size());
  }
}
