package org.rowship.coordination.token;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.text.TextTable;

/**
 * Who waits for tokens: the offices in the manager's queues, and the sessions at the asking office.
 *
 * @param queues the longest ones
 * @param totalCount the number of keys that have a queue
 * @param managerError why the queues are unknown, or null
 */
public record TokenQueues(
    List<RowQueue> queues,
    int totalCount,
    @Nullable String managerError,
    List<TokenCall> localCalls) {
  public static final Endpoint<Json.Empty, TokenQueues> GET =
      new Endpoint<>("token/queues", Json.Empty.class, TokenQueues.class);

  /**
   * The queue of one key.
   *
   * @param rowKey JSON text
   * @param waiting the offices in their order
   * @param cause why the token does not move, if the manager states it
   */
  public record RowQueue(
      String table, String rowKey, String holder, List<String> waiting, @Nullable String cause) {}

  public String formatText() {
    return formatQueues() + TokenCall.formatText(localCalls);
  }

  private String formatQueues() {
    if (managerError != null) {
      return "The token manager's queues are unknown: " + managerError + "\n";
    } else if (queues.isEmpty()) {
      return "No office is waiting for a token.\n";
    }
    TextTable text = new TextTable("TABLE", "KEY", "HOLDER", "WAITING", "CAUSE");
    for (RowQueue queue : queues) {
      text.addRow(
          queue.table,
          queue.rowKey,
          queue.holder,
          String.join(", ", queue.waiting),
          Objects.requireNonNullElse(queue.cause, "unknown"));
    }
    return text
        + (totalCount > queues.size() ? "and " + (totalCount - queues.size()) + " more\n" : "");
  }
}
