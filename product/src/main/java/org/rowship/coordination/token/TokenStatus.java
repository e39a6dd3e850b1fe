package org.rowship.coordination.token;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenQueues.RowQueue;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.TextTable;

/**
 * The token of one key, as one office knows it.
 *
 * @param holder null if the row is not protected
 * @param waiting the offices in the manager's queue; null if they are unknown
 * @param cause why the token does not move; null if nobody is known to wait for it
 * @param localCalls the sessions at this office that wait for it
 */
public record TokenStatus(
    String table,
    @JsonRawValue String rowKey,
    @Nullable String holder,
    long epoch,
    boolean writable,
    boolean suspended,
    @Nullable List<String> waiting,
    @Nullable String cause,
    List<TokenCall> localCalls) {

  private static final String[] HOLDER_COLUMNS = {"KEY", "HOLDER", "EPOCH", "WRITABLE HERE"};

  /** {@code table} is qualified, and {@code keys} are results of {@link TokenKeys#parseKeys}. */
  public static List<TokenStatus> readAll(Connection connection, String table, List<String> keys)
      throws SQLException {
    List<TokenCall> calls =
        TokenCall.readWaiting(connection, Integer.MAX_VALUE).stream()
            .filter(call -> call.table().equals(table) && call.rowKey() != null)
            .toList();
    List<String> callKeys =
        TokenKeys.parseKeys(
            connection, table, calls.stream().map(call -> String.valueOf(call.rowKey())).toList());
    return Sql.query(
        connection,
        "SELECT k::text, s.* FROM unnest(?::text[]::jsonb[]) k, rowship.get_token_status(?::regclass, k) s",
        row -> {
          List<TokenCall> keyCalls = new ArrayList<>();
          for (int index = 0; index < calls.size(); index++) {
            if (callKeys.get(index).equals(row.getString(1))) {
              keyCalls.add(calls.get(index));
            }
          }
          return new TokenStatus(
              table,
              row.getString(1),
              row.getString(2),
              row.getLong(3),
              row.getBoolean(4),
              row.getBoolean(5),
              null,
              keyCalls.isEmpty() ? null : keyCalls.get(0).cause(),
              keyCalls);
        },
        keys.toArray(String[]::new),
        table);
  }

  /** Returns this status with what the manager knows of its key. */
  public TokenStatus withQueue(TokenQueues all) {
    List<String> offices =
        all.managerError() == null && all.totalCount() == all.queues().size() ? List.of() : null;
    String knownCause = cause;
    for (RowQueue queue : all.queues()) {
      if (queue.table().equals(table) && queue.rowKey().equals(rowKey)) {
        offices = queue.waiting();
        knownCause = queue.cause() == null ? cause : queue.cause();
      }
    }
    return new TokenStatus(
        table, rowKey, holder, epoch, writable, suspended, offices, knownCause, localCalls);
  }

  public static String formatHolders(List<TokenStatus> statuses) {
    TextTable text = new TextTable(HOLDER_COLUMNS);
    statuses.forEach(status -> text.addRow(status.getHolderCells()));
    return text.toString();
  }

  /** Like {@link #formatHolders}, with who waits and why. */
  public static String formatText(List<TokenStatus> statuses) {
    TextTable text = new TextTable(appendCells(HOLDER_COLUMNS, "WAITING", "CAUSE"));
    for (TokenStatus status : statuses) {
      text.addRow(
          appendCells(
              status.getHolderCells(),
              status.waiting == null ? "unknown" : String.join(", ", status.waiting),
              Objects.requireNonNullElse(status.cause, "")));
    }
    return text
        + TokenCall.formatText(
            statuses.stream().flatMap(status -> status.localCalls.stream()).toList());
  }

  private String[] getHolderCells() {
    return new String[] {
      rowKey,
      Objects.requireNonNullElse(holder, "(unprotected)"),
      String.valueOf(epoch),
      writable ? "yes" : suspended ? "no, suspended" : "no"
    };
  }

  private static String[] appendCells(String[] cells, String... moreCells) {
    return ObjectArrays.concat(cells, moreCells, String.class);
  }
}
