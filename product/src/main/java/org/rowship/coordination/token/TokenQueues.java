package org.rowship.coordination.token;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Token;
import org.rowship.core.topology.Topology;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.text.TextTable;
import org.rowship.storage.catalog.Table;

/**
 * The manager's queues, which any office's agent fetches from the head office.
 *
 * @param queues the longest ones
 * @param totalCount the number of rows that have a queue
 */
public record TokenQueues(List<RowQueue> queues, int totalCount) {
  public static final Endpoint<Json.Empty, TokenQueues> GET =
      new Endpoint<>("token/queues", Json.Empty.class, TokenQueues.class);

  private static final int MAX_QUEUE_COUNT = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** {@code rowKey} is JSON text, and {@code waiting} names the offices in their order. */
  public record RowQueue(String table, String rowKey, String holder, List<String> waiting) {}

  public String formatText() {
    if (queues.isEmpty()) {
      return "No office is waiting for a token.";
    }
    TextTable text = new TextTable("TABLE", "KEY", "HOLDER", "WAITING");
    queues.forEach(
        queue ->
            text.addRow(queue.table, queue.rowKey, queue.holder, String.join(", ", queue.waiting)));
    return text
        + (totalCount > queues.size() ? "and " + (totalCount - queues.size()) + " more" : "");
  }

  static void register(
      TokenContext context, AdminServer admin, Supplier<Map<RowKey, List<Integer>>> queues) {
    int managerId = context.getManagerId();
    context.rpc().register(GET, (senderId, request) -> describe(context, queues.get()));
    context
        .tasks()
        .register(
            admin.register(
                GET,
                Access.CONSOLE,
                request -> context.rpc().call(managerId, GET, request, TIMEOUT)));
  }

  private static TokenQueues describe(TokenContext context, Map<RowKey, List<Integer>> allQueues)
      throws SQLException {
    Map<Integer, Table> tables = Maps.uniqueIndex(context.getCatalog().getTables(), Table::id);
    // The queues of a removed table remain until their requests have ended.
    Map<RowKey, List<Integer>> queues =
        Maps.filterKeys(allQueues, key -> tables.containsKey(key.tableId()));
    List<RowKey> longest =
        queues.entrySet().stream()
            .sorted((first, second) -> second.getValue().size() - first.getValue().size())
            .limit(MAX_QUEUE_COUNT)
            .map(Map.Entry::getKey)
            .toList();
    Topology topology = context.replication().getTopology();
    List<RowQueue> rows = new ArrayList<>();
    try (Connection connection = context.database().connect()) {
      for (Map.Entry<Integer, List<RowKey>> group :
          Multimaps.asMap(Multimaps.index(longest, RowKey::tableId)).entrySet()) {
        Table table = requireNonNull(tables.get(group.getKey()));
        TokenTable tokenTable = new TokenTable(connection, table.schemaVersion());
        List<RowKey> keys = group.getValue();
        List<String> texts = tokenTable.formatKeys(keys);
        Map<RowKey, Token> tokens = tokenTable.readTokens(keys);
        for (int index = 0; index < keys.size(); index++) {
          RowKey key = keys.get(index);
          rows.add(
              new RowQueue(
                  table.name(),
                  texts.get(index),
                  topology.getName(requireNonNull(tokens.get(key)).holderId()),
                  queues.getOrDefault(key, List.of()).stream().map(topology::getName).toList()));
        }
      }
    }
    return new TokenQueues(rows, queues.size());
  }
}
