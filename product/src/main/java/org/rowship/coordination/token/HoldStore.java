package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Hold;
import org.rowship.core.token.TokenNode;
import org.rowship.platform.database.Sql;

/** The agent's side of {@code rowship.token_hold}. */
final class HoldStore {
  /**
   * The condition that the session of the hold {@code h} is still connected. Any other session can
   * take its lock afterwards, so the lock's holder is compared. With IS TRUE, the subquery is no
   * join, and runs only if there is a hold.
   */
  static final String IS_CONNECTED =
      """
      ((h.pid, h.hold_id) IN (SELECT l.pid, l.objid::int FROM pg_locks l WHERE l.locktype = 'advisory'
        AND l.classid = 'rowship.token_hold'::regclass AND l.objsubid = 2 AND l.granted)) IS TRUE""";

  /** Each window takes a round trip, and lengthens the steps that serve single requests. */
  private static final int WINDOW_KEY_COUNT = 4000;

  private final Connection connection;

  HoldStore(Connection connection) {
    this.connection = connection;
  }

  /** Returns the holds whose calls are running or have succeeded. */
  List<Hold> readHolds(TokenNode node) throws SQLException {
    // The locks are probed first, so the next snapshot shows what a finished scan has committed.
    Map<Integer, Boolean> isScanningById = new LinkedHashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT hold_id, pid = ANY (ARRAY(SELECT l.pid FROM pg_locks l WHERE l.relation = 'rowship.token_hold_key'::regclass AND l.mode = 'RowShareLock'))"
            + " FROM rowship.token_hold h WHERE "
            + IS_CONNECTED
            + " ORDER BY hold_id",
        row -> isScanningById.put(row.getInt(1), row.getBoolean(2)));
    if (!isScanningById.isEmpty()) {
      withdrawExpiredGrants();
    }
    List<Hold> holds = new ArrayList<>();
    for (Map.Entry<Integer, Boolean> entry : isScanningById.entrySet()) {
      int holdId = entry.getKey();
      Sql.forEachRow(
          connection,
          """
          SELECT h.held_table_id, h.is_whole_table, CASE WHEN NOT r.is_granted THEN r.request_id END
          FROM rowship.token_hold h LEFT JOIN rowship.token_request r ON r.hold_id = h.hold_id AND (r.is_granted OR r.expires_at > now())
          WHERE h.hold_id = ? AND (h.is_complete OR r.request_id IS NOT NULL OR ?)
          """,
          row -> {
            int tableId = row.getInt(1);
            Long requestId = row.getObject(3, Long.class);
            holds.add(
                new Hold(
                    requestId,
                    tableId,
                    row.getBoolean(2) ? TableTokens.createKey(tableId) : null,
                    requestId == null
                        ? List.of()
                        : readNextKeys(holdId, tableId, node.getCursor(requestId)),
                    selectKeys(holdId, tableId, node.getRecalledKeys())));
          },
          holdId,
          entry.getValue());
    }
    return holds;
  }

  /** The caller is cancelled or paused. It locks its request before it accepts a grant. */
  private void withdrawExpiredGrants() throws SQLException {
    Sql.update(
        connection,
        """
        UPDATE rowship.token_request SET is_granted = false, waiting_for = NULL WHERE request_id = ANY (ARRAY(
          SELECT request_id FROM rowship.token_request WHERE expires_at <= now() AND hold_id IS NOT NULL AND is_granted
          FOR NO KEY UPDATE SKIP LOCKED))
        """);
  }

  private List<RowKey> readNextKeys(int holdId, int tableId, byte[] cursor) throws SQLException {
    return Sql.query(
        connection,
        "SELECT key_image FROM rowship.token_hold_key WHERE hold_id = ? AND key_image > ? ORDER BY key_image LIMIT "
            + WINDOW_KEY_COUNT,
        row -> new RowKey(tableId, row.getBytes(1)),
        holdId,
        cursor);
  }

  private Set<RowKey> selectKeys(int holdId, int tableId, List<RowKey> keys) throws SQLException {
    byte[][] images =
        keys.stream()
            .filter(key -> key.tableId() == tableId)
            .map(RowKey::image)
            .toArray(byte[][]::new);
    return images.length == 0
        ? Set.of()
        : Set.copyOf(
            Sql.query(
                connection,
                "SELECT i FROM unnest(?::bytea[]) i WHERE EXISTS (SELECT FROM rowship.token_hold_key WHERE hold_id = ? AND key_image = i OFFSET 0)",
                row -> new RowKey(tableId, row.getBytes(1)),
                images,
                holdId));
  }

  /** Deletes the holds of closed sessions, and the keys of deleted holds. */
  void deleteEndedHolds() throws SQLException {
    Sql.execute(
        connection,
        """
        DELETE FROM rowship.token_hold WHERE hold_id = ANY (ARRAY(
          SELECT hold_id FROM rowship.token_hold h WHERE hold_id > 0 AND NOT (%s) FOR UPDATE SKIP LOCKED));
        WITH RECURSIVE stored (id) AS (
          SELECT min(hold_id) FROM rowship.token_hold_key UNION ALL
          SELECT (SELECT min(hold_id) FROM rowship.token_hold_key WHERE hold_id > id) FROM stored WHERE id IS NOT NULL)
        DELETE FROM rowship.token_hold_key WHERE hold_id = ANY (ARRAY(
          SELECT id FROM stored WHERE NOT EXISTS (SELECT FROM rowship.token_hold WHERE hold_id = id)))
        """
            .formatted(IS_CONNECTED));
  }
}
