package org.rowship.coordination.token;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.token.Token;
import org.rowship.core.token.Transfer;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.KeyProbe;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TokenSql;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RevokedRows;
import org.rowship.storage.store.TombstoneStore;

/** Set-based statements on the tokens of one table. Writing needs the replica role. */
final class TokenTable {
  private static final String OUTBOX_COLUMNS =
      "(origin, counter, version, edited_at, token_epoch, token_holder, table_id, base_origin,"
          + " base_counter, shape_id, key, row_values)";

  private static final String ROW_TRANSFER =
      """
      WITH locked AS MATERIALIZED (
        SELECT k.*, u.n AS _counter, u.new_holder AS _token_holder, u.new_epoch AS _token_epoch, t._origin, t._origin_counter
        FROM %1$s, %2$s t WHERE %3$s AND t._token_holder = u.holder AND t._token_epoch = u.epoch
        FOR NO KEY UPDATE OF t %4$s),
      stamped AS MATERIALIZED (SELECT *, rowship.draw_ordered_counter() AS _version FROM locked),
      written AS (
        UPDATE %2$s t SET _counter = k._version, _origin_counter = k._version, _origin = rowship.get_origin(),
          _source = rowship.get_office_id(), _version = t._version + 1,
          _token_holder = k._token_holder, _token_epoch = k._token_epoch
        FROM stamped k WHERE %3$s
        RETURNING k._counter AS n, t._origin, t._origin_counter, t._version, t._edited_at, t._token_epoch, t._token_holder,
          k._origin AS base_origin, k._origin_counter AS base_counter, %5$s AS key, %6$s AS row_values),
      captured AS (
        INSERT INTO rowship.outbox_%7$s %8$s
        SELECT _origin, _origin_counter, _version, _edited_at, _token_epoch, _token_holder, %9$s,
          base_origin, base_counter, %10$s, key, row_values FROM written RETURNING table_id, version, edited_at, token_epoch, token_holder, key, row_values)%11$s
      SELECT n FROM written
      """;

  /**
   * A key without a tombstone never existed. An evicted row keeps its values. A first token counts
   * the revocations of the table token, and its own.
   */
  private static final String TOMBSTONE_TRANSFER =
      """
      WITH written AS MATERIALIZED (
        SELECT rowship.get_origin() AS origin, rowship.draw_ordered_counter() AS counter, s.version + 1 AS version,
          coalesce(d.edited_at, 'epoch') AS edited_at, greatest(u.new_epoch, CASE WHEN coalesce(d.token_holder, 0) = 0
            THEN %10$s + (u.new_epoch - u.epoch) / %11$s * %11$s END,
            CASE WHEN u.new_epoch - u.epoch >= %11$s THEN %12$s END) AS token_epoch, u.new_holder AS token_holder, %3$s AS table_id,
          u.n, u.key, coalesce(d.origin, 0) AS base_origin, coalesce(d.counter, 0) AS base_counter
        FROM %1$s, LATERAL (%2$s) s LEFT JOIN LATERAL (SELECT * FROM %7$s d WHERE d.compact_key = %8$s OFFSET 0) d ON true
        WHERE NOT s.is_live AND s.holder = u.holder AND s.epoch = u.epoch),
      stored AS (%9$s),
      evicted AS (
        UPDATE rowship.violation e SET (origin, counter, version, edited_at, token_epoch, token_holder)
          = (w.origin, w.counter, w.version, w.edited_at, w.token_epoch, w.token_holder)
        FROM written w WHERE (e.table_id, e.cause, e.key, e.origin, e.counter) = (w.table_id, 'eviction', w.key, w.base_origin, w.base_counter)
        RETURNING e.key, e.row_values),
      captured AS (
        INSERT INTO rowship.outbox_%4$s %5$s
        SELECT origin, counter, version, edited_at, token_epoch, token_holder, table_id,
          base_origin, base_counter, %6$s, key, row_values FROM written LEFT JOIN evicted USING (key)
        RETURNING table_id, version, edited_at, token_epoch, token_holder, key, row_values)%13$s
      SELECT n FROM written
      """;

  private final Connection connection;
  private final SchemaVersion schemaVersion;
  private final String keyMatch;

  TokenTable(Connection connection, SchemaVersion schemaVersion) {
    this.connection = connection;
    this.schemaVersion = schemaVersion;
    keyMatch = KeyProbe.forAlias(schemaVersion, "k").getCondition(false);
  }

  /** Omits the keys that no row can have, which an office of format 2 can request. */
  Map<RowKey, Token> readTokens(List<RowKey> requestedKeys) throws SQLException {
    List<RowKey> keys = requestedKeys.stream().filter(RowKey::isComplete).toList();
    ChangeRelation relation = createKeyRelation(keys);
    Map<RowKey, Token> tokens = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT u.n, s.* FROM %s, LATERAL (%s) s"
            .formatted(getKeySource(relation), TokenSql.getTokenQuery(schemaVersion, keyMatch)),
        row ->
            tokens.put(
                keys.get(row.getInt(1)),
                new Token(
                    row.getInt(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getInt(5),
                    row.getBoolean(6),
                    row.getBoolean(7))),
        relation.getParameters());
    tokens
        .entrySet()
        .removeIf(entry -> entry.getValue().authorId() == 0 && !entry.getKey().isInsertable());
    return tokens;
  }

  /** Returns each key as a JSON object. */
  List<String> formatKeys(List<RowKey> keys) throws SQLException {
    ChangeRelation relation = createKeyRelation(keys);
    return Sql.queryStrings(
        connection,
        "SELECT %s FROM %s ORDER BY u.n"
            .formatted(TokenSql.getKeyJson(schemaVersion, "k"), getKeySource(relation)),
        relation.getParameters());
  }

  /** Scans the table and its tombstones for at most {@code limit} keys that these offices hold. */
  List<RowKey> findKeysHeldBy(int[] officeIds, int limit) throws SQLException {
    return Sql.query(
        connection,
        "SELECT key FROM ("
            + TokenSql.getHolderQuery(schemaVersion)
            + ") h WHERE holder = ANY (?) LIMIT ?",
        row -> new RowKey(schemaVersion.tableId(), row.getBytes(1)),
        officeIds,
        limit);
  }

  /** Transfers tokens of live rows, and returns the transfers that happened. */
  List<Transfer> transferRows(List<Transfer> transfers, boolean waitsForLocks) throws SQLException {
    ChangeRelation relation = createTransferRelation(transfers);
    String sql =
        ROW_TRANSFER.formatted(
            getKeySource(relation),
            schemaVersion.tableName(),
            keyMatch,
            waitsForLocks ? "" : "SKIP LOCKED",
            schemaVersion.getKeyImage("t"),
            schemaVersion.getValuesImage("t"),
            LocalState.readOutboxIndex(connection),
            OUTBOX_COLUMNS,
            schemaVersion.tableId(),
            schemaVersion.id(),
            getRevocationClause(transfers));
    return Sql.query(
        connection, sql, row -> transfers.get(row.getInt(1)), relation.getParameters());
  }

  /**
   * Like {@link #transferRows}, for keys without a row. It waits for any open insert of them. With
   * {@code queuesWriters}, later inserts wait behind the transfer of a table token.
   */
  List<Transfer> transferTombstones(List<Transfer> transfers, boolean queuesWriters)
      throws SQLException {
    if (transfers.stream().anyMatch(Transfer::revokesUnwrittenKey)) {
      // The applier may be inserting the retired office's row, which locks no tombstone entry.
      Sql.execute(connection, "LOCK TABLE " + schemaVersion.tableName() + " IN SHARE MODE");
    }
    lockTableTokens(transfers, queuesWriters);
    new TombstoneStore(connection, schemaVersion)
        .lockKeys(toChanges(transfers.stream().map(Transfer::key).toList()));
    ChangeRelation relation =
        createTransferRelation(transfers).withBytes("key", change -> change.key().image());
    TombstoneTable tombstones = new TombstoneTable(schemaVersion);
    String sql =
        TOMBSTONE_TRANSFER.formatted(
            getKeySource(relation),
            TokenSql.getTokenQuery(schemaVersion, keyMatch),
            schemaVersion.tableId(),
            LocalState.readOutboxIndex(connection),
            OUTBOX_COLUMNS,
            schemaVersion.id(),
            tombstones.getName(),
            tombstones.compactImage("u.key"),
            tombstones.getUpsert("written u", "NULL"),
            TokenSql.getMinFirstEpoch(schemaVersion, "k"),
            Stamp.REVOCATION_EPOCH_STEP,
            schemaVersion.tableId() == TokenSql.TABLE_TOKEN_ID
                ? "rowship.get_min_revocation_epoch(k.table_id::int)"
                : "0",
            getRevocationClause(transfers));
    return Sql.query(
        connection, sql, row -> transfers.get(row.getInt(1)), relation.getParameters());
  }

  private static String getRevocationClause(List<Transfer> transfers) {
    return transfers.stream().anyMatch(Transfer::isRevocation)
        ? ", revoked AS (" + RevokedRows.getInsert("captured") + ")"
        : "";
  }

  /** Orders the creation of a first token and the transfer of its table token. */
  private void lockTableTokens(List<Transfer> transfers, boolean queuesWriters)
      throws SQLException {
    int[] tableIds =
        transfers.stream()
            .mapToInt(transfer -> TableTokens.getProtectedTableId(transfer.key()))
            .distinct()
            .toArray();
    if (queuesWriters && schemaVersion.tableId() == TokenSql.TABLE_TOKEN_ID) {
      Sql.call(
          connection,
          "SELECT rowship.lock_table_token_queue(id, 'SHARE') FROM unnest(?::int4[]) id",
          (Object) tableIds);
    }
    Sql.call(
        connection,
        schemaVersion.tableId() == TokenSql.TABLE_TOKEN_ID
            ? "UPDATE rowship.table_token_lock SET locked_table_id = locked_table_id WHERE locked_table_id = ANY (?) RETURNING 1"
            : "SELECT FROM rowship.table_token_lock WHERE locked_table_id = ANY (?) FOR SHARE",
        (Object) tableIds);
  }

  private ChangeRelation createTransferRelation(List<Transfer> transfers) {
    Map<RowKey, Transfer> byKey =
        transfers.stream().collect(Collectors.toMap(Transfer::key, transfer -> transfer));
    Function<Change, Transfer> find = change -> requireNonNull(byKey.get(change.key()));
    return createKeyRelation(transfers.stream().map(Transfer::key).toList())
        .withNumber("holder", WireType.INT4, change -> find.apply(change).token().holderId())
        .withNumber("epoch", WireType.INT8, change -> find.apply(change).token().epoch())
        .withNumber("new_epoch", WireType.INT8, change -> find.apply(change).getNewEpoch())
        .withNumber("new_holder", WireType.INT4, change -> find.apply(change).newHolderId());
  }

  private ChangeRelation createKeyRelation(List<RowKey> keys) {
    return ChangeRelation.ofKeys(schemaVersion, toChanges(keys));
  }

  private List<Change> toChanges(List<RowKey> keys) {
    return keys.stream().map(key -> Change.ofKey(key, schemaVersion.id())).toList();
  }

  /** Returns the relation {@code u}, and {@code k} with its keys in the table's names and types. */
  private String getKeySource(ChangeRelation relation) {

    return relation.toSql()
        + ", LATERAL (SELECT "
        + ChangeRelation.selectTypedKey(schemaVersion)
        + ") k";
  }
}
