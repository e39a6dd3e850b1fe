package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.TextTable;

/**
 * A session at one office that waits for a token, or holds a table's tokens.
 *
 * @param rowKey JSON text of the awaited key; null for a hold and for the keys without a row
 * @param seconds the time since the call began
 * @param cause why the token does not arrive; null for a hold
 */
public record TokenCall(
    int pid,
    String role,
    String table,
    @Nullable String rowKey,
    @Nullable String holder,
    long seconds,
    @Nullable String cause) {
  /** Returns the {@code limit} oldest waiting calls. */
  static List<TokenCall> readWaiting(Connection connection, int limit) throws SQLException {
    return readCalls(
        connection,
        """
        SELECT pid, role_name, requested_at, table_ids[coalesce(waiting_index, 1)], row_keys[coalesce(waiting_index, 1)],
          coalesce(waiting_for, 'the agent has not taken the request'), holder_id
        FROM rowship.token_request WHERE NOT is_granted AND expires_at > now()
        """,
        limit);
  }

  /** Returns the {@code limit} oldest sessions that hold tokens with acquire_table_tokens. */
  static List<TokenCall> readHolding(Connection connection, int limit) throws SQLException {
    return readCalls(
        connection,
        "SELECT pid, role_name, requested_at, held_table_id, NULL, NULL, rowship.get_office_id() FROM rowship.token_hold h WHERE is_complete AND "
            + HoldStore.IS_CONNECTED,
        limit);
  }

  private static List<TokenCall> readCalls(Connection connection, String query, int limit)
      throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT pid, role_name, relation::text, row_key, greatest(0, extract(epoch FROM now() - requested_at))::int8, cause,
          rowship.get_office_name(holder_id)
        FROM (%s) c (pid, role_name, requested_at, table_id, row_key, cause, holder_id) JOIN rowship.replicated_table USING (table_id)
        ORDER BY requested_at LIMIT ?
        """
            .formatted(query),
        row ->
            new TokenCall(
                row.getInt(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getString(7),
                row.getLong(5),
                row.getString(6)),
        limit);
  }

  public String describeWait() {
    return "session %s has waited %s s for %s of %s (holder: %s): %s; run \"rowship token show\" there"
        .formatted(
            pid,
            seconds,
            rowKey == null ? "the tokens" : "the token of row " + rowKey,
            table,
            Objects.requireNonNullElse(holder, "unknown"),
            cause);
  }

  static String formatText(List<TokenCall> calls) {
    TextTable text = new TextTable("PID", "ROLE", "TABLE", "KEY", "HOLDER", "SECONDS", "STATE");
    for (TokenCall call : calls) {
      text.addRow(
          String.valueOf(call.pid),
          call.role,
          call.table,
          Objects.requireNonNullElse(call.rowKey, ""),
          Objects.requireNonNullElse(call.holder, "unknown"),
          String.valueOf(call.seconds),
          call.cause == null ? "holds table tokens" : "waits: " + call.cause);
    }
    return calls.isEmpty() ? "" : "\nSessions at this office:\n" + text;
  }
}
