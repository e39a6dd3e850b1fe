package org.rowship.coordination.token;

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
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Answer;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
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

  RequestStore(Connection connection) throws SQLException {
    this.connection = connection;
    // A plain index scan skips the many dead rows of the request table after their first visit.
    Sql.execute(
        connection,
        "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off");
  }

  /** Returns the keys of each request whose caller is waiting. */
  Map<Long, List<RowKey>> readRequests() throws SQLException {
    Map<Long, List<RowKey>> requests = new LinkedHashMap<>();
    storedWaits.clear();
    Sql.forEachRow(
        connection,
        """
        SELECT request_id, table_ids, key_images, concat(waiting_index, waiting_for) FROM rowship.token_request
        WHERE expires_at > now() AND NOT is_granted ORDER BY request_id
        """,
        row -> {
          Integer[] tableIds = (Integer[]) row.getArray(2).getArray();
          byte[][] images = (byte[][]) row.getArray(3).getArray();
          List<RowKey> keys = new ArrayList<>();
          for (int index = 0; index < images.length; index++) {
            keys.add(new RowKey(tableIds[index], images[index]));
          }
          requests.put(row.getLong(1), keys);
          storedWaits.put(row.getLong(1), row.getString(4));
        });
    return requests;
  }

  /** A request that its caller has locked is skipped, and answered again by the next step. */
  void writeAnswers(List<Answer> answers, Topology topology) throws SQLException {
    List<Long> ids = new ArrayList<>();
    List<Integer> indexes = new ArrayList<>();
    List<String> causes = new ArrayList<>();
    for (Answer answer : answers) {
      String cause = answer.cause() == null ? "" : answer.cause().describe(topology::getName);
      int sqlIndex = answer.keyIndex() + 1;
      if (!(sqlIndex + cause).equals(storedWaits.get(answer.requestId()))) {
        ids.add(answer.requestId());
        indexes.add(sqlIndex);
        causes.add(cause);
      }
    }
    if (!ids.isEmpty()) {
      Sql.update(
          connection,
          """
          UPDATE rowship.token_request r SET is_granted = a.cause = '', waiting_index = a.index, waiting_for = a.cause
          FROM unnest(?::int8[], ?::int4[], ?::text[]) a (id, index, cause), LATERAL (
            SELECT request_id FROM rowship.token_request WHERE request_id = a.id FOR NO KEY UPDATE SKIP LOCKED) l
          WHERE r.request_id = l.request_id
          """,
          ids.toArray(Long[]::new),
          indexes.toArray(Integer[]::new),
          causes.toArray(String[]::new));
    }
    updateLocks(answers);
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
        Sql.query(
            connection,
            """
            WITH expired AS (
              UPDATE rowship.token_request SET expires_at = now() WHERE request_id = ANY (ARRAY(
                SELECT request_id FROM rowship.token_request
                WHERE expires_at > (SELECT clock_timestamp() + interval '3 seconds') FOR NO KEY UPDATE SKIP LOCKED))
              RETURNING pid, statement_started_at)
            SELECT pid FROM expired e JOIN pg_stat_activity a USING (pid)
            WHERE a.state = 'active' AND a.query_start = e.statement_started_at
            """,
            row -> row.getInt(1));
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
