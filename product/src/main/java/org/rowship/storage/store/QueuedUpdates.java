package org.rowship.storage.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Table;

/**
 * The updates of one table that a {@link RowRun} cannot write itself, because it has written the
 * row already, or an earlier transaction has yet to. For each, the run inserts a row into {@code
 * rowship.queued_update}, whose AFTER trigger executes the update. So the update and its triggers
 * run at their position among the run's triggers.
 *
 * <p>The trigger executes a prepared statement, which fetches its change from a cursor.
 */
public final class QueuedUpdates {
  /** The insert that queues the updates. Its parameter is the result of {@link #prepare}. */
  static final String INSERT = "INSERT INTO rowship.queued_update SELECT unnest(?::text[])";

  private static final String BASE_MISMATCH = "RS004";

  /**
   * An index probe would visit each version that the open transactions have written, so the updates
   * of this many rows pass the row's address on in a setting. A session never frees a setting.
   */
  private static final int MAX_ADDRESS_COUNT = 32;

  /**
   * A queued update and its triggers run one trigger level deeper, and its deferred triggers would
   * follow those of later rows. A function can be replaced without a new catalog version. 16384 is
   * the first OID that is not the system's.
   */
  private static final String HAS_DEPENDENT_CODE =
      """
      WITH call (node_text) AS (SELECT pg_catalog.concat(':funcid ', 'pg_catalog.pg_trigger_depth'::regproc::oid, ' '))
      SELECT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE oid >= 16384 AND pronamespace <> 'rowship'::regnamespace
          AND (prosrc ILIKE '%pg_trigger_depth%' OR strpos(prosqlbody::text, node_text) > 0))
        OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE oid >= 16384 AND tgenabled IN ('A', 'R') AND NOT tgisinternal
          AND (tgdeferrable OR strpos(tgqual::text, node_text) > 0) AND tgfoid::regproc::text !~ '^rowship(_shadow)?[.]')
        OR EXISTS (SELECT FROM pg_catalog.pg_attrdef WHERE oid >= 16384 AND strpos(adbin::text, node_text) > 0)
      FROM call
      """;

  private final Connection connection;
  private final Table table;
  private final List<Change> changes;

  QueuedUpdates(Connection connection, Table table, List<Change> changes) {
    this.connection = connection;
    this.table = table;
    this.changes = changes;
  }

  /** Returns whether none of the database's code could tell a queued update from another. */
  public static boolean isAllowed(Connection connection) throws SQLException {
    return !Sql.queryBoolean(connection, HAS_DEPENDENT_CODE);
  }

  /** Returns whether a stored row was not an update's base, or had other unique values. */
  public static boolean isBaseMismatch(SQLException failure) {
    return SqlStates.hasState(failure, BASE_MISMATCH);
  }

  /** Returns the name of each update's statement. Call it once for a table in a transaction. */
  String[] prepare(Function<Change, Arrival> arrivals) throws SQLException {
    Map<RowKey, Integer> addressIndexes = chooseAddressIndexes();
    ChangeRelation relation =
        new RowStore(connection, table.schemaVersion())
            .createRowRelation(changes, arrivals)
            .withBase()
            .withNumber(
                "address_index",
                WireType.INT4,
                change -> addressIndexes.getOrDefault(change.key(), 0));
    String cursor = "rowship_queued_" + Integer.toUnsignedString(table.id());
    Sql.update(
        connection,
        "DECLARE " + cursor + " NO SCROLL CURSOR FOR SELECT * FROM " + relation.toSql(),
        relation.getParameters());
    String update =
        RowSql.forSuccessors(table, changes)
            .getSuccessorUpdate(
                "rowship.fetch_row('%s') u (%s)"
                    .formatted(cursor, relation.formatColumnDefinitions()));
    // The rows of two tables can have the same index.
    String setting =
        "pg_catalog.concat('rowship.row_address_%s_', u.address_index)"
            .formatted(Integer.toUnsignedString(table.id()));
    String returning =
        " RETURNING pg_catalog.set_config(%s, t.ctid::text, true)".formatted(setting);
    String byKey = prepareStatement(update + returning);
    String byAddress =
        prepareStatement(
            update
                + " AND t.ctid = pg_catalog.current_setting(%s)::tid".formatted(setting)
                + returning);
    Set<RowKey> updatedKeys = new HashSet<>();
    return changes.stream()
        .map(
            change ->
                updatedKeys.add(change.key()) || !addressIndexes.containsKey(change.key())
                    ? byKey
                    : byAddress)
        .toArray(String[]::new);
  }

  /** Numbers the busiest repeated keys from 1. */
  private Map<RowKey, Integer> chooseAddressIndexes() {
    Multiset<RowKey> keys = HashMultiset.create();
    changes.forEach(change -> keys.add(change.key()));
    Map<RowKey, Integer> indexes = new HashMap<>();
    Multisets.copyHighestCountFirst(keys).entrySet().stream()
        .filter(entry -> entry.getCount() > 1)
        .limit(MAX_ADDRESS_COUNT)
        .forEach(entry -> indexes.put(entry.getElement(), indexes.size() + 1));
    return indexes;
  }

  /** Returns the statement's name. It outlives the transaction, even after a rollback. */
  private String prepareStatement(String sql) throws SQLException {
    String name =
        "rowship_"
            + Hashing.sha256().hashString(sql, StandardCharsets.UTF_8).toString().substring(0, 32);
    if (!Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE name = ?)",
        name)) {
      Sql.execute(connection, "PREPARE " + name + " AS " + sql);
    }
    return name;
  }
}
