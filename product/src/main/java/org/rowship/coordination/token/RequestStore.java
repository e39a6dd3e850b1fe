package org.rowship.coordination.token;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Answer;
import org.rowship.core.token.WaitCause;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's side of {@code rowship.token_request}. */
final class RequestStore {
  private static final Logger LOG = LoggerFactory.getLogger(RequestStore.class);

  private final Connection connection;

  /** The stored index and text of what each request waits for. */
  private final Map<Long, String> storedWaits = new HashMap<>();

  /** The requests whose advisory lock this connection holds. Their callers wait for it. */
  private final Set<Long> lockedIds = new HashSet<>();

  private Map<Long, List<RowKey>> requests = Map.of();

  RequestStore(Connection connection) throws SQLException {
    this.connection = connection;
    // A plain index scan skips the many dead rows of the request table after their first visit.
    Sql.execute(
        connection,
        "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off");
  }

  /** Returns the keys of each request whose caller is waiting, except those of holds. */
  Map<Long, List<RowKey>> readRequests() throws SQLException {
    requests = new LinkedHashMap<>();
    storedWaits.clear();
    Sql.forEachRow(
        connection,
        """
        SELECT request_id, table_ids, key_images, concat(waiting_index, waiting_for, holder_id), hold_id IS NULL FROM rowship.token_request
        WHERE expires_at > now() AND NOT is_granted ORDER BY request_id
        """,
        row -> {
          Integer[] tableIds = (Integer[]) row.getArray(2).getArray();
          byte[][] images = (byte[][]) row.getArray(3).getArray();
          List<RowKey> keys = new ArrayList<>();
          for (int index = 0; index < images.length; index++) {
            keys.add(new RowKey(tableIds[index], images[index]));
          }
          if (row.getBoolean(5)) {
            requests.put(row.getLong(1), keys);
          }
          storedWaits.put(row.getLong(1), row.getString(4));
        });
    return requests;
  }

  /** A request that its caller has locked is skipped, and answered again by the next step. */
  void writeAnswers(List<Answer> answers, Function<WaitCause, String> describer, Catalog catalog)
      throws SQLException {
    List<Long> ids = new ArrayList<>();
    List<Integer> indexes = new ArrayList<>();
    List<Integer> holderIds = new ArrayList<>();
    List<String> causes = new ArrayList<>();
    for (Answer answer : answers) {
      String cause = answer.cause() == null ? "" : describer.apply(answer.cause());
      List<RowKey> keys = requests.get(answer.requestId());
      int sqlIndex = keys == null || answer.key() == null ? 1 : keys.indexOf(answer.key()) + 1;
      if (keys == null && answer.key() != null) {
        writeAwaitedKey(answer.requestId(), answer.key(), catalog);
      }
      if (!(sqlIndex + cause + answer.holderId()).equals(storedWaits.get(answer.requestId()))) {
        ids.add(answer.requestId());
        indexes.add(sqlIndex);
        causes.add(cause);
        holderIds.add(answer.holderId());
      }
    }
    if (!ids.isEmpty()) {
      Sql.update(
          connection,
          """
          UPDATE rowship.token_request r SET is_granted = a.cause = '', waiting_index = a.index, waiting_for = a.cause, holder_id = a.holder_id
          FROM unnest(?::int8[], ?::int4[], ?::text[], ?::int4[]) a (id, index, cause, holder_id), LATERAL (
            SELECT request_id FROM rowship.token_request WHERE request_id = a.id FOR NO KEY UPDATE SKIP LOCKED) l
          WHERE r.request_id = l.request_id
          """,
          ids.toArray(Long[]::new),
          indexes.toArray(Integer[]::new),
          causes.toArray(String[]::new),
          holderIds.toArray(Integer[]::new));
    }
    updateLocks(answers);
  }

  private void writeAwaitedKey(long requestId, RowKey key, Catalog catalog) throws SQLException {
    Table table =
        Iterables.find(catalog.getTables(), candidate -> candidate.id() == key.tableId(), null);
    if (table == null || !table.token()) {
      return;
    }
    Sql.update(
        connection,
        """
        UPDATE rowship.token_request SET row_keys = ARRAY[?::jsonb], key_images = ARRAY[?::bytea] WHERE request_id = (
          SELECT request_id FROM rowship.token_request WHERE request_id = ? AND key_images[1] IS DISTINCT FROM ?
          FOR NO KEY UPDATE SKIP LOCKED)
        """,
        new TokenTable(connection, table.schemaVersion()).formatKeys(List.of(key)).get(0),
        key.image(),
        requestId,
        key.image());
  }

  /**
   * Locks the waiting requests, and unlocks the others to wake their callers. It must follow the
   * commit of the answers. A lock that a caller is probing is taken by the next step.
   */
  private void updateLocks(List<Answer> answers) throws SQLException {
    Set<Long> waitingIds = new HashSet<>();
    for (Answer answer : answers) {
      if (answer.cause() != null) {
        waitingIds.add(answer.requestId());
      }
    }
    if (waitingIds.equals(lockedIds)) {
      return;
    }
    Sql.forEachRow(
        connection,
        """
        SELECT id, is_waiting FROM unnest(?::int8[]) id, LATERAL (SELECT id = ANY (?::int8[])) w (is_waiting),
          LATERAL (SELECT 'rowship.token_request'::regclass::int, (id % 2147483648)::int) l (class, key)
        WHERE CASE WHEN is_waiting THEN pg_try_advisory_lock(class, key) ELSE pg_advisory_unlock(class, key) END
        """,
        row -> {
          if (row.getBoolean(2)) {
            lockedIds.add(row.getLong(1));
          } else {
            lockedIds.remove(row.getLong(1));
          }
        },
        Sets.symmetricDifference(waitingIds, lockedIds).toArray(Long[]::new),
        waitingIds.toArray(Long[]::new));
  }

  /**
   * Expires the requests from before a backward step of the clock, and cancels their calls. {@code
   * pg_sleep} and PostgreSQL's timeouts follow the wall clock, so such a call would otherwise block
   * until the clock regains its old value.
   */
  void cancelRequestsAfterClockStep() throws SQLException {
    List<Integer> pids =
        Sql.queryInts(
            connection,
            """
            WITH expired AS (
              UPDATE rowship.token_request SET expires_at = now() WHERE request_id = ANY (ARRAY(
                SELECT request_id FROM rowship.token_request
                WHERE expires_at > (SELECT clock_timestamp() + interval '3 seconds') FOR NO KEY UPDATE SKIP LOCKED))
              RETURNING pid, statement_started_at)
            SELECT pid FROM expired e JOIN pg_stat_activity a USING (pid)
            WHERE a.state = 'active' AND a.query_start = e.statement_started_at
            """);
    for (int pid : pids) {
      try {
        Sql.queryBoolean(connection, "SELECT pg_cancel_backend(?)", pid);
        LOG.warn("The clock stepped back, so the token call of backend {} was cancelled", pid);
      } catch (SQLException e) {
        if (!SqlStates.isInsufficientPrivilege(e)) {
          throw e;
        }
        LOG.warn(
            "The clock stepped back, and the token call of backend {} may block until pg_cancel_backend ends it: {}",
            pid,
            e.getMessage());
      }
    }
  }

  /** Deletes what cancelled calls have left. */
  void deleteAbandonedRequests() throws SQLException {
    Sql.update(
        connection,
        """
        DELETE FROM rowship.token_request WHERE request_id IN (
          SELECT request_id FROM rowship.token_request WHERE expires_at < now() - interval '1 hour' FOR UPDATE SKIP LOCKED)
        """);
  }
}
